package timeline

import "example.com/splitpoint/history"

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

// LastInside finds the position by which the life has applied all of a cut, and its own cut there. That is nil if it never has.
func (life *Life) LastInside(cut *history.Cut, hint history.Pos) (history.Pos, *history.Cut, error) {
	if near := life.checkpointNear(hint); near != nil {
		hint = max(hint, near.Pos+history.Pos(cut.CountOutside(near.Cut)))
	}
	progress, err := life.Seek(hint, func(c *history.Cut) bool { return c.Contains(cut) })
	if err != nil {
		return 0, nil, err
	}
	pos, lacking := progress.Pos, cut.CountOutside(progress.Cut)
	for cursor := life.Log.Cursor(pos+1, life.End); lacking > 0; {
		e, err := cursor.Next()
		if e == nil {
			return 0, nil, err
		}
		if pos = e.Pos; e.Kind == history.Event && progress.Cut.Add(e.Dot) && cut.Has(e.Dot) {
			lacking--
		}
	}
	return pos, progress.Cut, nil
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
