package gate

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's premises about a split beside a start whose values no record gives.

// recordedStatesWereEqual is the premise of a drift in unrecorded state, past a blind start. The judge can't
// see that an event left out a key of unknown value, and then only the running hashes show the difference.
func (g *Gate) recordedStatesWereEqual(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.OwnDrift || !g.Extent.StartsBlind() {
		return nil, nil
	}
	if differ, err := g.recordedStatesDiffer(found.At); !differ || err != nil {
		return nil, err
	}
	r := ruling.Earlier("the recorded states of replicas %q and %q differ too, on a key whose earlier value is unknown: a check that lists the state settles it",
		min(found.At[0].Replica, found.At[1].Replica), max(found.At[0].Replica, found.At[1].Replica))
	return g.BlameRetention(r), nil
}

// recordedStatesDiffer reports whether two records have unequal hashes that no drift accounts for. Those of a late log count only where it states them.
func (g *Gate) recordedStatesDiffer(places [2]history.Place) (bool, error) {
	var running [2]history.StateHash
	late := false
	for side, at := range places {
		life := g.Extent.At(at)
		leftATrace := func(other *finding.Finding) bool { return other.Kind == judge.Drift && g.LeadsTo(other.Shown(), at) }
		if life == nil || slices.ContainsFunc(g.All, leftATrace) {
			return false, nil
		}
		progress, err := life.Log.ProgressAt(at.Pos)
		if err != nil {
			return false, err
		}
		running[side], late = progress.State, late || life.Root().Attached
	}
	if late {
		return g.StatedHashesDiffer(places)
	}
	return running[0] != running[1], nil
}

// partedSomeReplica is the premise of a drift that it didn't only make its side like others, which began blind with that change.
func (g *Gate) partedSomeReplica(found *finding.Finding) (*ruling.Doubt, error) {
	counts := func(s finding.Sighting) bool { return !s.Aside }
	if found.Kind != judge.Drift || !slices.ContainsFunc(found.Sightings, counts) {
		return nil, nil
	}
	for _, s := range found.Sightings {
		endedByIt := func(i *judge.Incident) bool {
			older := i != s.Incident && i.Splits[0].Kind == judge.Earlier && facts.Overlap(i.Splits[0].Keys, s.Keys)
			return older && i.Healed() && i.Sides == s.Incident.Sides && i.By[s.Side] == s.Shown()
		}
		if counts(s) && (!s.Incident.Healed() || !slices.ContainsFunc(g.Incidents, endedByIt)) {
			return nil, nil
		}
	}
	r := ruling.Earlier("the change at position %d of replica %q only made it like the others, which may have made it too before their records begin",
		found.Shown().Pos, found.Shown().Replica)
	return g.BlameRetention(r), nil
}

// rolledBackToItsStart is the premise of a whole state's drift at a restore of the empty cut: the source's first hash was of that cut.
func (g *Gate) rolledBackToItsStart(found *finding.Finding) (*ruling.Doubt, error) {
	life := g.RestoreThatShows(found)
	if life == nil || life.Source.Start != timeline.Born || life.From.Pos > 0 {
		return nil, nil
	}
	if whole, err := life.Source.Whole(); !whole || err != nil {
		return nil, err
	}
	return ruling.Earlier("replica %q may not have been empty when its log began: an opening restore settles it", life.From.Replica), nil
}

// driftedAlone is the premise of a drift with no key, past a snapshot of unknown source: some other side didn't make the same change.
// If both next find one value in that key, the judge sees no drift there, and so holds the hash's against one side only.
func (g *Gate) driftedAlone(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Drift || len(found.Keys) > 0 || g.Extent.HasExpired(found.Shown()) {
		return nil, nil
	}
	var alike []history.Place
	for _, s := range found.Sightings {
		if s.Aside {
			continue
		} else if !g.followsItsOwnUnknownSnapshot(s) {
			return nil, nil
		}
		at, err := g.unreportedDrift(s.Incident.Sides[1-s.Side], found.Shown())
		if at.Pos == 0 || err != nil {
			return nil, err
		}
		alike = append(alike, at)
	}
	if len(alike) == 0 {
		return nil, nil
	}
	other := slices.MinFunc(alike, judge.ComparePlaces)
	return ruling.Earlier("replica %q had drifted too by position %d, on a key whose earlier value on %q is unknown: a restore that lists the state settles it",
		other.Replica, other.Pos, found.Shown().Replica), nil
}

// followsItsOwnUnknownSnapshot reports whether a drift shows past a snapshot with no source, and the other side doesn't descend from that.
func (g *Gate) followsItsOwnUnknownSnapshot(s finding.Sighting) bool {
	start := facts.UnknownStart(g.Extent.At(s.Shown()))
	if start == nil || !start.Restored() || start.Source != nil {
		return false
	}
	return !g.LeadsTo(start.Begins, s.Incident.Sides[1-s.Side])
}

// unreportedDrift returns the first record of a side's lineage that shows a drift which is no finding, on a key that a hash may hide. It is zero if none does.
func (g *Gate) unreportedDrift(side, hash history.Place) (history.Place, error) {
	life := g.Extent.At(side)
	if life == nil {
		return history.Place{}, nil
	}
	for life.Heir() != nil {
		life = life.Heir()
	}
	state := g.Extent.Beginning(side)
	for e, err := range g.Extent.Between(history.Place{}, life.Place(life.Stop)) {
		if err != nil {
			return history.Place{}, err
		}
		var drifted []string
		state.Take(e, func(key string, _, _ uint64) { drifted = append(drifted, key) })
		at := history.Place{Replica: e.Log.Replica, Pos: e.Pos}
		reports := func(found *finding.Finding) bool { return found.Kind == judge.Drift && found.Shown() == at }
		if len(drifted) == 0 || slices.ContainsFunc(g.All, reports) {
			continue
		}
		for _, key := range drifted {
			if left, err := g.Extent.Left(key, hash); !left.Known || err != nil {
				return at, err
			}
		}
	}
	return history.Place{}, nil
}

// signOfALateStart says what shows that a log with no opening restore had a state before it, or nothing.
func (g *Gate) signOfALateStart(e *facts.End) (string, error) {
	if occupied, err := g.findsAValue(e.Life.Root(), e.Pos); occupied || err != nil {
		return "finds a value that its log didn't write", err
	}
	cut, err := g.CutOf(e)
	if err != nil {
		return "", err
	}
	unheld, err := g.Extent.Unheld(cut)
	if unheld.Seq == 0 || err != nil {
		return "", err
	}
	if whole, err := e.Life.Whole(); whole || err != nil { // each such record has a hash, so that state is known
		return "", err
	}
	return fmt.Sprintf("has gone on from event %s, which no log holds", unheld), nil
}
