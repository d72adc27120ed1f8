package verdict

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// donors is how many of the replicas that have what another lacks are asked what that is.
const donors = 4

// inFlight is how long an event may take to reach a replica, with room for clocks that differ.
const inFlight = time.Minute

// behind lists the replicas in use that lack events which another has.
func (f *findings) behind() ([]Behind, error) {
	placed := slices.DeleteFunc(slices.Clone(f.inUse), func(e *end) bool { return e.life.Root().FollowsGap() })
	if err := each(placed, func(e *end) error { _, err := f.cutOf(e); return err }); err != nil {
		return nil, err
	}
	all := history.NewCut(f.origins)
	for _, e := range placed {
		brought, err := f.brought(e)
		if err != nil {
			return nil, err
		}
		all = all.Union(e.cut).Union(brought)
	}
	if f.extent.until != nil {
		all = all.Intersect(f.extent.until)
	}
	found := make([]Behind, len(placed))
	err := each(placed, func(e *end) error {
		heard, b := e.cut.Filled(), &found[slices.Index(placed, e)]
		if len(f.States) > 0 && e.cut.HasHoles() { // a page may have just the parent that is on its way
			late, err := scope.Applies(e.life, e.cut.Filled().Without(e.cut))
			if err != nil {
				return err
			}
			heard = heard.Without(late)
		}
		if b.Replica, b.Events = e.life.Begins.Replica, all.CountOutside(heard); b.Events == 0 {
			return nil
		}
		lacking, asked := all.Without(heard), 0
		for _, other := range placed {
			if asked == donors || other.cut.Intersect(lacking).Size() == 0 {
				continue
			}
			asked++
			first, err := earliestOf(other, placed, lacking)
			switch {
			case err != nil:
				return err
			case first == nil:
			case b.First.Seq == 0 || first.ID.Compare(b.First) < 0 || first.ID == b.First && timeOf(first).Before(b.Since):
				b.First, b.Since = f.origins.ID(first.Dot), timeOf(first)
			}
		}
		for first := range lacking.Firsts() { // the others had them all before their records begin
			if id := f.origins.ID(first); b.Since.IsZero() && (b.First.Seq == 0 || id.Compare(b.First) < 0) {
				b.First = id
			}
		}
		return nil
	})
	return slices.DeleteFunc(found, func(b Behind) bool { return b.Events == 0 }), err
}

// brought returns the events that a restore with no `from` claims, and that its supposed source had skipped but another lineage has.
func (f *findings) brought(e *end) (*history.Cut, error) {
	brought := history.NewCut(f.origins)
	first, err := e.life.First()
	if err != nil || e.life.Sure || e.cut.Contains(first.Cut) {
		return brought, err
	}
	for _, other := range f.extent.ends {
		cut, err := f.cutOf(other)
		if err != nil {
			return nil, err
		}
		brought = brought.Union(cut.Intersect(first.Cut))
	}
	return brought, nil
}

// lagging is behind, without the replicas that have left the room: each was sealed, or checked
// its state and closed its log before it had lacked an event for long.
func (f *findings) lagging() (lagging []Behind, err error) {
	behind, err := f.behind()
	for _, b := range behind {
		log, err := f.extent.Log(b.Replica)
		if err != nil {
			return nil, err
		}
		if log.Tail == source.Sealed {
			continue
		} else if log.Tail == source.Closed && log.End > log.Expired {
			if last, err := log.At(log.End); err != nil {
				return nil, err
			} else if last.Kind == history.Check && timeOf(last).Before(b.Since.Add(inFlight)) {
				continue
			}
		}
		lagging = append(lagging, b)
	}
	return lagging, err
}

// earliestOf is firstOf, but an event may have been applied before its parents, or without them.
func earliestOf(donor *end, donors []*end, set *history.Cut) (*timeline.Entry, error) {
	first, err := firstOf(donor, set)
	for first != nil && err == nil {
		parents := history.NewCut(set.Origins())
		for _, parent := range append(slices.Clip(first.ParentDots), history.Dot{Origin: first.Dot.Origin, Seq: first.Dot.Seq - 1}) {
			parents.AddThrough(parent)
		}
		lacking := set.Intersect(parents)
		holder := slices.IndexFunc(donors, func(e *end) bool { return e.cut.Intersect(lacking).Size() > 0 })
		if holder < 0 {
			break
		}
		earlier, err := firstOf(donors[holder], lacking)
		if earlier == nil {
			return first, err
		}
		taken := history.NewCut(set.Origins()) // so that parents which name each other can't hold it up
		taken.Add(first.Dot)
		first, set = earlier, set.Without(taken)
	}
	return first, err
}

// firstOf returns a lineage's first record of any event in a set, or nil if that isn't on record.
func firstOf(e *end, set *history.Cut) (*timeline.Entry, error) {
	rest := e.cut.Without(set)
	for life, through := e.life, e.pos; life != nil; life, through = life.Source, life.From.Pos {
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		if first.Cut.Intersect(set).Size() > 0 {
			continue
		}
		pos, found, err := life.FirstOutside(rest.Union(first.Cut), through-min(through, history.Pos(e.cut.CountOutside(rest))))
		if !found || err != nil {
			return nil, err
		}
		return life.Log.At(pos)
	}
	return nil, nil
}
