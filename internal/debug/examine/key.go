package examine

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// KeyAtEnd constructs both sides' values of one key at the stretch's end, from a place. It replays
// only that key's events, so it is Unsure where one of those is unusual or has other keys too.
// A key that no record has touched since the place is reported as untouched.
func (s *Stretch) KeyAtEnd(from Place, key string) (values [2]replay.Value, touched bool, err error) {
	end, err := s.End()
	if err != nil {
		return values, false, err
	}
	var seen [2]bool
	err = bothSides(func(side int) (err error) {
		values[side], seen[side], err = s.keyAt(s.Lives[side], from.Progress[side], end, key)
		return err
	})
	if seen[0] != seen[1] {
		values[0].Status = replay.Unsure
	}
	return values, seen[0] || seen[1], err
}

// keyAt also reports whether the cut has an event on the key after the progress.
func (s *Stretch) keyAt(life *timeline.Life, from *history.Progress, cut *history.Cut, key string) (value replay.Value, touched bool, err error) {
	unsure := replay.Value{Status: replay.Unsure}
	projection, applied := s.Replayer.Project(), from.Cut.Clone()
	lacking := cut.CountOutside(applied)
	life.Log.ReadAhead(from.Pos+1, min(from.Pos+min(history.Pos(lacking), life.Log.Room.Reach()/2), life.End))
	for cursor := life.Log.Cursor(from.Pos+1, life.End); lacking > 0; {
		e, err := cursor.Next()
		if e == nil || e.Kind != history.Event {
			return unsure, true, err
		}
		first, inside := applied.Add(e.Dot), cut.Has(e.Dot)
		if first && inside {
			lacking--
		}
		switch c := e.Change(key); {
		case c == nil:
		case !first || len(e.Changes) > 1 || e.Whole():
			return unsure, true, nil
		case !inside:
			projection.LeaveOut(e)
		default:
			if err := projection.Keep(e); err != nil {
				return unsure, true, err
			}
			value, touched = replay.Value{Seen: c.After}, true
		}
	}
	if projected := projection.Keys[key]; projected != nil {
		value = projected.Value
	}
	return value, touched, nil
}
