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
	case !healed && f.seenToLast(found) && !f.sourceMayShare(found):
		return Unhealed
	case !healed:
		return HealingUnknown
	case f.mayLiveOn(found):
		if slices.ContainsFunc(found.sightings, f.seenToLiveOn) {
			return Unhealed
		}
		return HealingUnknown
	case found.Kind == judge.Skip && slices.ContainsFunc(found.sightings, f.otherKeysDiffer):
		return Unhealed
	case slices.ContainsFunc(found.sightings, f.mendedInPart):
		return HealingUnknown
	}
	return f.healingOfItsKeys(found)
}

// mendedInPart reports whether the match that healed a sighting leaves out some of its damage, which a lineage of unknown start may have.
// A skip lists only the keys that such a lineage is known to lack. And a match at an abandoned end says nothing of the snapshot that replaced it.
func (f *findings) mendedInPart(s sighting) bool {
	if !s.incident.Healed() || s.Aside {
		return false
	}
	return slices.ContainsFunc(f.inUse, func(e *end) bool {
		root := e.life.Root()
		if !f.differsStill(e) {
			return false
		} else if root.Blind() && s.Kind == judge.Skip && f.holds(e, s.incident, s.Side) && f.changedUnseenKey(s, e) {
			return true
		}
		endsAtRoot := func(side history.Place) bool {
			life := f.extent.At(side) // where in that life depends on the pass's rounds
			return life != nil && life.Place(life.End+1) == root.Begins
		}
		replaced := root.Blind() && slices.ContainsFunc(s.incident.Sides[:], endsAtRoot) && !f.recordedEqual(s)
		damagedAgain := slices.ContainsFunc(s.Keys, func(key string) bool {
			return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool { return f.holds(e, i, 0) || f.holds(e, i, 1) })
		})
		return damagedAgain && (replaced || f.mayHaveBegunLate(root)) // the last reads records
	})
}

// recordedEqual reports whether the two records that healed a sighting each give all its keys, and leave alike all that both give.
// If they leave another key unequal, they are at no match.
func (f *findings) recordedEqual(s sighting) bool {
	x, _ := f.retained(s.incident.By[0]) // nothing unread heals
	y, _ := f.retained(s.incident.By[1])
	if x == nil || y == nil {
		return false
	}
	missing := func(key string) bool { return x.Change(key) == nil || y.Change(key) == nil }
	unequal := func(c history.Change) bool {
		return y.Change(c.Key) != nil && !bytes.Equal(c.After, y.Change(c.Key).After)
	}
	return !slices.ContainsFunc(s.Keys, missing) && !slices.ContainsFunc(x.Changes, unequal)
}

// mayHaveBegunLate reports whether a log with no opening restore shows a sign of events before it, which no match takes into account.
func (f *findings) mayHaveBegunLate(root *lineage.Life) bool {
	foundAValue := func(drift *finding) bool {
		return drift.Kind == judge.Drift && drift.Left.Replica == "" && f.extent.At(drift.Shown()) == root
	}
	return root.Start == timeline.Born && (root.Attached || slices.ContainsFunc(f.all, func(found *finding) bool {
		if !foundAValue(found) {
			return false
		}
		doubt, err := f.doubt(found)
		return doubt != nil || err != nil
	}))
}

// changedUnseenKey reports whether a skipped event changed a key that no record of the lineage which skipped it gives.
func (f *findings) changedUnseenKey(skip sighting, e *end) bool {
	event, err := f.retained(skip.At[1-skip.Side])
	if event == nil {
		return err != nil // nothing unread heals
	}
	return slices.ContainsFunc(event.Changes, func(c history.Change) bool {
		if slices.Contains(skip.Keys, c.Key) || bytes.Equal(c.Before, c.After) {
			return false
		}
		value, err := f.extent.Left(c.Key, e.place())
		return err != nil || !value.Known
	})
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

// mayLiveOn reports whether a split passes for healed only because its wrong side seems abandoned, though a snapshot may have kept the damage.
func (f *findings) mayLiveOn(found *finding) bool {
	return slices.ContainsFunc(found.effects, f.mayLiveOn) || slices.ContainsFunc(found.sightings, func(s sighting) bool {
		return slices.ContainsFunc(s.unhealedSides(), func(wrong int) bool { return f.mayKeep(found, s, wrong) })
	})
}

// mayKeep is mayLiveOn for one side of one sighting.
func (f *findings) mayKeep(found *finding, s sighting, wrong int) bool {
	return slices.ContainsFunc(f.extent.ends, func(e *end) bool {
		if e.inUse {
			return f.mayOnlySeemAlike(found, s, e, wrong) || f.mayInherit(e, s, wrong) || f.unstated(e, s.incident.Sides[wrong])
		}
		if !f.holds(e, s.incident, wrong) || f.mended(e, found, s.Split, 0) {
			return false
		} else if !e.continued && f.mayMoveUnseen(e.place()) {
			return true
		}
		// It may still be in use if it is only guessed to have moved.
		guessed := func(next *lineage.Life) bool { return next.Guessed && next.From == e.life.Place(e.life.Log.End) }
		return found.load == nil && slices.ContainsFunc(e.life.Copies, guessed) || f.badlyReplaced(e.life, s.incident.Damage)
	})
}

// mayOnlySeemAlike reports whether a lineage casts doubt on a split's passing for healed because all in use are wrong alike.
// It is only guessed to share the damage, or it has that and wasn't compared with one of unknown start.
func (f *findings) mayOnlySeemAlike(found *finding, s sighting, e *end, wrong int) bool {
	if e.guessedSince(s.At[wrong]) && f.differsStill(e) {
		oddLoader := func(other *finding) bool { return other.load != nil && f.lasts(other) }
		return found.load == nil || !slices.ContainsFunc(f.all, oddLoader)
	}
	unmended := f.holds(e, s.incident, wrong) && !f.mended(e, found, s.Split, 0)
	return unmended && s.side == wrong && f.lostSightOf(found, s) && !f.comparedWithAll(e)
}

// mayMoveUnseen reports whether the state at a log's end may have gone on in another log, of which no record is kept.
func (f *findings) mayMoveUnseen(at history.Place) bool {
	life := f.extent.At(at)
	return life != nil && !life.Replaced && f.hasUnrecordedReplica()
}

// hasUnrecordedReplica reports whether some log has expired whole, or a member has no record. A page asks about neither.
func (f *findings) hasUnrecordedReplica() bool {
	if len(f.States) > 0 {
		return false
	}
	room := f.extent.Room
	expired := func(l *timeline.Log) bool { return l.End > 0 && l.End <= l.Expired }
	unrecorded := func(member string) bool { l, err := room.Log(member); return err != nil || l.End == 0 }
	return slices.ContainsFunc(room.Logs, expired) || slices.ContainsFunc(room.Members, unrecorded)
}

// mayInherit reports whether a lineage whose start is unknown may hold a split's wrong side.
func (f *findings) mayInherit(e *end, s sighting, wrong int) bool {
	if unwritten(e.place()) || f.placed(e, s.incident) || f.beganBefore(e, s.Split) {
		return false
	}
	if f.differsStill(e) { // the judge then compares none of its hashes
		return true
	}
	clears := func(other *end) bool {
		return f.placed(other, s.incident) && !unwritten(other.place()) && f.hashesCompared(e, other)
	}
	return !f.owners(s.incident, wrong).inUse && !slices.ContainsFunc(f.inUse, clears) && !f.comparedWithAll(e)
}

// placed reports whether it is known how a lineage stands to an incident: its start is known, or is that of either side.
func (f *findings) placed(e *end, incident *judge.Incident) bool {
	root := e.life.Root()
	sharesRoot := func(side history.Place) bool {
		life := f.extent.At(side)
		return life != nil && life.Root() == root
	}
	return !root.Blind() || slices.ContainsFunc(incident.Sides[:], sharesRoot) || f.holds(e, incident, 0) || f.holds(e, incident, 1)
}

// comparedWithAll reports whether there are other lineages in use, and one's hash was compared with each of theirs.
func (f *findings) comparedWithAll(e *end) bool {
	others := slices.DeleteFunc(slices.Clone(f.inUse), func(other *end) bool { return other == e || unwritten(other.place()) })
	return len(others) > 0 && !slices.ContainsFunc(others, func(other *end) bool { return !f.hashesCompared(e, other) })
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
		} else if !f.healed(f.all[i]) || f.all[i].upheld() { // what is left of that one was put down to an odd loader
			return true
		}
	}
	return false
}
