package gate

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// A restore with no `from`, at the cut where its log stood, may be a peer's snapshot or the replica's own restart.

// noWitnessRestartedWithIt is the premise of a drift: some other side was without it.
// One that goes on to restore the drifted state, at its own cut and with no `from`, may have held that state already.
func (g *Gate) noWitnessRestartedWithIt(found *finding.Finding) (*ruling.Doubt, error) {
	life := g.Extent.At(found.Shown())
	if found.Kind != judge.Drift || found.Load != nil || life == nil {
		return nil, nil
	}
	var restarts []history.Place
	for _, s := range found.Sightings {
		if s.Aside {
			continue
		}
		restart, err := g.seemingRestart(s.Incident.Sides[1-s.Side])
		if restart == nil || !g.LeadsTo(s.Shown(), restart.Begins) {
			return nil, err
		}
		if !life.Root().Restored() { // past an unknown snapshot, a key's first event may find the drift and show nothing
			last := history.Place{Replica: restart.Begins.Replica, Pos: restart.Base - 1}
			if used, err := g.usedKeyPastDrift(last, found); used || err != nil {
				return nil, err
			}
		}
		restarts = append(restarts, restart.Begins)
	}
	if len(restarts) == 0 {
		return nil, nil
	}
	first := slices.MinFunc(restarts, judge.ComparePlaces)
	return ruling.Undecided("the restore at position %d of replica %q may be of its own state, which then had the same change: `from` on that restore settles it",
		first.Pos, first.Replica), nil
}

// usedKeyPastDrift reports whether the lineage of a place applied an event to a drift's key, which the drifted side didn't have before it showed.
// That record gives a value from after the drift. A check proves less, since a like drift may follow it before the key's next event.
func (g *Gate) usedKeyPastDrift(at history.Place, found *finding.Finding) (bool, error) {
	had, err := g.Extent.CutAt(found.Shown().Replica, found.Shown().Pos-1)
	if err != nil {
		return false, err
	}
	for _, key := range found.Keys {
		last, err := g.lastEventOn(key, at)
		if err != nil {
			return false, err
		} else if last != nil && !had.Has(last.Dot) {
			return true, nil
		}
	}
	return false, nil
}

// lastEventOn returns the last retained event that gives a key in the lineage of a place, or nil.
func (g *Gate) lastEventOn(key string, at history.Place) (*timeline.Entry, error) {
	value, err := g.Extent.Left(key, at)
	for err == nil && value.At.Pos > 0 {
		if record, err := g.Retained(value.At); record == nil || record.Kind == history.Event {
			return record, err
		}
		value, err = g.Extent.Recall(key, value.At)
	}
	return nil, err
}

// seemingRestart returns the life that replaces a place's, if its restore has no `from` and just the events that the log had. Otherwise it is nil.
func (g *Gate) seemingRestart(at history.Place) (*lineage.Life, error) {
	life := g.Extent.At(at)
	if life == nil {
		return nil, nil
	}
	for life.Heir() != nil {
		life = life.Heir()
	}
	next := life.Next()
	if next == nil || !next.Needed {
		return nil, nil
	}
	if unnamed, err := next.SourceUnnamed(); !unnamed || err != nil {
		return nil, err
	}
	had, failed := life.Last()
	loaded, err := next.First()
	if failed != nil || err != nil {
		return nil, cmp.Or(failed, err)
	}
	if !had.Cut.Equal(loaded.Cut) {
		return nil, nil
	}
	return next, nil
}
