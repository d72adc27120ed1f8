package verdict

import (
	"cmp"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// The judge follows a split between the two lineages that showed it, and damage.go hands that on to their copies.
// That says nothing of a lineage whose start is unknown or guessed, which may have come from either side.
// So each answer takes a proof: heal_gone.go has those for true, and heal_lasting.go those for false.
// This file has what both rest on.
//
// A split's damage is the keys that it left different, and any that the difference spread to. In a stretch
// with several faults, it spread to the keys that end otherwise when replayed without it.
//
// A report's healed is:
//
//   - `true`: each lineage in use never had the damage, or has been equal with the other side on those keys
//     at a later match, or ends equal to the others in use. So an overwrite or a resync heals a split, and so
//     does a wrong side that all have taken.
//   - `false`: two lineages still differ by it at their last match. Both sides are in use, or the wrong one
//     is and no other has come to be like it, or a snapshot of unknown source gives just the value that one
//     side left.
//   - `null`: no record proves either. Treat it as lasting.
//
// `null` mostly comes from a lineage in use whose start is unknown or guessed, so that it may be on either
// side: a snapshot that may be a merge, a late log, or a replica with no retained record. It is also the
// answer if a restore is wrong again on the same key, if a cascade may have missed a key that no record
// gives, if replay can't say which fault a key's difference came from, or if only hashes show the split and
// another drift or repeat has moved them.
//
// It is also `null` while a replica that has failed the event more than once has yet to get past it: see heal_stuck.go.
//
// Replicas aren't wrong alike while a running one has yet to apply the culprit. A cluster's sweeper says that
// a side has gone out of use only once every member has a record, and their recorders have vouched.

// healer proves that a split has healed, or that it lasts.
type healer struct {
	*findings
	blame  *blame
	damage *damage
	gate   *gate

	// endsUnjudged says that the pass dropped what waited for a match, as a listing amid a backlog does.
	// That the judge saw no difference between two lineages then proves nothing.
	endsUnjudged bool

	edges     map[[2]*lineage.Life][]*timeline.Entry // the answers of tiesAtTheEdge
	equalEnds map[[2]*end]bool                       // of endEqual
	movers    map[*end]bool                          // of mayHaveMoved
	valued    map[*lineage.Life]bool                 // of mayHaveBegunWithAValue
	stoodFor  map[*end]*end                          // and of standsFor

	drifts    map[history.Place][]*finding // by the record that they blame
	keyDrifts map[string][]history.Place   // by key, the drifts that are no split against a lineage which has them too
	failures  map[attempt]*failures        // see failuresOf
	stuck     map[attempt]bool             // of isStuck

	hasAFirstValue func() bool // some log with no opening restore has such a drift
}

// healing says what the records prove of a split's damage. Reports and listings both take it from here.
func (h *healer) healing(found *finding) report.Healing {
	found = cmp.Or(found.cause, found)
	switch {
	case slices.ContainsFunc(h.inUse, h.mayNotBeLast):
		return report.HealingUnknown
	case found.onHeirs != nil && *found.onHeirs != report.Healed:
		return *found.onHeirs
	case h.damage.seemsHealed(found) && !h.mayLiveOn(found) && !h.awaitsAReplica(found) && !h.leavesOneStuck(found):
		return report.Healed
	case h.seenToLast(found):
		return report.Unhealed
	}
	return report.HealingUnknown
}

// mayNotBeLast reports whether only a clock that no node could check says that a lineage is its log's last:
// an earlier life is neither its ancestor nor behind it.
func (h *healer) mayNotBeLast(e *end) bool {
	if !e.life.Log.Undated || len(h.States) > 0 {
		return false
	}
	cut, failed := h.cutOf(e)
	return slices.ContainsFunc(h.extent.Of(e.life.Begins.Replica), func(life *lineage.Life) bool {
		if life.Base >= e.life.Base || e.life.Through(e.pos, life.Place(life.End)) {
			return false
		}
		last, err := life.Last()
		return cmp.Or(failed, err) != nil || !cut.Filled().Contains(last.Cut) || last.Cut.Contains(cut) // nothing unread is a proof
	})
}

// placed reports whether the records say how a lineage stands to a split: which side it descends from, if either.
func (h *healer) placed(e *end, found *finding) bool {
	start := h.unprovedStart(e.life)
	return start == nil || h.beganBefore(start, found) || h.beganAfter(start, found)
}

// beganBefore reports whether a life began too early for its snapshot to have a split's damage.
func (h *healer) beganBefore(life *lineage.Life, found *finding) bool {
	descends := func(at history.Place) bool { return at.Replica != "" && h.extent.At(at).Through(at.Pos, life.Begins) }
	return slices.ContainsFunc(found.sightings, func(s sighting) bool {
		if life.Source != nil { // the incident may have been handed on by that very link
			return slices.ContainsFunc(s.At[:], descends)
		}
		return slices.ContainsFunc(s.incident.Sides[:], func(side history.Place) bool {
			expired := side.Replica == life.Begins.Replica && h.extent.At(side) == nil
			return expired || descends(side)
		})
	}) || h.beganWithout(life, found.Split)
}

// beganAfter reports whether a life began too late for its snapshot to have a split's damage: with the events that healed it.
func (h *healer) beganAfter(life *lineage.Life, found *finding) bool {
	first, err := life.First()
	covered := func(i *judge.Incident, side int) bool {
		events := h.healingEvents(i, side)
		return events != nil && first.Cut.Filled().Contains(events)
	}
	return err == nil && !life.Attached && !slices.ContainsFunc(found.sightings, func(s sighting) bool {
		return !s.incident.Healed() || !covered(s.incident, 0) || !covered(s.incident, 1) || h.matchMayDeceive(s)
	})
}

// healingEvents returns what one side had applied when an incident healed, or nil if the other side never got them all.
// That match was then constructed at its end, and a snapshot that goes on from there may get the rest in another order.
func (h *healer) healingEvents(i *judge.Incident, side int) *history.Cut {
	other, by := h.extent.At(i.Sides[1-side]), i.By[side]
	if other == nil || by.Pos == 0 || h.extent.expired(by) {
		return nil
	}
	events, failed := h.extent.cutAt(by.Replica, by.Pos)
	last, err := other.Reached()
	if cmp.Or(failed, err) != nil || !last.Cut.Filled().Contains(events) {
		return nil
	}
	return events
}

// ownValue returns what a lineage's records leave in a key. What only a guessed source gives is unknown, and so is what can't be read.
func (h *healer) ownValue(e *end, key string) lineage.Value {
	if strings.HasPrefix(key, anyKey) {
		return lineage.Value{}
	}
	value, err := h.extent.Left(key, e.place())
	start := unknownStart(e.life)
	guessed := start != nil && start.Guessed && !h.extent.At(value.At).Through(value.At.Pos, start.Begins)
	if err != nil || guessed {
		return lineage.Value{}
	}
	return value
}

// beganWithout reports whether a life's first cut lacks a split's event. A drift may be older than the event that showed it.
func (h *healer) beganWithout(life *lineage.Life, split *judge.Split) bool {
	skipAtACut := split.Kind == judge.Skip && split.Descendant.Seq == 0
	if split.ID.Seq == 0 || split.Kind == judge.Drift || split.Kind == judge.Earlier || skipAtACut {
		return false
	}
	first, err := life.First()
	reaches := func(id history.ID) bool { return id.Seq != 0 && first.Cut.Reaches(h.origins.Dot(id)) }
	return err == nil && !life.Attached && !reaches(split.ID) && !reaches(split.Descendant)
}

// mayBeNoMatch reports whether a side of an incident seems to be behind by an event that it may have had before its log began.
func (h *healer) mayBeNoMatch(incident *judge.Incident) bool {
	if !slices.ContainsFunc(h.inUse, func(e *end) bool { return e.life.Root().Attached && !unwritten(e.place()) }) {
		return false
	}
	for side := range 2 {
		e := h.holderInUse(incident, side)
		if e == nil || e.life.Root().Start != timeline.Born {
			continue
		}
		if doubt, err := h.gate.doubtBehind(e); doubt != nil || err != nil {
			return true
		}
	}
	return false
}

// hasUnrecordedReplica reports whether some log has expired whole, or a member has no record. A page asks about neither.
func (h *healer) hasUnrecordedReplica() bool {
	if len(h.States) > 0 {
		return false
	}
	room := h.extent.Room
	expired := func(l *timeline.Log) bool { return l.End > 0 && l.End <= l.Expired }
	unrecorded := func(member string) bool { l, err := room.Log(member); return err != nil || l.End == 0 }
	return slices.ContainsFunc(room.Logs, expired) || slices.ContainsFunc(room.Members, unrecorded)
}

// onlyHashesShow reports whether an incident that hasn't healed has no key to its damage.
func onlyHashesShow(i *judge.Incident) bool { return strings.HasPrefix(i.Damage[0], anyKey) }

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

// awaitsAReplica reports whether a split's damage is in use, and a running replica has yet to show which side it takes.
func (h *healer) awaitsAReplica(found *finding) bool {
	damageInUse := func(s sighting) bool {
		return h.damage.unmended(found, s) && (s.side == judge.Neither || h.inSight(s.incident, s.side))
	}
	if len(h.States) > 0 || !slices.ContainsFunc(found.sightings, damageInUse) {
		return false
	}
	return slices.ContainsFunc(h.extent.logs, func(l *comparedLog) bool {
		open := l.Running || l.Tail == source.Silent && h.extent.roster.ListerOf(l.Replica) != nil
		return open && !h.hasComeAsFar(l, found.Shown())
	})
}

// hasComeAsFar reports whether a log's part of the range has all the events that another had at some place.
func (h *healer) hasComeAsFar(l *comparedLog, at history.Place) bool {
	theirs, failed := h.extent.cutAt(at.Replica, at.Pos)
	ours, err := h.extent.cutAt(l.Replica, l.stop)
	return cmp.Or(failed, err) == nil && ours.Contains(theirs) // nothing unread heals
}
