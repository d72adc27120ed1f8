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
	case !healed && f.seenToLast(found):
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
	return Healed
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
		replaced := root.Blind() && slices.Contains(s.incident.Sides[:], history.Place{Replica: root.Begins.Replica, Pos: root.Begins.Pos - 1})
		return (replaced || f.mayHaveBegunLate(root)) && slices.ContainsFunc(s.Keys, func(key string) bool {
			return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool { return f.holds(e, i, 0) || f.holds(e, i, 1) })
		})
	})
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

// seenToLiveOn reports whether a lineage whose start is unknown is seen to have kept a damaged key wrong.
func (f *findings) seenToLiveOn(s sighting) bool {
	for _, wrong := range s.unhealedSides() {
		if slices.ContainsFunc(f.all, func(drift *finding) bool { return f.guessKeepsDamage(drift, s, wrong) }) {
			return true
		}
		for _, heir := range f.inUse {
			keeps := func(key string) bool { return f.keepsDamage(heir, s.incident, wrong, key) }
			if f.mayInherit(heir, s, wrong) && slices.ContainsFunc(s.incident.Damage, keeps) || f.hashKeepsDamage(heir, s.incident) {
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

// guessKeepsDamage is seenToLiveOn for a snapshot whose source is a guess. Its drift gives it the
// wrong side's values, or the right side's where it was taken for a copy of the wrong one.
func (f *findings) guessKeepsDamage(drift *finding, s sighting, wrong int) bool {
	guessed := f.guessBehind(drift)
	if guessed == nil {
		return false
	} else if s.At[wrong].Replica != "" && guessed.Source.Through(guessed.From.Pos, s.At[wrong]) {
		return f.driftsToSide(drift, guessed, s.incident, 1-wrong)
	}
	return f.driftsToSide(drift, guessed, s.incident, wrong)
}

// driftsToSide reports whether a snapshot differs from its guessed source by just what one side of an incident left, and two in use still differ so.
func (f *findings) driftsToSide(drift *finding, guessed *lineage.Life, incident *judge.Incident, side int) bool {
	if at := incident.Sides[side]; f.extent.At(at).Through(at.Pos, guessed.Begins) {
		return false
	}
	return slices.ContainsFunc(drift.sightings, func(s sighting) bool {
		if s.unhealedSides() == nil || !f.inSight(s.incident, 0) || !f.inSight(s.incident, 1) {
			return false
		}
		var change uint64
		for _, key := range incident.Damage {
			if len(s.Keys) > 0 && key != s.Keys[0] || strings.HasPrefix(key, anyKey) {
				continue
			}
			left, failed := f.extent.Left(key, incident.Sides[side])
			source, err := f.extent.Left(key, guessed.From)
			if cmp.Or(failed, err) != nil || !left.Known || !source.Known {
				return false
			}
			change += left.Hash - source.Hash
		}
		return change != 0 && change == s.Change
	})
}

// hashKeepsDamage is seenToLiveOn for a lineage that gives none of the keys. One side has ended, and its hash differs from the other's by just as much.
func (f *findings) hashKeepsDamage(heir *end, incident *judge.Incident) bool {
	if f.placed(heir, incident) || !f.differsStill(heir) {
		return false
	}
	for ended := range 2 {
		other := f.holderInUse(incident, 1-ended)
		if other != nil && !f.inSight(incident, ended) {
			gap := f.hashGap(heir.place(), other)
			return gap != history.StateHash{} && gap == f.hashGap(incident.Sides[ended], other)
		}
	}
	return false
}

// hashGap returns by how much a state's hash exceeds a lineage's at the events that both have, or zero if that isn't known.
func (f *findings) hashGap(at history.Place, other *end) history.StateHash {
	pair := [2]history.Place{at, other.place()}
	if gap, known := f.hashGaps[pair]; known {
		return gap
	} else if f.hashGaps == nil {
		f.hashGaps = map[[2]history.Place]history.StateHash{}
	}
	f.hashGaps[pair] = history.StateHash{}
	if life := f.extent.At(at); life != nil {
		p, err := f.construct([2]*end{{life: life, pos: at.Pos}, other}, allEvents, (*history.Cut).Filled)
		if err == nil && p.sure() {
			f.hashGaps[pair] = p.at[0].Hash.Sub(p.at[1].Hash)
		}
	}
	return f.hashGaps[pair]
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

// seenToLast reports whether some sighting of a split, or of its effects, proves that it hasn't healed.
func (f *findings) seenToLast(found *finding) bool {
	return slices.ContainsFunc(found.effects, f.seenToLast) || slices.ContainsFunc(slices.Concat(found.sightings, found.private), func(s sighting) bool {
		switch {
		case !f.unmended(found, s), f.masked(found, s), f.mayBeNoMatch(s.incident):
			return false
		case !found.lasts && !f.stillHeld(found, s), f.lostSightOf(found, s), f.heldByAGuess(s):
			return f.seenToLiveOn(s)
		}
		return true
	})
}

// mayBeNoMatch reports whether a side of an incident seems to be behind by an event that it may have had before its log began.
func (f *findings) mayBeNoMatch(incident *judge.Incident) bool {
	if !slices.ContainsFunc(f.inUse, func(e *end) bool { return e.life.Root().Attached && !unwritten(e.place()) }) {
		return false
	}
	for side := range 2 {
		e := f.holderInUse(incident, side)
		if e == nil || e.life.Root().Start != timeline.Born {
			continue
		}
		if doubt, err := f.doubtBehind(e); doubt != nil || err != nil {
			return true
		}
	}
	return false
}

// heldByAGuess reports whether each lineage in use on a sighting's wrong side is there only by a snapshot whose source is a guess.
func (f *findings) heldByAGuess(s sighting) bool {
	if s.side == judge.Neither || !f.owners(s.incident, s.side).inUse {
		return false
	}
	return !slices.ContainsFunc(f.inUse, func(e *end) bool { return f.holds(e, s.incident, s.side) && !e.guessedSince(s.At[s.side]) })
}

// guessedSince reports whether a lineage descends from a record by way of a guessed source.
func (e *end) guessedSince(at history.Place) bool {
	for life := e.life; life.Source != nil && life.Source.Through(life.From.Pos, at); life = life.Source {
		if life.Guessed {
			return true
		}
	}
	return false
}

// masked reports whether only hashes show what is left of a drift, and another fault may have moved them. They then differ whether it healed or not.
func (f *findings) masked(found *finding, s sighting) bool {
	if kinds[s.Kind] != Drift || !strings.HasPrefix(s.incident.Damage[0], anyKey) {
		return false
	}
	x, y := f.holderInUse(s.incident, 0), f.holderInUse(s.incident, 1)
	if s.Kind == judge.UnequalStart && x != nil && y != nil && f.hashGap(x.place(), y) == (history.StateHash{}) {
		return true // a change that makes up for it is no split, so it isn't among the others
	}
	guessed := f.guessBehind(found) != nil
	return slices.ContainsFunc(f.all, func(other *finding) bool {
		if guessed && kinds[other.Kind] != Drift && other.Kind != judge.Earlier { // the snapshot may be from its other side
			return true
		}
		follows := func(at history.Place) bool { return at.Pos > 0 && f.leadsTo(at, other.Shown()) }
		return (other.Kind == judge.Drift || other.Kind == judge.Duplicate) && slices.ContainsFunc(found.At[:], follows)
	})
}

// lostSightOf reports whether a side of a sighting ended, and may have gone on in a lineage of unknown start that isn't seen to differ by it.
func (f *findings) lostSightOf(found *finding, s sighting) bool {
	if f.inSight(s.incident, 0) && f.inSight(s.incident, 1) {
		return false
	}
	unplaced := slices.ContainsFunc(f.inUse, func(e *end) bool {
		return e.life.Root().Restored() && !f.placed(e, s.incident)
	})
	if !unplaced && !f.hasUnrecordedReplica() {
		return false
	}
	return !slices.ContainsFunc(s.incident.Damage, func(key string) bool { return f.differsFromAStart(found, key) })
}

// differsFromAStart reports whether two lineages in use have differed on a split's key ever since an unknown start.
// A difference that began later is another split's, and so may one be that only hashes show.
func (f *findings) differsFromAStart(found *finding, key string) bool {
	another := func(other *finding) bool { return other != found && other.Kind != judge.Earlier }
	if strings.HasPrefix(key, anyKey) && slices.ContainsFunc(f.all, another) {
		return false
	}
	return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool {
		causes := func(s *judge.Split) bool {
			return s.Kind != judge.Earlier && (len(s.Keys) == 0 || slices.Contains(s.Keys, key))
		}
		fromStart := !slices.ContainsFunc(i.Splits, causes) || f.beginsWith(i, i.Splits[0].Shown())
		return fromStart && f.inSight(i, 0) && f.inSight(i, 1)
	})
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
			// One that is only guessed to share the damage may be the sound one. Loaders are polled for that.
			guessedAlike := found.load == nil && e.guessedSince(s.At[wrong]) && f.differsStill(e)
			return guessedAlike || f.mayInherit(e, s, wrong) || f.unstated(e, s.incident.Sides[wrong])
		}
		return f.holds(e, s.incident, wrong) && !f.mended(e, found, s.Split, 0) && f.badlyReplaced(e.life, s.incident.Damage)
	})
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
		} else if !f.healed(f.all[i]) {
			return true
		}
	}
	return false
}
