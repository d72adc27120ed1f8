package culprit

import (
	"cmp"
	"encoding/json"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// noteRepetition says how often a culprit was replayed. If that gave two outcomes, it makes it a dispute for which no replica is blamed.
func noteRepetition(c *report.Culprit, claim *proof.Claim, repeated replay.Repetition) {
	c.Evidence.Replays = repeated.Times
	if repeated.Varied {
		c.Kind, c.Replica, c.Readings, c.Assumed, c.Nondeterministic = report.Disputed, "", nil, false, true
		claim.Kind, claim.Varies, claim.Faint = report.Disputed, true, true
	}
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

// Prove checks a claim, and gives its culprit the evidence.
func Prove(in *facts.Input, room *timeline.Room, claim *proof.Claim, c *report.Culprit) error {
	k, err := proof.NewChecker(room, in.Replayer, claim)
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

// reopen reads a culprit's proof, and opens its room as that was read when it was named.
func reopen(in *facts.Input, c *report.Culprit) (*proof.Claim, *timeline.Room, error) {
	claim, err := readProof(c)
	if err != nil {
		return nil, nil, err
	}
	ctx := in.Ctx
	if c.Rounded {
		ctx = timeline.RoundingAsBefore(ctx)
	}
	room, err := timeline.Open(ctx, in.Src, in.Room)
	return claim, room, err
}

// ProveAgain proves a culprit from an earlier report, reading only near it. It fails with proof.ErrUnproved if under this reducer its events are no split.
func ProveAgain(in *facts.Input, c *report.Culprit) (*report.Culprit, error) {
	claim, room, err := reopen(in, c)
	if err != nil {
		return nil, err
	}
	proved := *c
	proved.Evidence = report.Evidence{Pair: c.Evidence.Pair}
	repeated, err := claim.Repeat(room, in.Replayer)
	if err != nil {
		return nil, err
	} else if repeated.Varied && (c.Kind == report.Order || !c.Witnessed) {
		return nil, undecidedByLuck(claim.ID)
	}
	noteRepetition(&proved, claim, repeated)
	if err := Prove(in, room, claim, &proved); err != nil {
		return nil, err
	}
	if proved.Outcomes, err = recallOutcomes(room, claim, c); err != nil {
		return nil, err
	}
	if proved.WeighEvidence(); !repeated.Varied {
		proved.Evidence.Reproduced, err = TryReducer(in, room, claim, true)
	}
	return &proved, err
}

// Recall reads a culprit's evidence from the records, and keeps its own values where only replay could give them again.
func Recall(in *facts.Input, c *report.Culprit) (*report.Culprit, error) {
	claim, room, err := reopen(in, c)
	if err != nil {
		return nil, err
	}
	k, err := proof.NewChecker(room, in.Replayer, claim)
	if err != nil {
		return nil, err
	}
	recalled := *c
	if recalled.Evidence.Values, err = k.Recall(c.Evidence.Values); err != nil {
		return nil, err
	}
	if recalled.Outcomes, err = recallOutcomes(room, claim, c); err != nil {
		return nil, err
	}
	noteRecords(&recalled, k)
	noteDetails(&recalled.Evidence, k, false)
	return &recalled, nil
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
