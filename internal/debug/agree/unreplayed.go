package agree

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// A whole state's event that no snapshot precedes can't be replayed. Only a peer that went from the same hash to the same hash
// then speaks for it. With none, it may have gone wrong, and a later write have hidden that before the next match.

// wholeStep is what an event's record says of a whole state.
type wholeStep struct {
	event         history.Dot
	before, after string
}

func stepOf(e *timeline.Entry) wholeStep {
	return wholeStep{e.Dot, string(e.Changes[0].Before), string(e.Changes[0].After)}
}

// requireFirstEventsWitnessed refuses for such an event at the start of a log. What follows expiry is for requireWholeStatesCompared.
func (a *Agreement) requireFirstEventsWitnessed() error {
	var unreplayed []*timeline.Entry
	takers := map[wholeStep]int{}
	for _, life := range a.Extent.Lives {
		if !life.Needed || life.Source != nil || life.Start != timeline.Born && life.Start != timeline.Restored {
			continue
		}
		events, err := a.beforeFirstSnapshot(life)
		if err != nil {
			return err
		}
		for _, e := range events {
			unreplayed = append(unreplayed, e)
			takers[stepOf(e)]++
		}
	}
	for _, e := range slices.DeleteFunc(unreplayed, func(e *timeline.Entry) bool { return takers[stepOf(e)] > 1 }) {
		if peer, err := a.peerThatDiffersOn(e); err != nil {
			return err
		} else if peer != "" {
			return ruling.Undecided("replicas %q and %q applied event %s to different states, and no snapshot precedes position %d of the first, so it can't be replayed: a --since past the next snapshot asks about the rest",
				e.Log.Replica, peer, e.ID, e.Pos)
		}
	}
	return nil
}

// beforeFirstSnapshot returns a root's events in the range that replay can't reach, if it is of a whole state.
func (a *Agreement) beforeFirstSnapshot(root *lineage.Life) (events []*timeline.Entry, _ error) {
	first, err := firstWholeEvent(root)
	if first == nil {
		return nil, err
	} else if known, err := a.Replayer.Knows(replay.BeforeKey(first, 0)); known || err != nil {
		return nil, err
	}
	state, err := a.borrowStart(first)
	if err != nil {
		return nil, err
	}
	for e, err := range root.Log.Scan(first.Pos, root.Stop) {
		if err != nil || !e.Whole() || e.Extra.Snapshot != nil {
			return events, err
		} else if e.Kind != history.Event {
			continue
		}
		if state, err = a.Replayer.ApplyWhole(state, e); err != nil {
			return nil, err
		} else if state.Status == replay.Sure && slices.Equal(state.Seen, e.Changes[0].After) {
			continue
		}
		state = replay.Value{Status: replay.Unsure}
		if before, err := a.BeforeRange(root.Place(e.Pos)); err != nil {
			return nil, err
		} else if !before && (a.Extent.Until == nil || a.Extent.Until.Has(e.Dot)) {
			events = append(events, e)
		}
	}
	return events, nil
}

// firstWholeEvent returns a needed life's first event in the range, if that is of a whole state, or else nil.
func firstWholeEvent(life *lineage.Life) (*timeline.Entry, error) {
	for e, err := range life.Log.Scan(life.FirstRecord(), life.Stop) {
		if err != nil || e.Kind == history.Event && !e.Whole() {
			return nil, err
		} else if e.Kind == history.Event {
			return e, nil
		}
	}
	return nil, nil
}

// borrowStart returns the state that an event found, if another root began with that hash and gives its state. Otherwise it is unsure.
func (a *Agreement) borrowStart(e *timeline.Entry) (replay.Value, error) {
	unsure := replay.Value{Status: replay.Unsure}
	for _, peer := range a.Extent.Lives {
		if !peer.Needed || peer.Source != nil || peer.Log == e.Log {
			continue
		}
		theirs, err := firstWholeEvent(peer)
		if err != nil {
			return unsure, err
		} else if theirs == nil || !slices.Equal(theirs.Changes[0].Before, e.Changes[0].Before) {
			continue
		}
		if known, err := a.Replayer.Knows(replay.BeforeKey(theirs, 0)); known || err != nil {
			return replay.BeforeKey(theirs, 0), err
		}
	}
	return unsure, nil
}

// peerThatDiffersOn returns another compared replica that has a record of an event, if none of those is like one.
func (a *Agreement) peerThatDiffersOn(e *timeline.Entry) (peer string, _ error) {
	for _, end := range a.Extent.Ends {
		at, err := facts.Locate(end.Life, e.ID, end.Pos+1)
		if err != nil {
			return "", err
		} else if at.Pos == 0 || at.Replica == e.Log.Replica {
			continue
		}
		theirs, err := a.Retained(at)
		if err != nil || theirs != nil && theirs.Whole() && stepOf(theirs) == stepOf(e) {
			return "", err
		}
		peer = at.Replica
	}
	return peer, nil
}
