package verdict

import (
	"cmp"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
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
	for _, s := range own.sightings {
		for side, apart := range s.At {
			again := s.incident.By[side]
			inLog := f.drifts.byLog[apart.Replica]
			inLog = inLog[sort.Search(len(inLog), func(i int) bool { return inLog[i].blamed.Pos > s.Since[side] }):]
			if s.incident.Healed() && again.Replica == apart.Replica {
				inLog = inLog[:sort.Search(len(inLog), func(i int) bool { return inLog[i].blamed.Pos > again.Pos })]
			}
			spans := func(drift *finding) bool {
				return f.mayHaveShown(s, side, drift) &&
					(s.incident.Healed() && !f.leadsTo(again, drift.blamed) || !s.incident.Healed() && (f.lasts(drift) || !f.lasts(own)))
			}
			for _, drifts := range [][]*finding{inLog, f.drifts.crossing} {
				if i := slices.IndexFunc(drifts, spans); i >= 0 {
					return cmp.Or(drifts[i].cause, f.trace(drifts[i]), drifts[i])
				}
			}
		}
	}
	return nil
}

// mayHaveShown reports whether a drift may have come just before two own hashes were first seen to differ.
func (f *findings) mayHaveShown(own sighting, side int, drift *finding) bool {
	agreed, apart, at, sound := own.Agreed[side], own.At[side], drift.blamed, drift.sound()
	return (at == apart || f.leadsTo(apart, at) || f.leadsTo(at, apart) && f.leadsTo(agreed, at)) && (sound.Replica == "" || sound == apart || f.leadsTo(sound, apart))
}

// earliestSure is earliest, but it gives a key's drift the rank of some own hashes only if no other split comes before
// that key shows it. Otherwise they may have shown another change, and stand for themselves or for an earlier drift.
func (f *findings) earliestSure(candidates []*finding) (*finding, error) {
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
