package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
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
