package timeline

import (
	"time"

	"example.com/splitpoint/history"
)

// Bound is one inclusive end of a range: a replica's position, a time, or nothing.
type Bound struct {
	Replica string
	Pos     history.Pos
	Time    time.Time
}

// IsZero reports whether there is no bound.
func (b Bound) IsZero() bool { return b.Replica == "" && b.Time.IsZero() }

// Extent returns positions of the log that take in the whole range between two
// bounds. They are generous where a bound is another replica's position.
func (l *Log) Extent(since, until Bound) (from, to history.Pos, err error) {
	from, to = l.Expired+1, l.End
	if !since.IsZero() {
		if from, err = l.place(since, false); err != nil {
			return 0, 0, err
		}
	}
	if !until.IsZero() {
		to, err = l.place(until, true)
	}
	return max(from, l.Expired+1), min(to, l.End), err
}

func (l *Log) place(b Bound, last bool) (history.Pos, error) {
	switch {
	case b.Replica == l.Replica:
		return b.Pos, nil
	case b.Replica == "" && last:
		pos, err := l.SeekTime(b.Time.Add(time.Nanosecond))
		return max(pos, 1) - 1, err
	case b.Replica == "":
		return l.SeekTime(b.Time)
	}
	owner, err := l.Room.Log(b.Replica)
	if err != nil {
		return 0, err
	}
	if !last {
		b.Pos = max(b.Pos, 1) - 1
	}
	bound, err := owner.ProgressAt(min(b.Pos, owner.End))
	if err != nil {
		return 0, err
	}
	for _, life := range l.Lives(l.End) {
		find := life.FirstOutside
		if last {
			find = life.LastInside
		}
		if pos, found, err := find(bound.Cut, b.Pos); found || err != nil {
			return pos, err
		}
	}
	return l.End, nil
}

// FirstOutside finds the life's first event that is not in a cut.
func (life *Life) FirstOutside(cut *history.Cut, hint history.Pos) (history.Pos, bool, error) {
	if near := life.checkpointNear(hint); near != nil {
		if excess := history.Pos(near.Cut.CountOutside(cut)); excess > 0 {
			hint = near.Pos - min(near.Pos, excess)
		}
	}
	progress, err := life.Seek(hint, func(c *history.Cut) bool { return !cut.Contains(c) })
	if err != nil {
		return 0, false, err
	}
	for e, err := range life.Log.Scan(progress.Pos+1, life.End) {
		if err != nil {
			return 0, false, err
		}
		if e.Kind == history.Event && !cut.Has(e.Dot) {
			return e.Pos, true, nil
		}
	}
	return 0, false, nil
}

// LastInside finds the position by which the life has applied all of a cut.
func (life *Life) LastInside(cut *history.Cut, hint history.Pos) (history.Pos, bool, error) {
	if near := life.checkpointNear(hint); near != nil {
		hint = max(hint, near.Pos+history.Pos(cut.CountOutside(near.Cut)))
	}
	progress, err := life.Seek(hint, func(c *history.Cut) bool { return c.Contains(cut) })
	if err != nil {
		return 0, false, err
	}
	pos, lacking := progress.Pos, cut.CountOutside(progress.Cut)
	for cursor := life.Log.Cursor(pos+1, life.End); lacking > 0; {
		e, err := cursor.Next()
		if e == nil {
			return 0, false, err
		}
		if pos = e.Pos; e.Kind == history.Event && progress.Cut.Add(e.Dot) && cut.Has(e.Dot) {
			lacking--
		}
	}
	return pos, true, nil
}

// checkpointNear returns the life's progress at a hint's checkpoint, or nil. Each event by which
// its cut is off takes a position, so across a partition it gives a far better hint.
func (life *Life) checkpointNear(hint history.Pos) *history.Progress {
	if life.End == life.Base {
		return nil
	}
	hint = min(max(hint, life.Base+1), life.End)
	life.Log.approach(hint, min(hint+nearby, life.End))
	near, _, err := life.Log.checkpointed(hint)
	if err != nil || near.Pos <= life.Base {
		return nil // the search meets the error again, if it matters
	}
	return near
}
