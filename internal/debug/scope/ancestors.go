package scope

import (
	"errors"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A cut's holes are the events that its log names and lacks. What those follow in turn, only the other logs say.

// Reach returns the events that a replica holds at a position, with those that it has skipped on the way, and their ancestors.
func (r *Range) Reach(l *timeline.Log, pos history.Pos) (*history.Cut, error) {
	progress, err := l.ProgressAt(pos)
	if err != nil {
		return nil, err
	} else if progress.Gapped { // its holes may be what the gap holds
		return progress.Cut.Filled(), nil
	}
	cut, err := r.withOlderHoles(l, pos, progress.Cut)
	if err != nil {
		return nil, err
	}
	return r.withAncestors(cut)
}

// withOlderHoles gives a log's cut the holes that its lineage had at each snapshot. A restore's own cut leaves them out, or claims them.
func (r *Range) withOlderHoles(l *timeline.Log, pos history.Pos, cut *history.Cut) (*history.Cut, error) {
	if len(l.Restores) == 0 || l.Restores[0] > pos {
		return cut, nil
	}
	forest, err := r.forest()
	if err != nil {
		return nil, err
	}
	heard, holes := cut, history.NewCut(cut.Origins())
	for life := forest.At(history.Place{Replica: l.Replica, Pos: pos}); life != nil && life.Source != nil; life = life.Source {
		if life.Unholed {
			continue
		}
		taken, err := life.Source.Last() // which is cached, and is where most snapshots are taken
		if life.From.Pos < life.Source.End {
			taken, err = life.Source.Log.ProgressAt(life.From.Pos)
		}
		if errors.As(err, new(*source.MissingError)) { // which refuses the questions that rest on it, and no others
			break
		} else if err != nil {
			return nil, err
		}
		if taken.Cut.HasHoles() && !taken.Gapped && cut.Contains(taken.Cut) {
			heard, holes = heard.Union(taken.Cut), holes.Union(taken.Cut.Filled().Without(taken.Cut))
		}
	}
	return heard.Without(holes), nil
}

// withAncestors returns a cut with its holes filled, and with the ancestors of each that has a record in the room.
func (r *Range) withAncestors(cut *history.Cut) (*history.Cut, error) {
	cut = cut.Clone()
	for before := ^uint64(0); cut.HasHoles() && cut.Size() != before; {
		before = cut.Size()
		forest, err := r.forest()
		if err != nil {
			return nil, err
		}
		for _, life := range forest.Lives {
			// A log that can't be read refuses the questions that rest on it, and no others.
			if err := fillFrom(life.Life, cut); err != nil && !errors.As(err, new(*source.MissingError)) {
				return nil, err
			}
		}
	}
	return cut.Filled(), nil
}

// fillFrom applies a life's records of a cut's holes to that, which may open further holes.
func fillFrom(life *timeline.Life, cut *history.Cut) error {
	if life.End == life.Base || !cut.HasHoles() {
		return nil
	}
	last, err := life.Last()
	if err != nil {
		return err
	}
	first, err := life.First()
	if err != nil {
		return err
	}
	recorded := last.Cut.Without(first.Cut)
	if cut.Filled().Without(cut).Intersect(recorded).Size() == 0 {
		return nil
	}
	// A checkpoint that has heard of nothing new fills all the older holes at once.
	heard := cut.Filled()
	older, err := life.Seek(life.End, func(c *history.Cut) bool { return !heard.Contains(c.Filled()) })
	if err != nil {
		return err
	} else if heard.Contains(older.Cut.Filled()) {
		*cut = *cut.Union(older.Cut)
	}
	for pos := life.End; ; {
		sought, size := cut.Filled().Without(cut).Intersect(recorded), cut.Size()
		if sought.Size() == 0 {
			return nil
		}
		if pos, _, err = life.LastInside(sought, pos); err != nil {
			return err
		}
		if err := fillBackward(life, pos, cut); err != nil || cut.Size() == size {
			return err
		}
	}
}

// fillBackward reads back from a position, until it is quicker to seek the next hole's record.
func fillBackward(life *timeline.Life, pos history.Pos, cut *history.Cut) error {
	for e, err := range life.Log.Backward(life.Base+1, pos) {
		if err != nil || pos-e.Pos > history.DefaultInterval {
			return err
		}
		if e.Kind == history.Event && cut.Reaches(e.Dot) && cut.Apply(e.Dot, e.ParentDots) {
			if pos = e.Pos; !cut.HasHoles() {
				break
			}
		}
	}
	return nil
}
