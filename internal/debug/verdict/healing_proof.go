package verdict

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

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
	case !healed && (f.masked(found) || f.lostSightOf(found)):
		return HealingUnknown
	case !healed:
		return Unhealed
	case f.mayLiveOn(found):
		if slices.ContainsFunc(found.sightings, f.seenToLiveOn) {
			return Unhealed
		}
		return HealingUnknown
	case found.Kind == judge.Skip && slices.ContainsFunc(found.sightings, f.otherKeysDiffer):
		return Unhealed
	}
	return Healed
}

// otherKeysDiffer reports whether two lineages still differ on a key of a skipped event, as they have since an unknown start.
// The skip doesn't list such a key, since that start or another skip took the blame for it.
func (f *findings) otherKeysDiffer(skip sighting) bool {
	event, err := f.retained(skip.At[1-skip.Side])
	if event == nil {
		return err != nil // nothing unread heals
	}
	return slices.ContainsFunc(event.Changes, func(c history.Change) bool {
		return !slices.Contains(skip.Keys, c.Key) && !bytes.Equal(c.Before, c.After) && slices.ContainsFunc(f.damagers(c.Key), func(i *judge.Incident) bool {
			fromStart := f.beginsWith(i, skip.Shown()) || i.Splits[0].Kind == judge.Earlier
			return fromStart && f.owners(i, 0).inUse && f.owners(i, 1).inUse
		})
	})
}

// beginsWith reports whether an incident goes back to a record that is a snapshot of unknown source.
func (f *findings) beginsWith(incident *judge.Incident, restore history.Place) bool {
	life := f.extent.At(restore)
	return life != nil && life.Source == nil && life.Begins == restore && slices.Contains(incident.Splits[0].At[:], restore)
}

// seenToLiveOn reports whether a lineage whose start is unknown is seen to have kept a damaged key wrong.
func (f *findings) seenToLiveOn(s sighting) bool {
	for _, wrong := range s.unhealedSides() {
		for _, heir := range f.inUse {
			keeps := func(key string) bool { return f.keepsDamage(heir, s.incident, wrong, key) }
			if f.mayInherit(heir, s, wrong) && slices.ContainsFunc(s.incident.Damage, keeps) {
				return true
			}
		}
	}
	return false
}

// keepsDamage is seenToLiveOn for one lineage and key. The key still differs, and either the lineage first gave it just as the
// wrong side left it, or it is that replica's own and has differed from its start. What can't be read proves nothing.
func (f *findings) keepsDamage(heir *end, incident *judge.Incident, wrong int, key string) bool {
	if strings.HasPrefix(key, anyKey) {
		return false
	}
	left := func(at history.Place) (hash uint64, known bool) {
		value, err := f.extent.Left(key, at)
		return value.Hash, err == nil && value.Known
	}
	damaged, known := left(incident.Sides[wrong])
	first, given := left(heir.life.Root().Begins)
	if !given {
		find, err := f.firstFind(heir, key)
		first, given = find.hash, err == nil && find.at.Pos > 0
	}
	inherited := known && given && first == damaged
	start := heir.life.Root().Begins
	sameLog := start.Replica == incident.Sides[wrong].Replica
	last, _ := left(heir.place())
	return slices.ContainsFunc(f.inUse, func(right *end) bool {
		if !f.holds(right, incident, 1-wrong) {
			return false
		} else if sound, known := left(right.place()); inherited && known && last == damaged {
			return sound != damaged
		}
		return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool {
			return f.between(i, heir, right) && (inherited || sameLog && f.beginsWith(i, start))
		})
	})
}

// unhealedSides returns the sides that may be wrong, if the two were never seen to be equal again.
func (s sighting) unhealedSides() []int {
	switch {
	case s.incident.Healed() || s.Aside:
		return nil
	case s.side == judge.Neither:
		return []int{0, 1}
	}
	return []int{s.side}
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

// lostSightOf reports whether a split passes for lasting only because a side of it ended, while some replica went on from a snapshot
// of unknown source. That one may be the other side, and no two in use are seen to differ on the damaged keys.
func (f *findings) lostSightOf(found *finding) bool {
	if found.lasts || slices.ContainsFunc(found.effects, f.lasts) {
		return false
	}
	betweenTwoInUse := func(i *judge.Incident) bool { return f.inSight(i, 0) && f.inSight(i, 1) }
	stillDiffers := func(key string) bool { return slices.ContainsFunc(f.damagers(key), betweenTwoInUse) }
	unplaced := false
	for _, s := range found.sightings {
		if s.unhealedSides() == nil {
			continue
		} else if slices.ContainsFunc(s.incident.Damage, stillDiffers) || f.seenToLiveOn(s) {
			return false
		}
		unplaced = unplaced || slices.ContainsFunc(f.inUse, func(e *end) bool {
			return e.life.Root().Restored() && !f.holds(e, s.incident, 0) && !f.holds(e, s.incident, 1)
		})
	}
	return unplaced
}

// mayLiveOn reports whether a split passes for healed only because its wrong side seems abandoned, though a snapshot may have kept the damage.
func (f *findings) mayLiveOn(found *finding) bool {
	return slices.ContainsFunc(found.effects, f.mayLiveOn) || slices.ContainsFunc(found.sightings, func(s sighting) bool {
		return slices.ContainsFunc(s.unhealedSides(), func(wrong int) bool { return f.mayKeep(found, s, wrong) })
	})
}

// mayKeep is mayLiveOn for one side of one sighting.
func (f *findings) mayKeep(found *finding, s sighting, wrong int) bool {
	if !f.owners(s.incident, wrong).inUse && f.mayMoveUnseen(s.incident.Sides[wrong]) {
		return true
	}
	return slices.ContainsFunc(f.extent.ends, func(e *end) bool {
		if e.inUse {
			return f.mayInherit(e, s, wrong) || f.unstated(e, s.incident.Sides[wrong])
		}
		return f.holds(e, s.incident, wrong) && !f.mended(e, found, s.Split, 0) && f.badlyReplaced(e.life, s.incident.Damage)
	})
}

// mayMoveUnseen reports whether the state at a log's end may have gone on in another log, of which no record is kept.
func (f *findings) mayMoveUnseen(at history.Place) bool {
	life := f.extent.At(at)
	if life == nil || life.Replaced || len(f.States) > 0 {
		return false
	}
	return slices.ContainsFunc(f.extent.Room.Logs, func(l *timeline.Log) bool { return l.End <= l.Expired })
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
	keyless := strings.HasPrefix(damage[0], anyKey)
	damaged := func(s sighting) bool {
		return !s.incident.Healed() && (len(s.Keys) == 0 || keyless || slices.Contains(damage, s.Keys[0]))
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
