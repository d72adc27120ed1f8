package finding

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// This file follows a split's damage into the lineages that seem to hold it. That chooses what to name and what to doubt.
// It proves nothing: what a report says of it comes from package heal.

// damage says where a split's damage is still seen.
type damage struct {
	*findings
	unsourced map[*lineage.Life]map[string]bool // by snapshot of unknown source, the keys that still differ from there on
}

// SeemsHealed reports whether a split's damage is no longer seen: every lineage in use on its wrong side has been
// equal with the other side since. Where no side is wrong, it is enough that no two in use still differ by it.
func (d *damage) SeemsHealed(found *Finding) bool {
	found = found.Named()
	return !d.lasts(found) && !slices.ContainsFunc(found.Effects, d.lasts)
}

// LastsBesideEchoes reports whether a split's damage is still seen in more than the own hashes that echo it.
// Which of several like drifts those are put down to depends on where two logs' cuts meet.
func (d *damage) LastsBesideEchoes(found *Finding) bool {
	found = found.Named()
	return d.lasts(found) || slices.ContainsFunc(found.Effects, func(effect *Finding) bool { return effect.Kind != judge.OwnDrift && d.lasts(effect) })
}

func (d *damage) lasts(found *Finding) bool {
	return found.Lasts || slices.ContainsFunc(slices.Concat(found.Sightings, found.Private), func(s Sighting) bool {
		if !d.Unmended(found, s) {
			return false
		}
		// What still differs on a sound loader's keys is the odd loader's.
		goesOn := !found.Upheld() && d.mayGoOn(found, s)
		return goesOn || d.StillHeld(found, s)
	})
}

// Unmended reports whether the two lineages of a sighting were never seen to be rid of it.
func (d *damage) Unmended(found *Finding, s Sighting) bool {
	return !s.Incident.Healed() && !s.Aside && !found.outdated && !d.Overwritten(found, s.Split, s.Incident)
}

// mayGoOn reports whether a sighting's damage may be part of another difference that lasts. That is a guess.
func (d *damage) mayGoOn(found *Finding, s Sighting) bool {
	onlyAHashShowsIt := s.Kind == judge.Drift && len(s.Keys) == 0
	if onlyAHashShowsIt && d.driftsOn(found) {
		return true
	}
	return d.carriedOver(s)
}

// StillHeld reports whether lineages in use are known to descend from a sighting's wrong side or, with none, from both sides.
func (d *damage) StillHeld(found *Finding, s Sighting) bool {
	switch {
	case s.Faulty == judge.Neither:
		return d.InSight(s.Incident, 0) && d.InSight(s.Incident, 1) || d.CarriedOn(found, s, func(i *judge.Incident, side int) bool { return d.Owners(i, side).InUse })
	case d.OutOfSight(s.Incident.Sides[s.Faulty]), d.keptByTheLoader(s):
		return true
	}
	return d.Owners(s.Incident, s.Faulty).InUse && slices.ContainsFunc(d.InUse, func(e *facts.End) bool {
		if !d.Holds(e, s.Incident, s.Faulty) || d.Mended(e, found, s.Split, 0) {
			return false
		}
		return d.InSight(s.Incident, 1-s.Faulty) || !d.alike(e, found)
	})
}

// driftsOn reports whether a drift that only a hash showed may be part of a later one that lasts.
func (d *damage) driftsOn(keyless *Finding) bool {
	return !slices.ContainsFunc(keyless.Sightings, func(s Sighting) bool { return len(s.Keys) > 0 }) &&
		slices.ContainsFunc(d.All, func(drift *Finding) bool { return d.MayBePart(drift, keyless) && d.lasts(drift) })
}

// Overwritten reports whether another lineage put keys to a hidden change, and this one's next drifts there have healed.
func (d *damage) Overwritten(keyless *Finding, hidden *judge.Split, incident *judge.Incident) bool {
	if hidden.Kind != judge.Drift || len(hidden.Keys) > 0 {
		return false
	}
	end, rest, seen := incident.Sides[hidden.Side], hidden.Change, map[string]bool{}
	for _, keyed := range keyless.Sightings {
		if len(keyed.Keys) > 0 && !seen[keyed.Keys[0]] && slices.ContainsFunc(d.All, func(drift *Finding) bool {
			onKey := func(s Sighting) bool { return slices.Equal(s.Keys, keyed.Keys) }
			return d.MayBePart(drift, keyless) && slices.ContainsFunc(drift.Sightings, onKey) && d.Descends(end, drift.Blamed) && !d.lasts(drift)
		}) {
			rest, seen[keyed.Keys[0]] = rest-keyed.Change, true
		}
	}
	return rest == 0
}

// CarriedOn reports whether two lineages in use hold the two records of an event, and differ on its keys. Another split may have taken the blame there.
// One that has lost its record may hold either. Two that were seen to be rid of the split differ by something later.
func (d *damage) CarriedOn(found *Finding, s Sighting, inUse func(_ *judge.Incident, side int) bool) bool {
	if s.Kind != judge.Disputed && s.Kind != judge.Content {
		return false
	}
	holds := func(incident *judge.Incident, side int, at history.Place) bool {
		return d.Descends(incident.Sides[side], at)
	}
	lost := func(incident *judge.Incident, side int) bool {
		return slices.ContainsFunc(d.InUse, func(e *facts.End) bool {
			return e.Lost != nil && e.Lost.Has(d.Origins.Dot(s.ID)) && d.Holds(e, incident, side)
		})
	}
	opposed := func(i *judge.Incident, side int) bool {
		if holds(i, side, s.At[0]) {
			return holds(i, 1-side, s.At[1]) || lost(i, 1-side)
		}
		return holds(i, side, s.At[1]) && lost(i, 1-side)
	}
	return slices.ContainsFunc(s.Keys, func(key string) bool {
		return slices.ContainsFunc(d.Damagers(key), func(i *judge.Incident) bool {
			return inUse(i, 0) && inUse(i, 1) && (opposed(i, 0) || opposed(i, 1)) && !d.healedBefore(found, i)
		})
	})
}

// healedBefore reports whether a split had healed between an incident's two lineages.
func (d *damage) healedBefore(found *Finding, later *judge.Incident) bool {
	return slices.ContainsFunc(found.Sightings, func(s Sighting) bool {
		leadsTo := func(side int) bool {
			return d.Descends(later.Sides[side], s.Incident.Sides[0]) && d.Descends(later.Sides[1-side], s.Incident.Sides[1])
		}
		return s.Incident.Healed() && (leadsTo(0) || leadsTo(1))
	})
}

// alike reports whether another replica has come as far as a split, and is on no other side of it.
func (d *damage) alike(wrong *facts.End, found *Finding) bool {
	if _, known := found.alike[wrong]; !known {
		if found.alike == nil {
			found.alike = map[*facts.End]bool{}
		}
		found.alike[wrong] = d.seekAlike(wrong, found) || d.driftedAlike(wrong, found)
	}
	return found.alike[wrong]
}

func (d *damage) seekAlike(wrong *facts.End, found *Finding) bool {
	dot := d.Origins.Dot(found.ID)
	lost := func(e *facts.End) bool { return found.ID.Seq != 0 && e.Lost != nil && e.Lost.Has(dot) }
	reached := func(e *facts.End) bool {
		if inherits := e.Life.Through(e.Pos, found.Blamed); inherits || found.ID.Seq == 0 || e.Life.Root().FollowsGap() {
			return inherits
		}
		_, failed := d.CutOf(wrong)
		cut, err := d.CutOf(e)
		if failed != nil || err != nil || !e.Matches(wrong) { // the list of those behind meets any error again
			return false
		} else if lost(e) { // then only the keys can say
			return e.InUse && !d.Parted(e, wrong) && d.endAlike(e, wrong, found.Keys)
		}
		return cut.Reaches(dot)
	}
	// While another split has two apart, their hashes say nothing of this one's keys.
	unknown := func(e *facts.End) bool {
		unplaced := e != wrong && lost(e) && !e.Life.Through(e.Pos, found.Blamed)
		return unplaced && d.Parted(e, wrong) && !d.endAlike(e, wrong, found.Keys)
	}
	return !slices.ContainsFunc(d.InUse, unknown) && slices.ContainsFunc(d.Extent.Ends, func(e *facts.End) bool {
		isItsFormerName := d.Descends(wrong.Place(), e.Place()) && d.Traced(e.Place(), wrong.Place())
		moved := e.Continued && e.Pos == e.Life.Log.End && !isItsFormerName
		goesOn := e.InUse || moved
		onTheOtherSide := func(s Sighting) bool {
			return s.Faulty != judge.Neither && !s.Aside && d.Holds(e, s.Incident, 1-s.Faulty)
		}
		return e != wrong && goesOn && !slices.ContainsFunc(found.Sightings, onTheOtherSide) && reached(e)
	})
}

// endAlike reports whether two lineages' records leave the same in each of some keys.
func (d *damage) endAlike(x, y *facts.End, keys []string) bool {
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		ours, failed := d.Extent.Left(key, x.Place())
		theirs, err := d.Extent.Left(key, y.Place())
		return cmp.Or(failed, err) != nil || !facts.KnownEqual(ours, theirs) // nothing unread heals
	})
}

// Mended reports whether a lineage was seen to be rid of a split, past some number of records.
func (d *damage) Mended(e *facts.End, found *Finding, part *judge.Split, past uint64) bool {
	const fewSightings = 16
	if len(found.Sightings) <= fewSightings {
		return d.seekMending(e, found, part, past)
	}
	question := mendingOf{e, fmt.Sprintf("%q", part.Keys), past}
	return facts.Remembered(&found.mended, question, func() bool { return d.seekMending(e, found, part, past) })
}

type mendingOf struct {
	lineage *facts.End
	keys    string
	past    uint64
}

func (d *damage) seekMending(e *facts.End, found *Finding, part *judge.Split, past uint64) bool {
	mends := func(s Sighting) bool {
		// One record can show drifts or a repeat on many keys, and each heals by itself.
		healsByKey := s.Kind == judge.Drift || s.Kind == judge.Duplicate || s.Kind == judge.Earlier
		ofOtherKeys := healsByKey && !slices.Equal(s.Keys, part.Keys)
		if !s.Incident.Healed() || ofOtherKeys {
			return false
		}
		for side := range 2 {
			if s.MayBeWrong(side) && s.Incident.Seen[side] >= past && d.Holds(e, s.Incident, side) {
				return true
			}
		}
		return false
	}
	if found.Kind != judge.Drift && found.Kind != judge.Duplicate || len(part.Keys) == 0 {
		return slices.ContainsFunc(found.Sightings, mends) || slices.ContainsFunc(found.Private, mends)
	}
	if found.byKey == nil {
		found.byKey = map[string][]Sighting{}
		for _, s := range slices.Concat(found.Sightings, found.Private) {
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
	if slices.ContainsFunc(d.All, func(found *Finding) bool { return !d.SeemsHealed(found) }) {
		return
	}
	for _, incident := range d.Incidents {
		found := d.BySplit[incident.Splits[0]]
		// To be equal with a third at a later match shows that a side has moved on. A skip has no place to be later than.
		differs := func(side int) bool {
			life := d.Extent.At(incident.Sides[side])
			if life != nil && life.Root().FollowsGap() {
				return false
			}
			movedOn := func(e *facts.End) bool {
				return found.Kind != judge.Skip && d.Mended(e, found, incident.Splits[0], incident.Seen[side]+1)
			}
			stays := func(e *facts.End) bool { return d.Holds(e, incident, side) && !movedOn(e) }
			return d.Owners(incident, side).InUse && slices.ContainsFunc(d.InUse, stays)
		}
		if incident.Healed() || found == nil || found.outdated || incident.Splits[0].Aside {
			continue
		}
		if !d.Overwritten(found, incident.Splits[0], incident) && differs(0) && differs(1) {
			for _, split := range incident.Splits {
				if found := d.BySplit[split]; found != nil {
					found.Lasts = true
				}
			}
		}
	}
}

// keptByTheLoader reports whether a fault that only a loader's drift shows still has the two apart on one key. Each key heals by itself.
func (d *damage) keptByTheLoader(s Sighting) bool {
	shownByALoader := s.Change != 0 && (s.Kind == judge.Misapplied || s.Kind == judge.Duplicate)
	return shownByALoader && d.InSight(s.Incident, 0) && d.InSight(s.Incident, 1)
}
