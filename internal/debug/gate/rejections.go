package gate

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// lastRejections is how many a host may record together as it leaves a state, with its last check.
const lastRejections = 1001

// idWasSpent is the premise of two payloads under one id that both were events. A replica records what it has
// rejected as it leaves a state, and that id may still be free for another.
func (g *Gate) idWasSpent(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Content {
		return nil, nil
	}
	for _, at := range found.At {
		e, err := g.Retained(at)
		if err != nil {
			return nil, err
		} else if e == nil || e.Whole() || e.Changed() {
			continue
		}
		void, err := g.Replayer.Throws(e)
		if void {
			void, err = g.endsItsLife(e)
		}
		if err != nil {
			return nil, err
		} else if void {
			return ruling.Undecided("replica %q rejected an event %s and then left its state, so that id may have been free for another", at.Replica, found.ID), nil
		}
	}
	return nil, nil
}

// endsItsLife reports whether a restore or a close follows an event, before any change, or any descendant that was not rejected too.
func (g *Gate) endsItsLife(e *timeline.Entry) (bool, error) {
	to := min(e.Pos+lastRejections, e.Log.End)
	if len(e.Log.Lacks(e.Pos, to)) > 0 {
		return false, nil
	}
	for next, err := range e.Log.Scan(e.Pos+1, to) {
		if err != nil || next.Kind == history.Restore {
			return err == nil, err
		}
		if next.Kind != history.Event {
			continue
		} else if next.Changed() {
			return false, nil
		}
		if next.ID.Origin == e.ID.Origin || slices.Contains(next.Parents, e.ID) {
			if void, err := g.Replayer.Throws(next); !void {
				return false, err
			}
		}
	}
	return to == e.Log.End && e.Log.Tail == source.Closed, nil
}

// reducerAccepts is the premise of a misapplied event that no record from the same inputs contradicts.
// That rests on the reducer's outcome, and a rejection is none: the replica's build may have understood the payload.
func (g *Gate) reducerAccepts(found *finding.Finding) (*ruling.Doubt, error) {
	contradicted := found.HasSameInputs()
	if found.Kind != judge.Misapplied || contradicted {
		return nil, nil
	}
	e, err := g.Retained(found.Shown())
	if e == nil || replay.IsLateRejection(e.Record) {
		return nil, err
	}
	_, after, err := g.Replayer.Check(e)
	if err != nil || len(after) == 0 || after[0].Status != replay.Rejected {
		return nil, err
	}
	peerRejected := false
	for _, s := range found.Sightings {
		other, err := g.Retained(s.At[1-s.Side])
		if err != nil {
			return nil, err
		} else if other == nil {
			continue
		}
		rejection, late := replay.AsLateRejection(other.Record)
		if late && rejection.HadInputsOf(e.Record) {
			return nil, nil
		}
		if !peerRejected && !other.Whole() && !other.Changed() && bytes.Equal(rejection.Payload, e.Payload) {
			if peerRejected, err = g.Replayer.Throws(other); err != nil {
				return nil, err
			}
		}
	}
	if peerRejected {
		if understands, err := g.acceptsOnOtherValues(e); understands || err != nil {
			return nil, err
		}
	}
	return &ruling.Doubt{Reason: source.Reducer, Detail: fmt.Sprintf(
		"reducer %q rejects event %s, which replica %q applied with build %q: --build-cmd gives that build's reducer",
		g.Reducer.Name(), found.ID, e.Log.Replica, e.Build())}, nil
}

// acceptsOnOtherValues reports whether the reducer applies a keyed event to values that its keys had nearby.
// It then understands the payload, and its rejection is an outcome like any other.
func (g *Gate) acceptsOnOtherValues(e *timeline.Entry) (bool, error) {
	if e.Whole() {
		return false, nil
	}
	near, err := facts.Around(e.Log, e.Pos, facts.TrialReach)
	if err != nil {
		return false, err
	}
	for _, other := range near {
		values, differs := replay.Before(e), false
		for i, own := range e.Changes {
			if c := other.Change(own.Key); other.Kind == history.Event && c != nil && !bytes.Equal(c.After, own.Before) {
				values[i], differs = replay.Value{Seen: c.After}, true
			}
		}
		if !differs {
			continue
		}
		after, err := g.Replayer.Apply(e, values)
		if err != nil {
			return false, err
		}
		isFailure := func(v replay.Value) bool { return v.Status != replay.Sure || v.Threw }
		if len(after) > 0 && !slices.ContainsFunc(after, isFailure) {
			return true, nil
		}
	}
	return false, nil
}
