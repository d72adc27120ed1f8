package verdict

import (
	"slices"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// carriedOver reports whether a split may live on in a snapshot of unknown source: it is
// newer than the split, and its lineage still differs from another on the damaged keys.
func (d *damage) carriedOver(s sighting) bool {
	if d.unsourced == nil {
		d.findUnsourced()
	}
	for life, damage := range d.unsourced {
		first, err := life.First()
		ofAnEvent := s.ID.Seq != 0 && s.Kind != judge.Drift
		snapshotIsOlder := err == nil && ofAnEvent && !first.Cut.Reaches(d.origins.Dot(s.ID))
		if snapshotIsOlder || life.Begins == s.Shown() {
			continue
		}
		if damage[anyKey] || len(s.Keys) == 0 || slices.ContainsFunc(s.incident.Damage, func(key string) bool { return damage[key] }) {
			return true
		}
	}
	return false
}

// anyKey stands for those of a difference that only hashes show. A real key is valid UTF-8.
const anyKey = "\xff"

// findUnsourced notes the snapshots whose source is unknown or a guess, with the keys that still differ from there on.
func (d *damage) findUnsourced() {
	d.unsourced = map[*lineage.Life]map[string]bool{}
	note := func(life *lineage.Life, found *finding, s sighting) {
		if life == nil || s.incident.Healed() || s.Aside {
			return
		}
		if !d.inSight(s.incident, 0) || !d.inSight(s.incident, 1) {
			return
		}
		if d.unsourced[life] == nil {
			d.unsourced[life] = map[string]bool{}
		}
		d.unsourced[life][anyKey] = d.unsourced[life][anyKey] || len(found.Keys) == 0
		for _, key := range s.incident.Damage {
			d.unsourced[life][key] = true
		}
	}
	if !d.hasUnsourced() {
		return
	}
	for _, found := range d.all {
		guessed := d.guessUnder(found)
		for _, s := range found.sightings {
			note(guessed, found, s)
			for _, at := range s.incident.Sides {
				if life := d.extent.At(at); found.Kind == judge.Earlier && life != nil && life.Root().Restored() {
					note(life.Root(), found, s)
				}
			}
		}
	}
}

// driftedAlike reports whether another lineage in use has come as far as a drift that a restore or a check shows, and doesn't differ
// by it from one that has it. So it has made that change itself, as all do that migrate a snapshot.
func (d *damage) driftedAlike(wrong *end, found *finding) bool {
	if found.load == nil && (found.Kind != judge.Drift || found.ID.Seq != 0) {
		return false
	}
	shown, err := d.extent.cutAt(found.Shown().Replica, found.Shown().Pos)
	if err != nil { // nothing unread heals
		return false
	}
	mayShow := found.showsIn()
	return slices.ContainsFunc(d.inUse, func(e *end) bool {
		cut, err := d.cutOf(e)
		startsAreKnown := e.life.Root() == wrong.life.Root() || !e.life.Root().Blind() && !wrong.life.Root().Blind()
		if e == wrong || err != nil || !startsAreKnown || !cut.Filled().Contains(shown) {
			return false
		}
		return !slices.ContainsFunc(d.incidents, func(i *judge.Incident) bool { return mayShow(i) && d.between(i, e, wrong) })
	})
}

// showsIn returns a test of whether an incident still has two lineages apart on what may be a key of this drift.
func (found *finding) showsIn() func(*judge.Incident) bool {
	keys, hidden := map[string]bool{}, false
	for _, s := range found.sightings {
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
