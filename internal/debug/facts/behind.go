package facts

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/timeline"
)

// Behind lists the replicas in use that lack events which another has.
func (f *Facts) Behind() ([]report.Behind, error) {
	found, _, err := f.behindBy()
	return found, err
}

// behindBy is Behind, with the distinct sets of events that they lack.
func (f *Facts) behindBy() ([]report.Behind, []*history.Cut, error) {
	placed := slices.DeleteFunc(slices.Clone(f.InUse), func(e *End) bool { return e.Life.Root().FollowsGap() || Unwritten(e.Place()) })
	if err := f.LearnCuts(placed); err != nil {
		return nil, nil, err
	}
	if err := wait.Each(placed, func(e *End) error { _, err := e.Life.First(); return err }); err != nil {
		return nil, nil, err
	}
	held, err := f.heldBy(placed)
	if err != nil {
		return nil, nil, err
	}
	all := held.any
	var found []report.Behind
	var lacks []*history.Cut
	alike := map[string][]int{} // of found, by what they lack
	for _, e := range placed {
		heard := e.Cut.Filled()
		if len(f.States) > 0 && e.Cut.HasHoles() { // a page may have just the parent that is on its way
			late, err := f.Sequel().Applies(e.Life, heard.Without(e.Cut))
			if err != nil {
				return nil, nil, err
			}
			arrived, err := f.ArrivedFor(e) // after the head was read, so no sequel has those
			if err != nil {
				return nil, nil, err
			}
			heard = heard.Without(late).Without(arrived.Without(e.Cut))
		}
		lacking := all.Without(heard)
		if e.Life.Root().Start == timeline.Born && held.unrecorded.Size() > 0 { // it may have begun with those
			lacking = lacking.Without(held.unrecorded)
		}
		if lacking.Size() > 0 && !f.Extent.Roster.MovedUnlinked(e.ForRoster()) {
			key := string(lacking.Bytes())
			alike[key] = append(alike[key], len(found))
			if len(alike[key]) == 1 {
				lacks = append(lacks, lacking)
			}
			found = append(found, report.Behind{Replica: e.Life.Begins.Replica, Events: lacking.Size()})
		}
	}
	ladder := ladderOf(placed)
	return found, lacks, wait.Each(lacks, func(lacking *history.Cut) error {
		first, since, err := f.firstLacked(lacking, ladder.beyond(all.Without(lacking)), placed)
		for _, i := range alike[string(lacking.Bytes())] {
			found[i].First, found[i].Since = first, since
		}
		return err
	})
}

// ladder has some lineages from the furthest down. Of thousands that were left in turn, each has all that the next has.
type ladder []rung

type rung struct {
	*End
	size   uint64
	nested bool // in the one before
}

func ladderOf(ends []*End) (l ladder) {
	for _, e := range ends {
		l = append(l, rung{End: e, size: e.Cut.Size()})
	}
	slices.SortStableFunc(l, func(x, y rung) int { return cmp.Compare(y.size, x.size) })
	for i := 1; i < len(l); i++ {
		l[i].nested = l[i-1].Cut.Contains(l[i].Cut)
	}
	return l
}

// beyond returns those that have an event outside a cut.
func (l ladder) beyond(cut *history.Cut) (ends []*End) {
	size, inside := cut.Size(), false
	for _, r := range l {
		if inside && r.nested {
			continue
		}
		inside = r.size <= size && cut.Contains(r.Cut)
		if !inside {
			ends = append(ends, r.End)
		}
	}
	return ends
}

// firstLacked returns the first of some events that some donors among others have, and when one of those first applied it.
func (f *Facts) firstLacked(lacking *history.Cut, donors, others []*End) (id history.ID, since time.Time, _ error) {
	var found []history.Place // a lineage that passes through one of these has that for its first too
	for _, other := range donors {
		if slices.ContainsFunc(found, func(at history.Place) bool { return other.Life.Through(other.Pos, at) }) || other.Cut.Intersect(lacking).Size() == 0 {
			continue
		}
		first, err := firstOf(other, lacking)
		if first != nil {
			found = append(found, history.Place{Replica: first.Log.Replica, Pos: first.Pos})
			first, err = earliestOf(first, others, lacking)
		}
		switch {
		case err != nil:
			return id, since, err
		case first == nil:
		case id.Seq == 0, first.ID.Compare(id) < 0, first.ID == id && TimeOf(first).Before(since):
			id, since = f.Origins.ID(first.Dot), TimeOf(first)
		}
	}
	for first := range lacking.Firsts() { // the others had them all before their records begin
		if first := f.Origins.ID(first); since.IsZero() && (id.Seq == 0 || first.Compare(id) < 0) {
			id = first
		}
	}
	return id, since, nil
}

// holdings are the events of the range that some lineages hold.
type holdings struct {
	any        *history.Cut
	unrecorded *history.Cut // those of any that no lineage has applied, and only a restore says that it has
}

// heldBy goes by the lineages' own word too. The pass has as holes the events from before a late log, and those of a restore
// that its source seems to lack. One that no lineage has applied counts only past a blind start: otherwise all have skipped it.
func (f *Facts) heldBy(ends []*End) (held holdings, _ error) {
	none := history.NewCut(f.Origins)
	applied, claimed, blindly := none, none, none
	for _, e := range ends {
		first, err := e.Life.First()
		if err != nil {
			return held, err
		}
		applied = applied.Union(e.Cut)
		if e.Life.Root().Attached {
			claimed = claimed.Union(e.Cut.Filled())
		}
		if e.Cut.Contains(first.Cut) {
			continue
		}
		if claimed = claimed.Union(first.Cut); e.Life.Root().Blind() {
			blindly = blindly.Union(first.Cut)
		}
	}
	held = holdings{any: applied, unrecorded: none}
	if !applied.Contains(claimed) {
		ever, err := f.appliedByAny()
		if err != nil {
			return held, err
		}
		held.unrecorded = blindly.Without(ever)
		held.any = applied.Union(claimed.Intersect(ever)).Union(held.unrecorded)
	}
	if f.Extent.Until != nil {
		held.any = held.any.Intersect(f.Extent.Until)
	}
	return held, nil
}

// appliedByAny returns the events that some compared lineage has applied.
func (f *Facts) appliedByAny() (*history.Cut, error) {
	if err := f.LearnCuts(f.Extent.Ends); err != nil {
		return nil, err
	}
	applied := history.NewCut(f.Origins)
	for _, e := range f.Extent.Ends {
		applied = applied.Union(e.Cut)
	}
	return applied, nil
}

// Lagging is Behind, without the replicas that have left the room. It also returns Listing.Lacked.
func (f *Facts) Lagging() (lagging []report.Behind, lacked map[string]uint64, err error) {
	behind, lacks, err := f.behindBy()
	if len(lacks) > 0 {
		lacked = map[string]uint64{}
	}
	for _, lacking := range lacks {
		for top := range lacking.Tops() {
			if id := f.Origins.ID(top); lacking.Has(top) && id.Seq > lacked[id.Origin] {
				lacked[strings.Clone(id.Origin)] = id.Seq // its text may lie in a block
			}
		}
	}
	for _, b := range behind {
		log, err := f.Extent.Log(b.Replica)
		if err != nil {
			return nil, nil, err
		}
		if left, err := roster.LeftBeforeItLagged(log, b.Since); err != nil {
			return nil, nil, err
		} else if !left {
			lagging = append(lagging, b)
		}
	}
	return lagging, lacked, err
}

// earliestOf goes back from a lineage's first record of a set, since an event may have been applied before its parents, or without them.
func earliestOf(first *timeline.Entry, donors []*End, set *history.Cut) (*timeline.Entry, error) {
	for {
		parents := history.NewCut(set.Origins())
		for _, parent := range append(slices.Clip(first.ParentDots), history.Dot{Origin: first.Dot.Origin, Seq: first.Dot.Seq - 1}) {
			parents.AddThrough(parent)
		}
		lacking := set.Intersect(parents)
		if lacking.Size() == 0 {
			return first, nil
		}
		holder := slices.IndexFunc(donors, func(e *End) bool { return e.Cut.Intersect(lacking).Size() > 0 })
		if holder < 0 {
			return first, nil
		}
		earlier, err := firstOf(donors[holder], lacking)
		if earlier == nil {
			return first, err
		}
		taken := history.NewCut(set.Origins()) // so that parents which name each other can't hold it up
		taken.Add(first.Dot)
		first, set = earlier, set.Without(taken)
	}
}

// firstOf returns a lineage's first record of any event in a set, or nil if that isn't on record.
func firstOf(e *End, set *history.Cut) (*timeline.Entry, error) {
	return e.Life.FirstOf(e.Pos, e.Cut, set)
}
