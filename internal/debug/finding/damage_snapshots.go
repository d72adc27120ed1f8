package finding

import (
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// carriedOver reports whether a split may live on in a snapshot of unknown source: it is
// newer than the split, and its lineage still differs from another on the damaged keys.
func (d *damage) carriedOver(s Sighting) bool {
	if d.unsourced == nil {
		d.findUnsourced()
	}
	for life, damage := range d.unsourced {
		first, err := life.First()
		ofAnEvent := s.ID.Seq != 0 && s.Kind != judge.Drift
		snapshotIsOlder := err == nil && ofAnEvent && !first.Cut.Reaches(d.Origins.Dot(s.ID))
		if snapshotIsOlder || life.Begins == s.Shown() {
			continue
		}
		if damage[AnyKey] || len(s.Keys) == 0 || slices.ContainsFunc(s.Incident.Damage, func(key string) bool { return damage[key] }) {
			return true
		}
	}
	return false
}

// AnyKey stands for those of a difference that only hashes show. A real key is valid UTF-8.
const AnyKey = "\xff"

// findUnsourced notes the snapshots whose source is unknown or a guess, with the keys that still differ from there on.
func (d *damage) findUnsourced() {
	d.unsourced = map[*lineage.Life]map[string]bool{}
	note := func(life *lineage.Life, found *Finding, s Sighting) {
		if life == nil || s.Incident.Healed() || s.Aside {
			return
		}
		if !d.InSight(s.Incident, 0) || !d.InSight(s.Incident, 1) {
			return
		}
		if d.unsourced[life] == nil {
			d.unsourced[life] = map[string]bool{}
		}
		d.unsourced[life][AnyKey] = d.unsourced[life][AnyKey] || len(found.Keys) == 0
		for _, key := range s.Incident.Damage {
			d.unsourced[life][key] = true
		}
	}
	if !d.HasUnsourced() {
		return
	}
	for _, found := range d.All {
		guessed := d.GuessUnder(found)
		for _, s := range found.Sightings {
			note(guessed, found, s)
			for _, at := range s.Incident.Sides {
				if life := d.Extent.At(at); found.Kind == judge.Earlier && life != nil && life.Root().Restored() {
					note(life.Root(), found, s)
				}
			}
		}
	}
}

// driftedAlike reports whether another lineage in use has come as far as a drift that a restore or a check shows, and doesn't differ
// by it from one that has it. So it has made that change itself, as all do that migrate a snapshot.
func (d *damage) driftedAlike(wrong *facts.End, found *Finding) bool {
	if found.Load == nil && (found.Kind != judge.Drift || found.ID.Seq != 0) {
		return false
	}
	shown, err := d.Extent.CutAt(found.Shown().Replica, found.Shown().Pos)
	if err != nil { // nothing unread heals
		return false
	}
	mayShow := found.showsIn()
	return slices.ContainsFunc(d.InUse, func(e *facts.End) bool {
		cut, err := d.CutOf(e)
		startsAreKnown := e.Life.Root() == wrong.Life.Root() || !e.Life.Root().Blind() && !wrong.Life.Root().Blind()
		if e == wrong || err != nil || !startsAreKnown || !cut.Filled().Contains(shown) {
			return false
		}
		return !slices.ContainsFunc(d.Incidents, func(i *judge.Incident) bool { return mayShow(i) && d.Between(i, e, wrong) })
	})
}

// showsIn returns a test of whether an incident still has two lineages apart on what may be a key of this drift.
func (found *Finding) showsIn() func(*judge.Incident) bool {
	keys, hidden := map[string]bool{}, false
	for _, s := range found.Sightings {
		if len(s.Keys) == 0 {
			hidden = true
		} else {
			keys[s.Keys[0]] = true
		}
	}
	return func(i *judge.Incident) bool {
		if i.Healed() || i.Splits[0].Aside {
			return false
		}
		return slices.ContainsFunc(i.Damage, func(key string) bool { return keys[key] }) ||
			slices.ContainsFunc(i.Splits, func(s *judge.Split) bool {
				isDrift := s.Kind == judge.Drift || s.Kind == judge.UnequalStart
				return isDrift && (hidden || len(s.Keys) == 0)
			})
	}
}
