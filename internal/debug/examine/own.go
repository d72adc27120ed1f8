package examine

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// AgainstOwnPast holds a side's restore to what the same replica had at its
// cut, for when no other replica can be compared there. It finds a restore that
// changed the state, or else a drift that the restore kept, or nothing.
func (s *Stretch) AgainstOwnPast(side int) (*Finding, error) {
	life := s.Lives[side]
	first, err := life.First()
	if err != nil {
		return nil, err
	}
	past := life.Previous
	for ; past != nil; past = past.Previous {
		if spans, err := past.Spans(first.Cut); err != nil {
			return nil, err
		} else if spans {
			break
		}
	}
	if past == nil {
		return nil, nil
	}
	if faithful, err := s.Replayer.Faithful(life); faithful || err != nil {
		return nil, err
	}
	had, err := s.Replayer.StateAt(past, first.Cut)
	if err != nil || !had.Sure {
		return nil, err
	}
	if sound, err := s.sound(past, had.Pos); !sound {
		return nil, err // the restore may have mended it
	}
	f := &Finding{Kind: Opening, Side: side, At: [2]history.Pos{s.Lives[0].Base, s.Lives[1].Base}}
	if f.Rank.Pos, _, err = s.Lives[0].LastInside(first.Cut, s.Lives[0].Base); err != nil {
		return nil, err
	}
	f.Rank.Pos = max(f.Rank.Pos, s.Lives[0].Base)
	if had.Drifted != nil {
		return f, s.placeDrift(f, past, had.Drifted)
	}
	var states [2]replay.AtCut
	if states[side], err = s.Replayer.StateAt(life, first.Cut); err != nil {
		return nil, err
	}
	states[1-side] = had
	if f.Skew = states[1].Held().Sub(states[0].Held()); f.Skew == (history.StateHash{}) {
		return nil, nil
	}
	if f.nameKeys(states, 1-side, 0); len(f.Keys) == 0 && past.Start == timeline.AfterExpiry {
		return nil, nil // it may be the trace of a drift that only expired records could show
	} else if len(f.Keys) != 1 {
		return f, nil
	}
	// A faithful rollback keeps a drift that the life found only after the cut.
	for e, err := range past.Log.Scan(had.Pos+1, past.End) {
		if err != nil {
			return nil, err
		}
		if c := e.Change(f.Keys[0]); c != nil && e.Kind == history.Event {
			if bytes.Equal(c.Before, states[side].State[c.Key]) {
				f.Keys = nil
				return f, s.placeDrift(f, past, e)
			}
			break
		}
	}
	return f, nil
}

// sound reports whether a life applied each event up to a position as the reducer does, and repeated none before the next.
func (s *Stretch) sound(life *timeline.Life, through history.Pos) (bool, error) {
	first, err := life.First()
	if err != nil {
		return false, err
	}
	applied := first.Cut.Clone()
	for e, err := range life.Log.Scan(life.Base+1, life.End) {
		switch {
		case err != nil:
			return false, err
		case e.Kind != history.Event:
		case !applied.Add(e.Dot):
			if e.Changed() {
				return false, nil
			}
		case e.Pos > through:
			return true, nil
		default:
			if verdict, err := s.Replayer.Verify(e); verdict == replay.Wrong || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// placeDrift turns a finding into the drift that one of a life's events found.
func (s *Stretch) placeDrift(f *Finding, life *timeline.Life, by *timeline.Entry) error {
	left, err := s.Replayer.StateThrough(life, by.Pos-1)
	if err != nil {
		return err
	}
	for _, c := range by.Changes {
		if value, known := left.Value(c.Key); known && !bytes.Equal(value, c.Before) {
			f.Keys, f.Witness = []string{c.Key}, []Witness{{Key: c.Key, Value: value}, {Key: c.Key, Value: c.Before}}
		}
	}
	if len(f.Keys) == 0 {
		f.Standing = Void // a check showed it first
		return nil
	}
	f.Kind, f.ID, f.At[f.Side], f.Since, f.Skew, f.Damage = Drift, by.ID, by.Pos, life.Base, f.Share(), nil
	for e, err := range life.Log.Backward(life.Base+1, by.Pos-1) {
		if err != nil {
			return err
		}
		if e.Change(f.Keys[0]) != nil {
			f.Since = e.Pos
			break
		}
	}
	return nil
}
