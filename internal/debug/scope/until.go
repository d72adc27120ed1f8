package scope

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// end finds a log's part as if the range had no start, and without its tail.
func (r *Range) end(l *timeline.Log) (*Part, error) {
	switch {
	case r.Until.IsZero():
		return &Part{Stop: l.End, Missing: l.Missing, Open: true}, nil
	case r.Until.Replica == l.Replica:
		return &Part{Stop: r.Until.Pos, Missing: l.Lacks(l.Expired+1, r.Until.Pos)}, nil
	case r.Events != nil:
		return r.Holding(l, r.Events)
	}
	stop, err := l.LastBy(r.Until.Time)
	if err != nil {
		return nil, err
	}
	// Only a later record proves that the range has ended.
	next := stop + 1
	if saved := l.Saved(next, l.End); len(saved) > 0 {
		next = saved[0].From
	} else {
		next = l.End + 1
	}
	part := &Part{Stop: next - 1, Missing: l.Lacks(l.Expired+1, next), Open: next > l.End}
	if l.Expired > 0 && part.Stop == l.Expired && (l.Expired < l.End || l.Time.After(r.Until.Time)) {
		part.Missing = l.Lacks(1, 1)
	}
	return part, nil
}

// Holding finds the part of a log that has the records of a cut's events.
func (r *Range) Holding(l *timeline.Log, cut *history.Cut) (*Part, error) {
	forest, err := r.forest()
	if err != nil {
		return nil, err
	}
	part := &Part{Open: true} // for as long as the replica has yet to get all of the cut
	var previous history.Pos  // the end of the last life
	var reached bool          // it has had all of the cut once
	var last *lineage.Life    // of those in the range
	lacks := func(through history.Pos) {
		if from := max(previous, l.Expired) + 1; from <= through {
			part.Missing = slices.Concat(part.Missing, l.Lacks(from, through))
		}
	}
	for _, life := range forest.Of(l.Replica) {
		if part.Open {
			lacks(life.Base)
		} else if gap, err := gapThatGoesBack(life, previous); err != nil {
			return nil, err
		} else {
			part.Edge = slices.Concat(part.Edge, gap)
		}
		previous = life.End
		if !part.Open && (life.Start != timeline.Restored || life.Restarts() && (life.Source != last || part.Last() != last.End)) {
			continue
		}
		pos, inside, err := LastInside(life, life.End, cut)
		if err != nil {
			return nil, err
		}
		if life.Start == timeline.AfterExpiry && (!inside || pos == l.Expired && pos < life.End) {
			part.Missing = l.Lacks(1, 1) // all that it had of the range
		}
		if !inside {
			reached, part.Open = true, false
			continue
		}
		if last = life; reached {
			part.Again = append(part.Again, source.Range{Replica: l.Replica, From: life.Base, To: pos})
		} else {
			part.Stop = pos
		}
		final, err := life.Last()
		if err != nil {
			return nil, err
		}
		part.Open = !final.Cut.Filled().Contains(cut)
		if reached = reached || !part.Open; !part.Open && cut.Contains(final.Cut) {
			part.Edge, part.AtCut = slices.Concat(part.Edge, l.Lacks(life.End+1, life.End+1)), life.End == l.End
		}
	}
	if part.Open {
		lacks(history.MaxPos)
	}
	if last != nil && last.Start == timeline.AfterExpiry && last.End == l.Expired && l.Expired < l.End { // and no restore went on inside it
		part.Missing = slices.Concat(l.Lacks(1, 1), part.Missing)
	}
	return part, nil
}

// gapThatGoesBack returns the gap between a position and the next life, if that life's first record shows the gap to hold a rollback:
// it applies an event again, or is a check that lacks one. Nothing says how far back that went.
func gapThatGoesBack(life *lineage.Life, previous history.Pos) ([]source.Missing, error) {
	gap := life.Log.Lacks(previous+1, life.Base)
	if life.Base <= previous || len(gap) == 0 || life.FirstRecord() > life.End {
		return nil, nil
	}
	before, failed := life.Log.ProgressAt(previous)
	first, err := life.Log.At(life.FirstRecord())
	if err = cmp.Or(failed, err); err != nil {
		return nil, err
	}
	wentBack := first.Kind == history.Event && first.Changed() && before.Cut.Has(first.Dot)
	if first.Kind == history.Check && life.Start == timeline.Restored {
		stated, err := life.First()
		if err != nil {
			return nil, err
		}
		wentBack = !stated.Cut.Contains(before.Cut)
	}
	if !wentBack {
		return nil, nil
	}
	return gap, nil
}

// LastInside finds where a cut ends in a life, as far as some position: after its last event of
// the cut, and after the repeats and checks at that cut. It reports whether the life begins inside.
//
// A snapshot from past the cut is no part of it. One from its ragged end may still lack some of its events.
func LastInside(life *lineage.Life, through history.Pos, cut *history.Cut) (pos history.Pos, inside bool, err error) {
	if life.IsKnownToEndWithin(cut) {
		return through, true, nil
	}
	first, err := life.First()
	if err != nil || !cut.Contains(first.Cut) && first.Cut.Contains(cut) {
		return 0, false, err
	}
	last, err := life.Last()
	if err == nil && through < life.End {
		last, err = life.Log.ProgressAt(through)
	}
	if err != nil || cut.Contains(last.Cut) {
		return through, err == nil, err
	}
	size := cut.Size()
	pos, held, err := life.LastInside(last.Cut.Intersect(cut), life.Base+history.Pos(size-min(size, life.Size)))
	if pos = max(pos, life.Base); err != nil || held == nil || !cut.Contains(held) {
		return pos, err == nil, err
	}
	for e, err := range life.Log.Scan(pos+1, through) {
		if err != nil {
			return 0, false, err
		} else if e.Kind == history.Event && !cut.Has(e.Dot) {
			break
		}
		pos = e.Pos
	}
	return pos, true, nil
}

// StopIn finds where the range ends in a life of any log, as far as some position, and reports whether the life begins inside it.
func (r *Range) StopIn(life *lineage.Life, through history.Pos) (history.Pos, bool, error) {
	if r.Events != nil {
		return LastInside(life, through, r.Events)
	}
	pos, err := life.Log.LastBy(r.Until.Time)
	return min(pos, through), err == nil && pos >= life.Base, err
}

// Sort puts missing ranges in order, each once.
func Sort(missing []source.Missing) []source.Missing {
	slices.SortStableFunc(missing, func(a, b source.Missing) int {
		return cmp.Or(cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.From, b.From))
	})
	return slices.CompactFunc(missing, func(a, b source.Missing) bool { return a.Replica == b.Replica && a.From == b.From })
}
