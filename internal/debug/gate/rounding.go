package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// Releases up to v0.5 rounded more decimals than today's. Where records of both hold such a number, equal states
// differ, and that may hide a fault or pass for one. So no split is named from the records as they are stored.
// A query reads such a room again, with every record rounded as before. See journal/printed-doubles.md.

// comparedUnderOneRounding is the premise of any split in a room that has older runs.
func (g *Gate) comparedUnderOneRounding(found *finding.Finding) (*ruling.Doubt, error) {
	mixed, err := g.MixesRoundings(found)
	// The reducer is then not given the digits that the replicas had, so its word alone counts for nothing.
	mixed = mixed || timeline.RoundsAsBefore(g.Ctx) && needsAReplay(found)
	if !mixed && err == nil {
		mixed, err = g.mayRestOnUnroundedHash(found)
	}
	if !mixed || err != nil {
		return nil, err
	}
	return ruling.Earlier("the room was recorded by different releases, and its replicas may first differ only in decimals that one of those rounded"), nil
}

// MixesRoundings reports whether a room has older runs, and a number that those would have rounded
// in a difference that the judge has excused, or near one of some splits.
func (g *Gate) MixesRoundings(splits ...*finding.Finding) (bool, error) {
	hasOlderRuns := slices.ContainsFunc(g.Extent.Room.Logs, func(l *timeline.Log) bool { return len(l.Rounded) > 0 })
	if !hasOlderRuns || timeline.RoundsAsBefore(g.Ctx) {
		return false, nil
	}
	var suspects []*judge.Split
	for _, found := range splits {
		suspects = append(suspects, found.Split)
	}
	for _, incident := range g.Incidents {
		if i := slices.IndexFunc(incident.Splits, func(s *judge.Split) bool { return s.Kind == judge.Rounding || s.Rounded }); i >= 0 {
			suspects = append(suspects, incident.Splits[i])
		}
	}
	for _, s := range suspects {
		for _, at := range facts.PlacesOf(s) {
			log, err := g.Extent.Log(at.Replica)
			if err != nil || at.Pos > log.End || len(log.Lacks(max(at.Pos, 1), max(at.Pos, 1))) > 0 {
				continue
			}
			near, err := facts.Around(log, max(at.Pos, 1), facts.TrialReach)
			if err != nil || slices.ContainsFunc(near, (*timeline.Entry).KeepsMoreDigits) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// needsAReplay reports whether no two records show a split by themselves.
func needsAReplay(found *finding.Finding) bool {
	contradicted := found.HasSameInputs()
	return found.Kind == judge.Order || (found.Kind == judge.Misapplied || found.Kind == judge.Disputed) && !contradicted
}

// mayRestOnUnroundedHash reports whether a split may come only of a hash that lists no values, and so can't be rounded.
func (g *Gate) mayRestOnUnroundedHash(found *finding.Finding) (bool, error) {
	asBefore, hasAHash, rules := timeline.RoundsAsBefore(g.Ctx), false, map[canon.Rounding]bool{}
	if !asBefore && found.Kind != judge.UnequalStart { // the judge has excused any other
		return false, nil
	}
	for _, at := range facts.PlacesOf(found.Split) {
		if e, err := g.Retained(at); err != nil {
			return false, err
		} else if e != nil {
			hasAHash, rules[e.Rounding] = hasAHash || e.Whole() || e.Kind != history.Event && !e.Extra.Listed, true
		}
	}
	if asBefore {
		return hasAHash || found.Kind == judge.Drift && len(found.Keys) == 0, nil
	}
	return hasAHash && len(rules) > 1, nil
}

// LiesInExactRecords reports whether records of today's rule show a split by themselves.
func (g *Gate) LiesInExactRecords(found *finding.Finding) bool {
	isOlder := func(at history.Place) bool {
		e, _ := g.Retained(at)
		return e != nil && e.Rounding != canon.Printed
	}
	return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
		byRecords := s.SameInputs || s.Kind == judge.Content || s.Kind == judge.Drift && s.Left.Pos > 0
		return byRecords && !slices.ContainsFunc(facts.PlacesOf(s.Split), isOlder)
	})
}

// replayHadAllDigits is the premise of a misapplied event that only the reducer shows. A decimal that looks like a printed
// double is stored as that double under any rule, so a reducer of exact decimals may be off in the last digit.
func (g *Gate) replayHadAllDigits(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Misapplied || !needsAReplay(found) {
		return nil, nil
	}
	e, err := g.Retained(found.Shown())
	if e == nil {
		return nil, err
	}
	if barely, err := g.Replayer.MissesOnlyLastDigits(e); !barely || err != nil {
		return nil, err
	}
	return ruling.Undecided("the reducer's outcome of event %s differs from its record only in a number's last digits, which may have been printed otherwise, or rounded in its inputs", e.ID), nil
}
