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
			agreed, again := s.Agreed[side], s.incident.By[side]
			inLog := f.drifts.byLog[apart.Replica]
			inLog = inLog[sort.Search(len(inLog), func(i int) bool { return inLog[i].blamed.Pos > s.Since[side] }):]
			if s.incident.Healed() && again.Replica == apart.Replica {
				inLog = inLog[:sort.Search(len(inLog), func(i int) bool { return inLog[i].blamed.Pos > again.Pos })]
			}
			spans := func(drift *finding) bool {
				at, sound := drift.blamed, drift.sound()
				return (at == apart || f.leadsTo(apart, at) || f.leadsTo(at, apart) && f.leadsTo(agreed, at)) && (sound.Replica == "" || sound == apart || f.leadsTo(sound, apart)) &&
					(s.incident.Healed() && !f.leadsTo(again, at) || !s.incident.Healed() && (f.lasts(drift) || !f.lasts(own)))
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
