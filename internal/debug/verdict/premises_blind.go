package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's premises about a split beside a start whose values no record gives.

// recordedStatesWereEqual is the premise of a drift in unrecorded state, past a blind start. The judge can't
// see that an event left out a key of unknown value, and then only the running hashes show the difference.
func (f *findings) recordedStatesWereEqual(found *finding) (*refusal, error) {
	if found.Kind != judge.OwnDrift || !f.extent.startsBlind() {
		return nil, nil
	}
	var running [2]history.StateHash
	for side, at := range found.At {
		life := f.extent.At(at)
		leftATrace := func(other *finding) bool { return other.Kind == judge.Drift && f.leadsTo(other.Shown(), at) }
		if life == nil || life.Root().Attached || slices.ContainsFunc(f.all, leftATrace) {
			return nil, nil
		}
		progress, err := life.Log.ProgressAt(at.Pos)
		if err != nil {
			return nil, err
		}
		running[side] = progress.State
	}
	if running[0] == running[1] {
		return nil, nil
	}
	r := earlier("the recorded states of replicas %q and %q differ too, on a key whose earlier value is unknown: a check that lists the state settles it",
		min(found.At[0].Replica, found.At[1].Replica), max(found.At[0].Replica, found.At[1].Replica))
	_ = f.blameRetention(r) // it returns r
	return r, nil
}

// partedSomeReplica is the premise of a drift that it didn't only make its side like others, which began blind with that change.
func (f *findings) partedSomeReplica(found *finding) (*refusal, error) {
	counts := func(s sighting) bool { return !s.Aside }
	if found.Kind != judge.Drift || !slices.ContainsFunc(found.sightings, counts) {
		return nil, nil
	}
	for _, s := range found.sightings {
		endedByIt := func(i *judge.Incident) bool {
			older := i != s.incident && i.Splits[0].Kind == judge.Earlier && overlap(i.Splits[0].Keys, s.Keys)
			return older && i.Healed() && i.Sides == s.incident.Sides && i.By[s.Side] == s.Shown()
		}
		if counts(s) && (!s.incident.Healed() || !slices.ContainsFunc(f.incidents, endedByIt)) {
			return nil, nil
		}
	}
	r := earlier("the change at position %d of replica %q only made it like the others, which may have made it too before their records begin",
		found.Shown().Pos, found.Shown().Replica)
	_ = f.blameRetention(r) // it returns r
	return r, nil
}

// rolledBackToItsStart is the premise of a whole state's drift at a restore of the empty cut: the source's first hash was of that cut.
func (f *findings) rolledBackToItsStart(found *finding) (*refusal, error) {
	life := f.restoreThatShows(found)
	if life == nil || life.Source.Start != timeline.Born || life.From.Pos > 0 {
		return nil, nil
	}
	if whole, err := life.Source.Whole(); !whole || err != nil {
		return nil, err
	}
	return earlier("replica %q may not have been empty when its log began: an opening restore settles it", life.From.Replica), nil
}
