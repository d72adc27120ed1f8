package verdict

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file puts a culprit to the checker, which is package proof.

// Prove proves a culprit from an earlier report again, reading only near it.
// The outcome is a split if it stands, and agree if under this reducer its
// events are no split. That it is the earliest, and whether it healed, are taken as given.
func Prove(ctx context.Context, src source.Source, q Query, culprit *report.Culprit) (*report.Report, error) {
	claim, err := readProof(culprit)
	if err != nil {
		return nil, err
	}
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := openAsJudged(ctx, src, q.Room, culprit)
		if err != nil {
			return err
		}
		proved := *culprit
		proved.Evidence = report.Evidence{Pair: culprit.Evidence.Pair}
		repeated, err := claim.Repeat(room, in.replayer)
		if err != nil {
			return err
		} else if repeated.Varied && (culprit.Kind == report.Order || !culprit.Witnessed) {
			return undecidedByLuck(claim.ID)
		}
		noteRepetition(&proved, claim, repeated)
		if err := in.prove(room, claim, &proved); errors.Is(err, proof.ErrUnproved) {
			in.report.Outcome, in.report.Detail = report.Agree, err.Error()
			return nil
		} else if err != nil {
			return err
		}
		if proved.Outcomes, err = recallOutcomes(room, claim, culprit); err != nil {
			return err
		}
		proved.WeighEvidence()
		in.report.Outcome, in.report.Culprit = report.Split, &proved
		if !repeated.Varied {
			proved.Evidence.Reproduced, err = in.tryReducer(room, claim, true)
		}
		return err
	})
}

// noteRepetition says how often a culprit was replayed. If that gave two outcomes, it makes it a dispute for which no replica is blamed.
func noteRepetition(c *report.Culprit, claim *proof.Claim, repeated replay.Repetition) {
	c.Evidence.Replays = repeated.Times
	if repeated.Varied {
		c.Kind, c.Replica, c.Readings, c.Assumed, c.Nondeterministic = report.Disputed, "", nil, false, true
		claim.Kind, claim.Varies, claim.Faint = report.Disputed, true, true
	}
}

// ProofPositions lists, by replica, the records of a culprit's events that Prove must read.
func ProofPositions(c *report.Culprit) (map[string][]history.Pos, error) {
	claim, err := readProof(c)
	if err != nil {
		return nil, err
	}
	positions := map[string][]history.Pos{}
	for _, at := range slices.Concat(claim.At[:], claim.WithAt[:]) {
		if at.Pos > 0 {
			positions[at.Replica] = append(positions[at.Replica], at.Pos)
		}
	}
	return positions, nil
}

// recallOutcomes reads a culprit's outcomes again, since a case doesn't repeat what its records hold.
func recallOutcomes(room *timeline.Room, claim *proof.Claim, c *report.Culprit) (outcomes []report.Result, err error) {
	for _, o := range c.Outcomes {
		for i := 0; i < len(o.Replicas) && o.After == nil; i++ {
			e, err := proof.ReadIfKept(room, history.Place{Replica: o.Replicas[i], Pos: c.Positions[o.Replicas[i]]})
			if err != nil {
				return nil, err
			} else if e != nil {
				o.After = claim.Outcome(e, c.Keys)
			}
		}
		outcomes = append(outcomes, o)
	}
	return outcomes, nil
}

// prove checks a claim, and gives its culprit the evidence.
func (in *input) prove(room *timeline.Room, claim *proof.Claim, c *report.Culprit) error {
	k, err := proof.NewChecker(room, in.replayer, claim)
	if err != nil {
		return err
	}
	c.Evidence.Values, err = k.Prove()
	if err != nil {
		return err
	}
	noteRecords(c, k)
	noteDetails(&c.Evidence, k, true)
	c.WeighEvidence()
	c.Proof, err = json.Marshal(claim)
	return err
}

// Recall is Prove for someone who lacks the reducer. It reads a culprit's evidence from the records,
// and keeps the culprit's own values where only replay could give them again. Nothing is replayed.
func Recall(ctx context.Context, src source.Source, q Query, culprit *report.Culprit) (*report.Report, error) {
	claim, err := readProof(culprit)
	if err != nil {
		return nil, err
	}
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := openAsJudged(ctx, src, q.Room, culprit)
		if err != nil {
			return err
		}
		k, err := proof.NewChecker(room, in.replayer, claim)
		if err != nil {
			return err
		}
		recalled := *culprit
		recalled.Evidence.Values, err = k.Recall(culprit.Evidence.Values)
		if err != nil {
			return err
		}
		if recalled.Outcomes, err = recallOutcomes(room, claim, culprit); err != nil {
			return err
		}
		noteRecords(&recalled, k)
		noteDetails(&recalled.Evidence, k, false)
		in.report.Outcome, in.report.Culprit = report.Split, &recalled
		return nil
	})
}

// noteRecords gives a culprit the evidence that needs no replay.
func noteRecords(c *report.Culprit, k *proof.Checker) {
	k.NotePayloads(&c.Evidence)
	c.Cause = cmp.Or(k.Cause(), c.Cause)
	if k.Cause() == report.ByOwnHash {
		c.Evidence.OwnHashes = k.OwnHashes()
	}
}

// readProof reads a culprit's proof. Version 1 named only witnessed splits, and didn't say so.
func readProof(c *report.Culprit) (*proof.Claim, error) {
	claim, version, err := proof.Read(c.Proof, c.Kind, c.Cause)
	if err == nil && version == 1 {
		c.Witnessed = true
	}
	return claim, err
}
