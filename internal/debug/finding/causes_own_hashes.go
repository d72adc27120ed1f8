package finding

import (
	"cmp"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
)

// driftIndex finds the drifts that some records show.
type driftIndex struct {
	byLog    map[string][]*Finding // in order of position
	crossing []*Finding            // those whose earlier record lies in another log
}

func indexDrifts(all []*Finding) *driftIndex {
	x := &driftIndex{byLog: map[string][]*Finding{}}
	for _, found := range all {
		if found.Kind != judge.Drift {
			continue
		}
		x.byLog[found.Blamed.Replica] = append(x.byLog[found.Blamed.Replica], found)
		if found.sound().Replica != found.Blamed.Replica {
			x.crossing = append(x.crossing, found)
		}
	}
	return x
}

// sound is the last record by which a drift had yet to come, or nothing.
func (found *Finding) sound() history.Place {
	if len(found.Keys) == 0 && found.Since[found.Side] > 0 {
		return history.Place{Replica: found.Blamed.Replica, Pos: found.Since[found.Side]}
	}
	return found.Left
}

// recordedDrift returns the drift of a recorded key that the own hashes were only the first to show, or nil.
// A running hash misses a drift, so until the key's next use it looks as if the own hashes alone differed.
func (c *causes) recordedDrift(own *Finding) *Finding {
	if c.drifts == nil {
		c.drifts = indexDrifts(c.All)
	}
	sides := OrderedSides(own)
	for _, s := range sides {
		if drift := c.firstSpanning(own, s, c.drifts.inLog(s)); drift != nil {
			return drift
		}
	}
	for _, s := range sides {
		if drift := c.firstSpanning(own, s, c.drifts.crossing); drift != nil {
			return drift
		}
	}
	return nil
}

// ownSide is one side of a sighting of unequal own hashes.
type ownSide struct {
	Sighting
	Index int
}

// OrderedSides lists the sides of a finding's sightings by their records, its own first. The sightings' order depends on the pass's rounds.
func OrderedSides(own *Finding) (sides []ownSide) {
	for _, s := range own.Sightings {
		sides = append(sides, ownSide{s, 0}, ownSide{s, 1})
	}
	rank := func(s ownSide) int { return facts.Count(!slices.Contains(own.At[:], s.At[s.Index])) }
	slices.SortStableFunc(sides, func(x, y ownSide) int {
		return cmp.Or(rank(x)-rank(y), judge.ComparePlaces(x.At[x.Index], y.At[y.Index]))
	})
	return sides
}

// inLog returns the drifts that a side's log shows while the own hashes weren't known to be equal.
func (x *driftIndex) inLog(s ownSide) []*Finding {
	replica, again := s.At[s.Index].Replica, s.Incident.By[s.Index]
	drifts := x.byLog[replica]
	drifts = drifts[sort.Search(len(drifts), func(i int) bool { return drifts[i].Blamed.Pos > s.Since[s.Index] }):]
	if s.Incident.Healed() && again.Replica == replica {
		drifts = drifts[:sort.Search(len(drifts), func(i int) bool { return drifts[i].Blamed.Pos > again.Pos })]
	}
	return drifts
}

// firstSpanning returns the first of some drifts that accounts for a side's own hashes, or its cause, or nil.
func (c *causes) firstSpanning(own *Finding, s ownSide, drifts []*Finding) *Finding {
	i := slices.IndexFunc(drifts, func(drift *Finding) bool {
		switch {
		case !c.mayHaveShown(s.Sighting, s.Index, drift):
			return false
		case s.Incident.Healed() && drift.isAside(): // the other side has it too, and may have had it first
			return false
		case s.Incident.Healed():
			return !c.LeadsTo(s.Incident.By[s.Index], drift.Blamed)
		}
		return !c.outlasts(own, drift)
	})
	if i < 0 {
		return nil
	}
	return cmp.Or(drifts[i].Cause, c.trace(drifts[i]), drifts[i])
}

// outlasts reports whether own hashes are seen to differ once a drift no longer does.
func (c *causes) outlasts(own, drift *Finding) bool {
	return c.damage.lasts(own) && !c.damage.lasts(drift) && !c.comparedOnlyBefore(own, drift)
}

// comparedOnlyBefore reports whether a drift healed after the last comparison of some own hashes, which speak only of their cut.
func (c *causes) comparedOnlyBefore(own, drift *Finding) bool {
	return !slices.ContainsFunc(own.Sightings, func(s Sighting) bool {
		return !s.Incident.Healed() && !slices.ContainsFunc(drift.Sightings, func(d Sighting) bool { return c.healedAfter(d.Incident, s.Incident) })
	})
}

// healedAfter reports whether one incident healed, on a side of another, past the last record at which that was seen.
func (c *causes) healedAfter(healed, seen *judge.Incident) bool {
	for i, side := range seen.Sides {
		for j, by := range healed.By {
			if healed.Healed() && seen.Seen[i] < healed.Seen[j] && (by == side || c.LeadsTo(by, side)) {
				return true
			}
		}
	}
	return false
}

// explainOwnHashesAtRestores puts own hashes that first differ at a restore down to what its recorded state differs by.
// A running hash takes no notice of a restore, so the judge saw only the own hashes differ.
func (c *causes) explainOwnHashesAtRestores() {
	shown := map[history.Place]*Finding{}
	for _, incident := range c.Incidents {
		for _, s := range incident.Splits {
			found, life := c.BySplit[s], c.Extent.At(s.Shown())
			if s.Kind != judge.Drift || s.Aside || found == nil {
				continue
			}
			first := shown[s.Shown()] == nil || found.Compare(shown[s.Shown()].Split) < 0
			if life != nil && life.Begins == s.Shown() && first {
				shown[s.Shown()] = found
			}
		}
	}
	for _, own := range c.All {
		if own.Kind != judge.OwnDrift {
			continue
		}
		first := facts.Count(judge.ComparePlaces(own.At[0], own.At[1]) > 0) // which side is which depends on the pass's rounds
		cause := cmp.Or(shown[own.At[first]], shown[own.At[1-first]], shown[c.GuessSinceAgreed(own, first)], shown[c.GuessSinceAgreed(own, 1-first)])
		if cause == nil {
			continue
		}
		if !c.outlasts(own, cause) {
			own.Cause = cmp.Or(c.trace(own), cause.Cause, c.trace(cause), cause)
		}
	}
}
