package verdict

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// driftIndex finds the drifts that some records show.
type driftIndex struct {
	byLog    map[string][]*finding // in order of position
	crossing []*finding            // those whose earlier record lies in another log
}

func indexDrifts(all []*finding) *driftIndex {
	x := &driftIndex{byLog: map[string][]*finding{}}
	for _, found := range all {
		if found.Kind != judge.Drift {
			continue
		}
		if x.byLog[found.blamed.Replica] = append(x.byLog[found.blamed.Replica], found); found.sound().Replica != found.blamed.Replica {
			x.crossing = append(x.crossing, found)
		}
	}
	return x
}

// sound is the last record by which a drift had yet to come, or nothing.
func (found *finding) sound() history.Place {
	if len(found.Keys) == 0 && found.Since[found.Side] > 0 {
		return history.Place{Replica: found.blamed.Replica, Pos: found.Since[found.Side]}
	}
	return found.Left
}

// recordedDrift returns the drift of a recorded key that the own hashes were only the first to show, or nil.
// A running hash misses a drift, so until the key's next use it looks as if the own hashes alone differed.
func (f *findings) recordedDrift(own *finding) *finding {
	if f.drifts == nil {
		f.drifts = indexDrifts(f.all)
	}
	sides := orderedSides(own)
	for _, s := range sides {
		if drift := f.firstSpanning(own, s, f.drifts.inLog(s)); drift != nil {
			return drift
		}
	}
	for _, s := range sides {
		if drift := f.firstSpanning(own, s, f.drifts.crossing); drift != nil {
			return drift
		}
	}
	return nil
}

// ownSide is one side of a sighting of unequal own hashes.
type ownSide struct {
	sighting
	index int
}

// orderedSides lists the sides of a finding's sightings by their records, its own first. The sightings' order depends on the pass's rounds.
func orderedSides(own *finding) (sides []ownSide) {
	for _, s := range own.sightings {
		sides = append(sides, ownSide{s, 0}, ownSide{s, 1})
	}
	rank := func(s ownSide) int { return count(!slices.Contains(own.At[:], s.At[s.index])) }
	slices.SortStableFunc(sides, func(x, y ownSide) int {
		return cmp.Or(rank(x)-rank(y), judge.ComparePlaces(x.At[x.index], y.At[y.index]))
	})
	return sides
}

// inLog returns the drifts that a side's log shows while the own hashes weren't known to be equal.
func (x *driftIndex) inLog(s ownSide) []*finding {
	replica, again := s.At[s.index].Replica, s.incident.By[s.index]
	drifts := x.byLog[replica]
	drifts = drifts[sort.Search(len(drifts), func(i int) bool { return drifts[i].blamed.Pos > s.Since[s.index] }):]
	if s.incident.Healed() && again.Replica == replica {
		drifts = drifts[:sort.Search(len(drifts), func(i int) bool { return drifts[i].blamed.Pos > again.Pos })]
	}
	return drifts
}

// firstSpanning returns the first of some drifts that accounts for a side's own hashes, or its cause, or nil.
func (f *findings) firstSpanning(own *finding, s ownSide, drifts []*finding) *finding {
	i := slices.IndexFunc(drifts, func(drift *finding) bool {
		switch {
		case !f.mayHaveShown(s.sighting, s.index, drift):
			return false
		case s.incident.Healed() && drift.isAside(): // the other side has it too, and may have had it first
			return false
		case s.incident.Healed():
			return !f.leadsTo(s.incident.By[s.index], drift.blamed)
		}
		return f.lasts(drift) || !f.lasts(own)
	})
	if i < 0 {
		return nil
	}
	return cmp.Or(drifts[i].cause, f.trace(drifts[i]), drifts[i])
}

// mayHaveShown reports whether a drift may have come just before two own hashes were first seen to differ.
func (f *findings) mayHaveShown(own sighting, side int, drift *finding) bool {
	agreed, apart, at, sound := own.Agreed[side], own.At[side], drift.blamed, drift.sound()
	return (at == apart || f.leadsTo(apart, at) || f.leadsTo(at, apart) && f.leadsTo(agreed, at)) && (sound.Replica == "" || sound == apart || f.leadsTo(sound, apart))
}

// earliestSure is earliest, but it gives a key's drift the rank of some own hashes only if no other split comes before
// that key shows it. Otherwise they may have shown another change, and stand for themselves or for an earlier drift.
func (f *findings) earliestSure(candidates []*finding) (*finding, error) {
	// Where own hashes first meet depends on unrelated events, so the search doesn't start from a finding that only echoes a drift.
	echoes := func(found *finding) int { return count(found.Kind == judge.OwnDrift && found.cause != nil) }
	candidates = slices.SortedStableFunc(slices.Values(candidates), func(x, y *finding) int { return echoes(x) - echoes(y) })
	own, err := f.earliest(candidates)
	if own == nil || own.Kind != judge.OwnDrift || own.cause == nil {
		return own, err
	}
	others := slices.DeleteFunc(slices.Clone(candidates), func(found *finding) bool {
		return found == own.cause || found.cause == own.cause || found.Kind == judge.OwnDrift && found.cause != nil
	})
	first, err := f.earliest(append([]*finding{own.cause}, others...))
	if err != nil || first == own.cause {
		return own, err
	}
	if first.Kind == judge.Drift && slices.ContainsFunc(own.sightings, func(s sighting) bool { return f.mayHaveShown(s, 0, first) || f.mayHaveShown(s, 1, first) }) {
		return first, nil
	}
	alone := *own
	alone.cause, alone.lasts = nil, own.lasts || !f.healed(own)
	return &alone, nil
}

// noVoterDrifted is the premise of a replica that others outvote by their own hashes. Their later records may show that they
// are the ones that drifted, and the pass finds that only if the outvoted replica has those events too, and hasn't drifted alike by then.
func (f *findings) noVoterDrifted(found *finding) (*refusal, error) {
	if found.Kind != judge.OwnDrift || f.extent.At(found.blamed) == nil {
		return nil, nil
	}
	for _, side := range orderedSides(found) {
		voter := side.At[side.index]
		if voter.Replica == found.blamed.Replica {
			continue
		}
		if sound, err := f.checkedAcross(side.Agreed[side.index], voter); err != nil {
			return nil, err
		} else if sound {
			continue
		}
		shown, err := f.driftAcross(voter)
		if err != nil {
			return nil, err
		} else if shown != nil {
			return undecided("replica %q is outvoted by %q, whose position %d shows a drift that may be why: if the first is behind, ask again once it has caught up",
				found.blamed.Replica, voter.Replica, shown.Pos), nil
		}
	}
	return nil, nil
}

// checkedAcross reports whether a life's checks rule out a drift between two places:
// each has the hash that the records lead to, through the first that isn't before the second place.
func (f *findings) checkedAcross(since, at history.Place) (bool, error) {
	life := f.extent.At(at)
	if life == nil {
		return false, nil
	}
	from := life.Base
	if f.extent.At(since) == life {
		from = max(from, since.Pos)
	}
	start, err := life.Log.ProgressAt(from)
	if err != nil {
		return false, err
	}
	running := start.State
	for e, err := range life.Log.Scan(from+1, life.Stop) {
		switch {
		case err != nil || e.Whole():
			return false, err
		case e.Kind == history.Event:
			running = running.After(e.Record)
		case e.Extra.State != running:
			return false, nil
		case e.Pos >= at.Pos:
			return true, nil
		}
	}
	return false, nil
}

// driftAcross returns the first record after a place that doesn't find a key as it had been left there, or nil.
func (f *findings) driftAcross(at history.Place) (shown *timeline.Entry, _ error) {
	life := f.extent.At(at)
	if life == nil {
		return nil, nil
	}
	state, givenSince := lineage.State{Values: map[string]uint64{}}, map[string]bool{}
	here, err := f.retained(at)
	if err != nil {
		return nil, err
	}
	from, whole := life.FirstRecord(), here != nil && here.Whole() && len(here.Changes) > 0
	if whole { // its record gives the only key
		from = at.Pos
	}
	if life.Source == nil && from == life.FirstRecord() { // then a key that no record has given may be known to be absent
		state = *f.extent.Beginning(at)
	}
	for e, err := range life.Log.Scan(from, life.Stop) {
		if err != nil {
			return nil, err
		}
		state.Take(e, func(key string, _, _ uint64) {
			if e.Pos > at.Pos && !givenSince[key] {
				shown = e
			}
		})
		if shown != nil || e.Pos > at.Pos && e.Kind != history.Event && e.Extra.Listed {
			break
		}
		for _, c := range e.Changes {
			key := strings.Clone(c.Key)
			givenSince[key] = e.Pos > at.Pos
			state.Values[key] = lineage.Hash(key, c.After) // Take passes over a whole state's restore
		}
		if whole && givenSince[history.WholeKey] {
			break
		}
	}
	return shown, nil
}
