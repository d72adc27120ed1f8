package facts

import (
	"cmp"
	"errors"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// Prelude returns a log's prelude, as far as the sweeper or this inquiry has read it.
func (in *Input) Prelude(l *timeline.Log) *timeline.Prelude { return in.Book.PreludeOf(in.Ctx, l) }

// Settle is Prelude.Settle for a log's. If the stored keys can't be read, it reads the log again.
func (in *Input) Settle(l *timeline.Log, wanted func(timeline.Find) bool) error {
	stored := in.Prelude(l)
	err := stored.Settle(wanted)
	if err == nil || in.OwnsBook && errors.Is(err, marks.ErrOutOfReach) { // their owner can wait for them
		return err
	}
	if !in.OwnsBook { // a live log's lists are merged away within seconds
		if newest := marks.NewestPrelude(l); newest != nil && newest.Extend(l, stored.Through) == nil && newest.Settle(wanted) == nil {
			l.Prelude = newest
			return nil
		}
	}
	l.Prelude = new(timeline.Prelude)
	if err := l.Prelude.Extend(l, stored.Through); err != nil {
		return err
	}
	return l.Prelude.Settle(wanted)
}

// AnyFind wants all of a prelude's finds.
func AnyFind(timeline.Find) bool { return true }

// SupposedStarts returns the events that some lives never apply and aren't behind by, and so are taken to have begun with.
// They may have skipped them instead. It gives the lives by where they begin.
//
//   - In a late capture, a log with no opening restore has the origins' first events that no lineage has applied.
//     One that is known to be late also has those that its own events descend from. One in use that opens with a restore has those that it has heard of.
//   - A lineage in use has those of its holes that another had before its records begin.
func (f *Facts) SupposedStarts() (map[history.Place]*history.Cut, error) {
	starts := map[history.Place]*history.Cut{}
	if f.CapturedLate() {
		if err := f.supposeLateStarts(starts); err != nil {
			return nil, err
		}
	}
	lost := history.NewCut(f.Origins)
	for _, e := range f.InUse {
		if e.Lost != nil {
			lost = lost.Union(e.Lost)
		}
	}
	for i := 0; i < len(f.InUse) && lost.Size() > 0; i++ {
		e := f.InUse[i]
		cut, err := f.CutOf(e)
		if err != nil {
			return nil, err
		}
		holes := lost.Intersect(cut.Filled()).Without(cut)
		if holes.Size() == 0 {
			continue
		}
		first, err := e.Life.First()
		if err != nil {
			return nil, err
		}
		starts[e.Life.Begins] = firstsOf(holes.Union(cmp.Or(starts[e.Life.Begins], first.Cut)))
	}
	return starts, nil
}

func (f *Facts) supposeLateStarts(starts map[history.Place]*history.Cut) error {
	applied, err := f.appliedByAny()
	if err != nil {
		return err
	}
	heard := applied
	for _, e := range f.Extent.Ends {
		heard = heard.Union(e.Cut.Filled())
	}
	unheld := heard.Without(applied)
	for _, e := range f.InUse {
		if holes := unheld.Intersect(e.Cut.Filled()); e.Life.Root().Start == timeline.Restored && holes.Size() > 0 {
			first, err := e.Life.First()
			if err != nil {
				return err
			}
			starts[e.Life.Begins] = firstsOf(holes.Union(first.Cut))
		}
	}
	for _, e := range f.Extent.Ends {
		root, start := e.Life.Root(), unheld
		if root.Start != timeline.Born {
			continue
		} else if root.Attached {
			lacked, err := root.LackedFirsts()
			if err != nil {
				return err
			}
			start = start.Union(lacked).Union(e.Cut.Filled().Without(e.Cut))
		}
		// What only one of its copies lacks, that one has skipped.
		starts[root.Begins] = firstsOf(start.Intersect(cmp.Or(starts[root.Begins], start)))
	}
	return nil
}

// firstsOf returns each origin's events in a set from its first on, up to the first that the set lacks. The result has no holes.
func firstsOf(events *history.Cut) *history.Cut {
	firsts, tops := history.NewCut(events.Origins()), map[uint32]uint64{}
	for top := range events.Tops() {
		tops[top.Origin] = top.Seq
	}
	for first := range events.Holes() {
		tops[first.Origin] = min(tops[first.Origin], first.Seq-1)
	}
	for origin, seq := range tops {
		firsts.AddThrough(history.Dot{Origin: origin, Seq: seq})
	}
	return firsts
}
