package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// This file follows a split's damage into the lineages that seem to hold it. That chooses what to name and what to doubt.
// It proves nothing: what a report says of it comes from heal.go.

// damage says where a split's damage is still seen.
type damage struct {
	*findings
	unsourced map[*lineage.Life]map[string]bool // by snapshot of unknown source, the keys that still differ from there on
}

// seemsHealed reports whether a split's damage is no longer seen: every lineage in use on its wrong side has been
// equal with the other side since. Where no side is wrong, it is enough that no two in use still differ by it.
func (d *damage) seemsHealed(found *finding) bool {
	found = cmp.Or(found.cause, found)
	return !d.lasts(found) && !slices.ContainsFunc(found.effects, d.lasts)
}

// lastsBesideEchoes reports whether a split's damage is still seen in more than the own hashes that echo it.
// Which of several like drifts those are put down to depends on where two logs' cuts meet.
func (d *damage) lastsBesideEchoes(found *finding) bool {
	found = cmp.Or(found.cause, found)
	return d.lasts(found) || slices.ContainsFunc(found.effects, func(effect *finding) bool { return effect.Kind != judge.OwnDrift && d.lasts(effect) })
}

func (d *damage) lasts(found *finding) bool {
	return found.lasts || slices.ContainsFunc(slices.Concat(found.sightings, found.private), func(s sighting) bool {
		if !d.unmended(found, s) {
			return false
		}
		// What still differs on a sound loader's keys is the odd loader's.
		goesOn := !found.upheld() && d.mayGoOn(found, s)
		return goesOn || d.stillHeld(found, s)
	})
}

// unmended reports whether the two lineages of a sighting were never seen to be rid of it.
func (d *damage) unmended(found *finding, s sighting) bool {
	return !s.incident.Healed() && !s.Aside && !found.outdated && !d.overwritten(found, s.Split, s.incident)
}

// mayGoOn reports whether a sighting's damage may be part of another difference that lasts. That is a guess.
func (d *damage) mayGoOn(found *finding, s sighting) bool {
	onlyAHashShowsIt := s.Kind == judge.Drift && len(s.Keys) == 0
	if onlyAHashShowsIt && d.driftsOn(found) {
		return true
	}
	return d.carriedOver(s)
}

// stillHeld reports whether lineages in use are known to descend from a sighting's wrong side or, with none, from both sides.
func (d *damage) stillHeld(found *finding, s sighting) bool {
	switch {
	case s.side == judge.Neither:
		return d.inSight(s.incident, 0) && d.inSight(s.incident, 1) || d.carriedOn(s, func(i *judge.Incident, side int) bool { return d.owners(i, side).inUse })
	case d.outOfSight(s.incident.Sides[s.side]), d.keptByTheLoader(s):
		return true
	}
	return d.owners(s.incident, s.side).inUse && slices.ContainsFunc(d.inUse, func(e *end) bool {
		if !d.holds(e, s.incident, s.side) || d.mended(e, found, s.Split, 0) {
			return false
		}
		return d.inSight(s.incident, 1-s.side) || !d.alike(e, found)
	})
}

// driftsOn reports whether a drift that only a hash showed may be part of a later one that lasts.
func (d *damage) driftsOn(keyless *finding) bool {
	return !slices.ContainsFunc(keyless.sightings, func(s sighting) bool { return len(s.Keys) > 0 }) &&
		slices.ContainsFunc(d.all, func(drift *finding) bool { return d.mayBePart(drift, keyless) && d.lasts(drift) })
}

// overwritten reports whether another lineage put keys to a hidden change, and this one's next drifts there have healed.
func (d *damage) overwritten(keyless *finding, hidden *judge.Split, incident *judge.Incident) bool {
	if hidden.Kind != judge.Drift || len(hidden.Keys) > 0 {
		return false
	}
	end, rest, seen := incident.Sides[hidden.Side], hidden.Change, map[string]bool{}
	for _, keyed := range keyless.sightings {
		if len(keyed.Keys) > 0 && !seen[keyed.Keys[0]] && slices.ContainsFunc(d.all, func(drift *finding) bool {
			onKey := func(s sighting) bool { return slices.Equal(s.Keys, keyed.Keys) }
			return d.mayBePart(drift, keyless) && slices.ContainsFunc(drift.sightings, onKey) && d.extent.At(end).Through(end.Pos, drift.blamed) && !d.lasts(drift)
		}) {
			rest, seen[keyed.Keys[0]] = rest-keyed.Change, true
		}
	}
	return rest == 0
}

// carriedOn reports whether two lineages in use hold the two records of an event, and differ on its keys. Another split may have taken the blame there.
// One that has lost its record may hold either.
func (d *damage) carriedOn(s sighting, inUse func(_ *judge.Incident, side int) bool) bool {
	if s.Kind != judge.Disputed && s.Kind != judge.Content {
		return false
	}
	holds := func(incident *judge.Incident, side int, at history.Place) bool {
		return d.extent.At(incident.Sides[side]).Through(incident.Sides[side].Pos, at)
	}
	lost := func(incident *judge.Incident, side int) bool {
		return slices.ContainsFunc(d.inUse, func(e *end) bool {
			return e.lost != nil && e.lost.Has(d.origins.Dot(s.ID)) && d.holds(e, incident, side)
		})
	}
	opposed := func(i *judge.Incident, side int) bool {
		if holds(i, side, s.At[0]) {
			return holds(i, 1-side, s.At[1]) || lost(i, 1-side)
		}
		return holds(i, side, s.At[1]) && lost(i, 1-side)
	}
	return slices.ContainsFunc(s.Keys, func(key string) bool {
		return slices.ContainsFunc(d.damagers(key), func(i *judge.Incident) bool {
			return inUse(i, 0) && inUse(i, 1) && (opposed(i, 0) || opposed(i, 1))
		})
	})
}

// alike reports whether another replica has come as far as a split, and is on no other side of it.
func (d *damage) alike(wrong *end, found *finding) bool {
	if _, known := found.alike[wrong]; !known {
		if found.alike == nil {
			found.alike = map[*end]bool{}
		}
		found.alike[wrong] = d.seekAlike(wrong, found) || d.driftedAlike(wrong, found)
	}
	return found.alike[wrong]
}

func (d *damage) seekAlike(wrong *end, found *finding) bool {
	dot := d.origins.Dot(found.ID)
	lost := func(e *end) bool { return found.ID.Seq != 0 && e.lost != nil && e.lost.Has(dot) }
	reached := func(e *end) bool {
		if inherits := e.life.Through(e.pos, found.blamed); inherits || found.ID.Seq == 0 || e.life.Root().FollowsGap() {
			return inherits
		}
		_, failed := d.cutOf(wrong)
		cut, err := d.cutOf(e)
		if failed != nil || err != nil || !e.matches(wrong) { // the list of those behind meets any error again
			return false
		} else if lost(e) { // then only the keys can say
			return e.inUse && !d.parted(e, wrong) && d.endAlike(e, wrong, found.Keys)
		}
		return cut.Reaches(dot)
	}
	// While another split has two apart, their hashes say nothing of this one's keys.
	unknown := func(e *end) bool {
		unplaced := e != wrong && lost(e) && !e.life.Through(e.pos, found.blamed)
		return unplaced && d.parted(e, wrong) && !d.endAlike(e, wrong, found.Keys)
	}
	return !slices.ContainsFunc(d.inUse, unknown) && slices.ContainsFunc(d.extent.ends, func(e *end) bool {
		moved := e.continued && e.pos == e.life.Log.End
		goesOn := e.inUse || moved
		onTheOtherSide := func(s sighting) bool { return s.side != judge.Neither && !s.Aside && d.holds(e, s.incident, 1-s.side) }
		return e != wrong && goesOn && !slices.ContainsFunc(found.sightings, onTheOtherSide) && reached(e)
	})
}

// endAlike reports whether two lineages' records leave the same in each of some keys.
func (d *damage) endAlike(x, y *end, keys []string) bool {
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		ours, failed := d.extent.Left(key, x.place())
		theirs, err := d.extent.Left(key, y.place())
		return cmp.Or(failed, err) != nil || !knownEqual(ours, theirs) // nothing unread heals
	})
}

// mended reports whether a lineage was seen to be rid of a split, past some number of records.
func (d *damage) mended(e *end, found *finding, part *judge.Split, past uint64) bool {
	const fewSightings = 16
	if len(found.sightings) <= fewSightings {
		return d.seekMending(e, found, part, past)
	}
	question := mendingOf{e, fmt.Sprintf("%q", part.Keys), past}
	return remembered(&found.mended, question, func() bool { return d.seekMending(e, found, part, past) })
}

type mendingOf struct {
	lineage *end
	keys    string
	past    uint64
}

func (d *damage) seekMending(e *end, found *finding, part *judge.Split, past uint64) bool {
	mends := func(s sighting) bool {
		// One record can show drifts or a repeat on many keys, and each heals by itself.
		healsByKey := s.Kind == judge.Drift || s.Kind == judge.Duplicate || s.Kind == judge.Earlier
		ofOtherKeys := healsByKey && !slices.Equal(s.Keys, part.Keys)
		if !s.incident.Healed() || ofOtherKeys {
			return false
		}
		for side := range 2 {
			if s.mayBeWrong(side) && s.incident.Seen[side] >= past && d.holds(e, s.incident, side) {
				return true
			}
		}
		return false
	}
	if found.Kind != judge.Drift && found.Kind != judge.Duplicate || len(part.Keys) == 0 {
		return slices.ContainsFunc(found.sightings, mends) || slices.ContainsFunc(found.private, mends)
	}
	if found.byKey == nil {
		found.byKey = map[string][]sighting{}
		for _, s := range slices.Concat(found.sightings, found.private) {
			if len(s.Keys) > 0 {
				found.byKey[s.Keys[0]] = append(found.byKey[s.Keys[0]], s)
			}
		}
	}
	return slices.ContainsFunc(found.byKey[part.Keys[0]], mends)
}

// keepUnequalEnds makes sure that two lineages in use which end unequal have a split that hasn't healed.
// Each of their splits may have, towards a third that came to be wrong alike.
func (d *damage) keepUnequalEnds() {
	if slices.ContainsFunc(d.all, func(found *finding) bool { return !d.seemsHealed(found) }) {
		return
	}
	for _, incident := range d.incidents {
		found := d.bySplit[incident.Splits[0]]
		// To be equal with a third at a later match shows that a side has moved on. A skip has no place to be later than.
		differs := func(side int) bool {
			life := d.extent.At(incident.Sides[side])
			if life != nil && life.Root().FollowsGap() {
				return false
			}
			movedOn := func(e *end) bool {
				return found.Kind != judge.Skip && d.mended(e, found, incident.Splits[0], incident.Seen[side]+1)
			}
			stays := func(e *end) bool { return d.holds(e, incident, side) && !movedOn(e) }
			return d.owners(incident, side).inUse && slices.ContainsFunc(d.inUse, stays)
		}
		if incident.Healed() || found == nil || found.outdated || incident.Splits[0].Aside {
			continue
		}
		if !d.overwritten(found, incident.Splits[0], incident) && differs(0) && differs(1) {
			for _, split := range incident.Splits {
				if found := d.bySplit[split]; found != nil {
					found.lasts = true
				}
			}
		}
	}
}

// keptByTheLoader reports whether a fault that only a loader's drift shows still has the two apart on one key. Each key heals by itself.
func (d *damage) keptByTheLoader(s sighting) bool {
	shownByALoader := s.Change != 0 && (s.Kind == judge.Misapplied || s.Kind == judge.Duplicate)
	return shownByALoader && d.inSight(s.incident, 0) && d.inSight(s.incident, 1)
}
