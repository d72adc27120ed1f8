package agree

import (
	"bytes"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// Replay says nothing of a record if the reducer only guesses, or needs a key or a snapshot that no record gives. It is then no split only if
// every peer went from the same values to the same values. Otherwise it may have gone wrong, and a later write have hidden that
// before the next match. The pass says where such records may lie, and each is looked at again here, under the query's own reducer.

// requireUnreplayedWitnessed refuses for the first such record.
func (a *Agreement) requireUnreplayedWitnessed() error {
	for _, life := range a.Extent.Lives {
		span, has := a.Unreplayed[life.Log.Replica]
		if !has || !life.Needed || span.From > life.Stop || span.To < life.FirstRecord() {
			continue
		}
		first, err := a.firstToWitness(life)
		if err != nil {
			return err
		}
		for e, err := range life.Log.Scan(max(first, span.From), min(life.Stop, span.To)) {
			if err != nil {
				return err
			} else if err := a.requireWitnessed(life, e); err != nil {
				return err
			}
		}
	}
	return nil
}

// firstToWitness passes over what precedes the range, and the first events of a whole state as far as a peer's snapshot gives them.
func (a *Agreement) firstToWitness(life *lineage.Life) (history.Pos, error) {
	first, err := a.Extent.Bounds.FirstIn(life)
	if err != nil {
		return 0, err
	}
	passed, err := PassedOver(a.Facts, life)
	if err != nil {
		return 0, err
	}
	borrowed, err := a.replayFromPeersStart(life)
	return max(first, passed+1, borrowed+1), err
}

// PassedOver returns the last position of a whole state that needed a replay, and whose snapshot expiry has taken.
// An agreement's range begins after it. It is zero if there is none, or if --since has named another beginning.
func PassedOver(f *facts.Facts, life *lineage.Life) (history.Pos, error) {
	span := f.Unreplayed[life.Log.Replica]
	if !life.Needed || life.Start != timeline.AfterExpiry || span.To < life.FirstRecord() {
		return 0, nil
	} else if first, err := f.Extent.Bounds.First(life.Log); err != nil || first > life.FirstRecord() {
		return 0, err
	} else if first, err := firstWholeEvent(life); first == nil {
		return 0, err
	}
	var last history.Pos
	for e, err := range life.Log.Scan(life.FirstRecord(), min(life.Stop, span.To)) {
		if err != nil || e.Whole() && e.Extra.Snapshot != nil {
			return last, err
		} else if e.Pos >= span.From {
			last = e.Pos
		}
	}
	return last, nil
}

func (a *Agreement) requireWitnessed(life *lineage.Life, e *timeline.Entry) error {
	mayBeRepeat := life.Root().Attached && !e.Changed()
	if e.Kind != history.Event || mayBeRepeat || a.Extent.Until != nil && !a.Extent.Until.Has(e.Dot) {
		return nil
	} else if known, err := a.replayJudges(e); known || err != nil {
		return err
	} else if first, err := facts.Locate(life, e.ID, e.Pos+1); err != nil || first != life.Place(e.Pos) { // it is a repeat
		return err
	}
	peer, err := a.peerThatDiffersOn(e)
	if peer == "" {
		return err
	}
	why, step := "the reducer only guesses its outcome, or needs a key that the record lacks", "a --since past it"
	if known, err := a.Replayer.Knows(replay.BeforeKey(e, 0)); err != nil {
		return err
	} else if e.Whole() && !known {
		why, step = "no snapshot lets replay reach it", "a --since past the next snapshot"
	}
	return ruling.Undecided("replicas %q and %q applied event %s to different values, and nothing shows that the first got it right, at position %d: %s. No hashes differ, and %s asks about the rest",
		e.Log.Replica, peer, e.ID, e.Pos, why, step)
}

// replayJudges reports whether a record is right, or else wrong by a replay that the judge has had.
func (a *Agreement) replayJudges(e *timeline.Entry) (bool, error) {
	verdict, err := a.Replayer.Verify(e)
	if err != nil || verdict == replay.Right || e.Whole() {
		return verdict != replay.Unknown, err
	}
	result, err := a.Replayer.Run(e, replay.Before(e))
	if err != nil || !result.Lacked() {
		return verdict == replay.Wrong || result.FitsAnotherSpelling, err
	}
	if result, err = a.Replayer.Fetch(result, replay.Recalled(a.Extent.Forest, e)); errors.Is(err, replay.ErrLacksKey) {
		return false, nil
	}
	return err == nil && result.Verdict() == replay.Right, err
}

// replayFromPeersStart returns the last position that replay reaches in a root of a whole state which begins with no snapshot, or zero.
func (a *Agreement) replayFromPeersStart(root *lineage.Life) (reached history.Pos, _ error) {
	if root.Source != nil || root.Start != timeline.Born && root.Start != timeline.Restored {
		return 0, nil
	}
	first, err := firstWholeEvent(root)
	if first == nil {
		return 0, err
	} else if known, err := a.Replayer.Knows(replay.BeforeKey(first, 0)); known || err != nil {
		return 0, err
	}
	state, err := a.borrowStart(first)
	if err != nil {
		return 0, err
	}
	for e, err := range root.Log.Scan(first.Pos, root.Stop) {
		if err != nil || !e.Whole() || e.Extra.Snapshot != nil {
			return reached, err
		} else if e.Kind != history.Event {
			continue
		}
		if state, err = a.Replayer.ApplyWhole(state, e); err != nil || state.Status != replay.Sure || !bytes.Equal(state.Seen, e.Changes[0].After) {
			return reached, err
		}
		reached = e.Pos
	}
	return reached, nil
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

// peerThatDiffersOn returns a compared replica that took another step at an event, unless replay judges one that took the same.
// Otherwise two with the same step may share a fault, and say nothing against a third.
func (a *Agreement) peerThatDiffersOn(e *timeline.Entry) (peer string, _ error) {
	var twins []*timeline.Entry
	for _, end := range a.Extent.Ends {
		at, err := facts.Locate(end.Life, e.ID, end.Pos+1)
		if err != nil {
			return "", err
		} else if at.Pos == 0 || at == (history.Place{Replica: e.Log.Replica, Pos: e.Pos}) || !a.Descends(end.Place(), at) {
			continue
		}
		switch theirs, err := a.Retained(at); {
		case err != nil:
			return "", err
		case theirs == nil || theirs.Dot != e.Dot:
		case tookSameStep(e, theirs):
			twins = append(twins, theirs)
		default:
			peer = at.Replica
		}
	}
	for i := 0; i < len(twins) && peer != ""; i++ {
		if known, err := a.replayJudges(twins[i]); known || err != nil {
			return "", err
		}
	}
	return peer, nil
}

func tookSameStep(x, y *timeline.Entry) bool {
	return x.Dot == y.Dot && bytes.Equal(x.Payload, y.Payload) && slices.EqualFunc(x.Changes, y.Changes, func(c, d history.Change) bool {
		return c.Key == d.Key && bytes.Equal(c.Before, d.Before) && bytes.Equal(c.After, d.After)
	})
}
