package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// healing.go follows a split's damage through the lineages that are known to hold it. This file asks
// whether the records prove what that found. Where they don't, the report says neither.

// healing says what the records prove of a split's damage.
func (f *findings) healing(found *finding) Healing {
	found = cmp.Or(found.cause, found)
	switch healed := f.healed(found); {
	case !healed && f.masked(found):
		return HealingUnknown
	case !healed:
		return Unhealed
	case f.mayLiveOn(found):
		if f.skippedStill(found) {
			return Unhealed
		}
		return HealingUnknown
	case slices.ContainsFunc(f.inUse, f.unhashed): // a report in which all has healed says that the replicas end equal
		return HealingUnknown
	}
	return Healed
}

// skippedStill reports whether a replica is seen to lack a skipped event after a snapshot too.
func (f *findings) skippedStill(skip *finding) bool {
	return skip.Kind == judge.Skip && slices.ContainsFunc(f.all, func(again *finding) bool {
		return again.Kind == judge.Skip && again.ID == skip.ID && again.blamed.Replica == skip.blamed.Replica && !f.healed(again)
	})
}

// masked reports whether only hashes show a split, and a later fault has moved them. They then differ whether it healed or not.
func (f *findings) masked(found *finding) bool {
	keyed := slices.ContainsFunc(found.sightings, func(s sighting) bool { return len(s.Keys) > 0 })
	if found.Kind != judge.OwnDrift && (found.Kind != judge.Drift || keyed) {
		return false
	}
	return slices.ContainsFunc(f.all, func(later *finding) bool {
		follows := func(at history.Place) bool { return at.Pos > 0 && f.leadsTo(at, later.Shown()) }
		return (later.Kind == judge.Drift || later.Kind == judge.Duplicate) && slices.ContainsFunc(found.At[:], follows)
	})
}

// mayLiveOn reports whether a split passes for healed only because its wrong side seems abandoned, though a snapshot may have kept the damage.
func (f *findings) mayLiveOn(found *finding) bool {
	return slices.ContainsFunc(found.effects, f.mayLiveOn) || slices.ContainsFunc(found.sightings, func(s sighting) bool {
		switch {
		case s.incident.Healed() || s.Aside:
			return false
		case s.side == judge.Neither:
			return f.mayKeep(found, s, 0) || f.mayKeep(found, s, 1)
		}
		return f.mayKeep(found, s, s.side)
	})
}

// mayKeep is mayLiveOn for one side of one sighting.
func (f *findings) mayKeep(found *finding, s sighting, wrong int) bool {
	return slices.ContainsFunc(f.extent.ends, func(e *end) bool {
		if e.inUse {
			return f.mayInherit(e, s, wrong) || f.unstated(e, s.incident.Sides[wrong])
		}
		return f.holds(e, s.incident, wrong) && !f.mended(e, found, s.Split, 0) && f.badlyReplaced(e.life, s.incident.Damage)
	})
}

// mayInherit reports whether a lineage whose start is unknown may hold a split's wrong side.
func (f *findings) mayInherit(e *end, s sighting, wrong int) bool {
	if !e.life.Root().Blind() || f.holds(e, s.incident, 0) || f.holds(e, s.incident, 1) || f.beganBefore(e, s.Split) {
		return false
	}
	if f.differsStill(e) { // the judge then compares none of its hashes
		return true
	}
	cleared := func(right *end) bool { return f.holds(right, s.incident, 1-wrong) && f.hashesCompared(e, right) }
	return !f.owners(s.incident, wrong).inUse && !slices.ContainsFunc(f.inUse, cleared)
}

// beganBefore reports whether a lineage's start lacks a split's event, and so its damage. A drift may be older than the event that showed it.
func (f *findings) beganBefore(e *end, split *judge.Split) bool {
	if split.ID.Seq == 0 || split.Kind == judge.Drift || split.Kind == judge.Earlier || split.Kind == judge.Skip && split.Descendant.Seq == 0 {
		return false
	}
	first, err := e.life.Root().First()
	reaches := func(id history.ID) bool { return id.Seq != 0 && first.Cut.Reaches(f.origins.Dot(id)) }
	return err == nil && !e.life.Root().Attached && !reaches(split.ID) && !reaches(split.Descendant)
}

// hashesCompared reports whether two lineages have a match at which their whole states' hashes are known.
func (f *findings) hashesCompared(x, y *end) bool {
	for _, e := range []*end{x, y} {
		if _, err := f.cutOf(e); err != nil || f.unhashed(e) || e.life.Root().FollowsGap() { // nothing unread heals
			return false
		}
	}
	return x.matches(y)
}

// differsStill reports whether some incident still has a lineage apart from another in use.
func (f *findings) differsStill(e *end) bool {
	if f.differing == nil {
		f.differing = map[*end]bool{}
	}
	if _, known := f.differing[e]; !known {
		f.differing[e] = slices.ContainsFunc(f.incidents, func(i *judge.Incident) bool {
			apart := func(side int) bool { return f.holds(e, i, side) && f.owners(i, 1-side).inUse }
			return !i.Healed() && !i.Splits[0].Aside && (apart(0) || apart(1))
		})
	}
	return f.differing[e]
}

// unhashed reports whether nothing says what a lineage's state hash is: it began in a running room, and has had no check or restore.
func (f *findings) unhashed(e *end) bool {
	root := e.life.Root()
	checked := slices.ContainsFunc(f.gauges, func(check history.Place) bool { return e.life.Through(e.pos, check) })
	return root.Attached && root.Start == timeline.Born && !checked
}

// unstated reports whether a lineage ends in the restore that follows some record, of a whole state whose hash and source are both unknown.
func (f *findings) unstated(e *end, after history.Place) bool {
	life := e.life
	endsThere := e.pos == life.Base && life.Begins == history.Place{Replica: after.Replica, Pos: after.Pos + 1}
	sourced := life.Source != nil && !life.Guessed
	if !endsThere || !life.Restored() || sourced {
		return false
	}
	restore, err := f.extent.Entry(life.Begins)
	return err != nil || restore.Whole() && len(restore.Changes) == 0 && restore.Extra.From.Pos == 0 // nothing unread heals
}

// badlyReplaced reports whether a life ended in a restore that was wrong on a damaged key too, and so on up to one whose drift lasts.
func (f *findings) badlyReplaced(life *lineage.Life, damage []string) bool {
	damaged := func(s sighting) bool {
		return !s.incident.Healed() && (len(s.Keys) == 0 || slices.Contains(damage, s.Keys[0]))
	}
	for life = life.Next(); life != nil; life = life.Next() {
		i := slices.IndexFunc(f.all, func(drift *finding) bool {
			return drift.Kind == judge.Drift && drift.blamed == life.Begins && slices.ContainsFunc(drift.sightings, damaged)
		})
		if i < 0 {
			return false
		} else if !f.healed(f.all[i]) {
			return true
		}
	}
	return false
}
