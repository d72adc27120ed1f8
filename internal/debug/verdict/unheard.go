package verdict

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// errOneReplica reports a room that has nothing to compare.
var errOneReplica = errors.New("a verdict compares two replicas or more")

// awaitUnheard has the last word on an outcome that a run which no node knows would change.
// No log shows such a run, but its recorder then fails to answer a roll call.
func (in *inquiry) awaitUnheard(outcome error) error {
	caller, can := in.src.(source.RollCaller)
	var doubts []source.Missing
	if outcome == nil {
		doubts = in.doubts()
	}
	if !can || (len(doubts) == 0 && !errors.Is(outcome, timeline.ErrNoReplica) && !errors.Is(outcome, errOneReplica)) {
		return outcome
	}
	err := caller.CallRoll(in.ctx, in.Room)
	switch {
	case errors.Is(err, source.ErrUnheard) && outcome == nil:
		return &refusal{reason: source.Unflushed, detail: fmt.Sprintf("replica %q may have gone on elsewhere: %v; --until asks about the range before that", doubts[0].Replica, err), missing: doubts}
	case errors.Is(err, source.ErrUnheard):
		return fmt.Errorf("%w, but %w", outcome, err)
	case err != nil:
		return err
	case outcome == nil:
		head, err := in.src.Head(in.ctx, in.Room)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(doubts, func(m source.Missing) bool { return in.hasChanged(m.Replica, head) }) {
			return in.missMembers()
		}
	}
	in.report = &Report{Replicas: in.Replicas}
	if err := in.runUntilSteady(); err != nil {
		return err
	}
	return in.missMembers()
}

// missMembers refuses to agree over a replica in doubt that a running peer lists as a member.
// By that one's word it runs too, so it must be on a server that is on no roll.
func (in *inquiry) missMembers() error {
	if in.report.Outcome != Agree {
		return nil
	}
	var missed *refusal
	for _, doubt := range in.doubts() {
		for _, peer := range in.extent.logs {
			if running := (peer.Tail == source.Live || peer.Tail == source.Excerpt) && !peer.Inherited; !running || !slices.Contains(peer.Members, doubt.Replica) {
				continue
			}
			if missed == nil {
				missed = &refusal{reason: source.Unflushed, detail: fmt.Sprintf(
					"replica %q lacks events and has no recorder, though %q lists it as a member, so it may have gone on at a server that no node has heard. If it has left, list the members without it; --until asks about the range before that",
					doubt.Replica, peer.Replica)}
			}
			missed.missing = append(missed.missing, doubt)
			break
		}
	}
	if missed == nil {
		return nil
	}
	return missed
}

func (in *inquiry) hasChanged(replica string, head source.Head) bool {
	log, err := in.extent.Log(replica)
	return err != nil || !slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Replica == replica && l.Epoch == log.Epoch })
}

// doubts lists where such a run would lie: after the log of a replica that is in use, lacks
// events and has no writer, or before a restore that begins a run and shows a drift.
func (in *inquiry) doubts() (doubts []source.Missing) {
	doubt := func(replica string, from history.Pos) {
		doubts = append(doubts, source.Missing{Range: source.Range{Replica: replica, From: from}, Reason: source.Unflushed})
	}
	r := in.report
	for _, l := range in.extent.logs {
		behind := slices.ContainsFunc(r.Behind, func(b Behind) bool { return b.Replica == l.Replica })
		if behind && r.Outcome == Agree && len(in.States) == 0 && l.part.Open && (l.Tail == source.Closed || l.Inherited) {
			doubt(l.Replica, l.End+1)
		}
	}
	for _, c := range []*Culprit{r.Culprit, r.Lasting} {
		if c == nil || c.Kind != Drift || c.Between == nil || len(doubts) > 0 {
			continue
		}
		if log, err := in.extent.Log(c.Replica); err == nil && slices.Contains(log.Resumes, c.Between[1]) {
			doubt(c.Replica, c.Between[1])
		}
	}
	return doubts
}
