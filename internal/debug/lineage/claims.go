package lineage

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// FirstSince returns the lineage's first record of a wanted event after a place in it, through a position of this life, or nil.
// It reads them all, since no search of cuts finds an event that a restore had claimed before it came.
func (life *Life) FirstSince(after history.Place, through history.Pos, wanted func(history.Dot) bool) (*timeline.Entry, error) {
	for e, err := range life.Root().tree.forest.Between(after, life.Place(through)) {
		if err != nil || e.Kind == history.Event && wanted(e.Dot) {
			return e, err
		}
	}
	return nil, nil
}

// Redeliveries returns the life's records past a position whose events its cut already had, or claimed.
func (life *Life) Redeliveries(past history.Pos) ([]*timeline.Entry, error) {
	from, err := life.Log.ProgressAt(max(past, life.Base))
	if err != nil {
		return nil, err
	}
	last, err := life.Last()
	if err != nil {
		return nil, err
	}
	return life.redeliveries(from, last)
}

// redeliveries reads no stretch in which each record adds an event to the cut.
func (life *Life) redeliveries(from, to *history.Progress) (found []*timeline.Entry, _ error) {
	records := to.Pos - from.Pos
	if uint64(records) == to.Cut.Size()-from.Cut.Size() {
		return nil, nil
	}
	if records > 2*history.DefaultInterval {
		middle, err := life.Log.ProgressAt(from.Pos + records/2)
		if err != nil {
			return nil, err
		}
		early, err := life.redeliveries(from, middle)
		if err != nil {
			return nil, err
		}
		late, err := life.redeliveries(middle, to)
		return append(early, late...), err
	}
	had := from.Cut.Clone()
	for e, err := range life.Log.Scan(from.Pos+1, to.Pos) {
		if err != nil {
			return nil, err
		} else if e.Kind == history.Event && !had.Add(e.Dot) {
			found = append(found, e)
		}
	}
	return found, nil
}

// UnawareSource returns a life that held the state of this one's snapshot, whose source is unnamed, and never heard
// of all that its cut claims. That one may have skipped the rest, with no record to show it. It is nil if there is none.
func (life *Life) UnawareSource() (*Life, error) {
	probe, err := life.probeUnnamed()
	if probe == nil {
		return nil, err
	}
	for _, donor := range life.tree.forest.Lives {
		if donor.Size >= life.Size || donor.FollowsGap() || donor.Through(donor.End, life.Begins) {
			continue
		}
		last, err := donor.Last()
		if err != nil {
			return nil, err
		} else if last.Cut.Filled().Contains(probe.cut) {
			continue
		}
		pos, fit, err := probe.bestIn(donor)
		if err != nil {
			return nil, err
		}
		hadEvents := donor.Size > 0 || pos > donor.Base // any log has held the empty state
		if fit.state && hadEvents {
			return donor, nil
		}
	}
	return nil, nil
}

// FirstOf returns the first record of any event in a set, in the life's lineage as far as a position at which it has some cut.
// It is nil if that isn't on record.
func (life *Life) FirstOf(end history.Pos, cut, set *history.Cut) (*timeline.Entry, error) {
	rest := cut.Without(set)
	for part, through := life, end; part != nil; part, through = part.Source, part.From.Pos {
		first, err := part.First()
		if err != nil {
			return nil, err
		}
		if first.Cut.Intersect(set).Size() > 0 {
			continue
		}
		pos, found, err := part.FirstOutside(rest.Union(first.Cut), through-min(through, history.Pos(cut.CountOutside(rest))))
		cameAfterTheCopy := part != life && (!found || pos > through)
		if err == nil && cameAfterTheCopy {
			return life.FirstSince(part.Place(through), end, set.Has)
		} else if !found || err != nil {
			return nil, err
		}
		return part.Log.At(pos)
	}
	return nil, nil
}
