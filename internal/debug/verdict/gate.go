package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
)

// This file is the gate that each answer passes last. A kind of split rests on a few premises, and one
// that no record proves turns the answer into a refusal, with the split as its suspect.
//
// The gate does nothing else: it drops no finding, and changes no rank, link or healing. So a mistake here can
// refuse needlessly, but never convict or agree. Mend a false culprit with a premise, not with an excuse in the judge.

// A premise returns the refusal for a split that rests on it, unless the records prove it.
type premise func(*findings, *finding) (*refusal, error)

var premises = []premise{
	(*findings).lackedItAtTheStart,
	(*findings).beganEmpty,
	(*findings).sourceBeganEmpty,
	(*findings).beganFromNoStoredState,
	(*findings).noRedelivery,
	(*findings).matchedInTruth,
	(*findings).sameSnapshot,
	(*findings).guessedSourceHadNoStoredState,
	(*findings).namedSourceHasCome,
	(*findings).noLateLogGaveIt,
	(*findings).assumedNoGuessedValue,
	(*findings).inferredSourceKeptItsKey,
	(*findings).noUncapturedStateGaveIt,
	(*findings).noSourceIsOnItsWay,
	(*findings).beganOutsideTheLogs,
	(*findings).sourcesHaveCome,
	(*findings).holeAroseInTheLoad,
	(*findings).onlyOwnHashesDiffer,
	(*findings).noLoadPartedOwnHashes,
	(*findings).recordedStatesWereEqual,
	(*findings).partedSomeReplica,
	(*findings).driftedAlone,
	(*findings).noWitnessRestartedWithIt,
	(*findings).sourceHashWasSound,
	(*findings).rolledBackToItsStart,
	(*findings).noLateLogGaveTheHole,
	(*findings).noLateLogCopiedIt,
	(*findings).snapshotsHadTheirCuts,
	(*findings).noClaimedEventCameIdly,
	(*findings).noRestartClaimedItsHoles,
	(*findings).noClaimHidItsArrival,
	(*findings).noSourceSkippedIt,
	(*findings).hadItBefore,
	(*findings).repeatedAlone,
	(*findings).copiedTheHole,
	(*findings).noHeirGotIt,
	(*findings).outlastedTheSeal,
	(*findings).witnessIsPlaced,
	(*findings).noVoterDrifted,
	(*findings).reducerAccepts,
}

// doubt returns the refusal for a split that rests on a guess, or nil.
func (f *findings) doubt(found *finding) (*refusal, error) {
	for _, check := range premises {
		if r, err := check(f, cmp.Or(found.cause, found)); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// reducerAccepts is the premise of a misapplied event that no record from the same inputs contradicts.
// That rests on the reducer's outcome, and a rejection is none: the replica's build may have understood the payload.
func (f *findings) reducerAccepts(found *finding) (*refusal, error) {
	contradicted := slices.ContainsFunc(found.sightings, func(s sighting) bool { return s.SameInputs })
	if found.Kind != judge.Misapplied || contradicted {
		return nil, nil
	}
	e, err := f.retained(found.Shown())
	if e == nil {
		return nil, err
	}
	_, after, err := f.replayer.Check(e)
	if err != nil || len(after) == 0 || after[0].Status != replay.Rejected {
		return nil, err
	}
	return &refusal{reason: source.Reducer, detail: fmt.Sprintf(
		"reducer %q rejects event %s, which replica %q applied with build %q: --build-cmd gives that build's reducer",
		f.Reducer.Name(), found.ID, e.Log.Replica, e.Build())}, nil
}

// witnessIsPlaced is the premise of a repeat or a drift that the other side doesn't share it.
// One that has gone on past a gap may, since no record there can be matched.
func (f *findings) witnessIsPlaced(found *finding) (*refusal, error) {
	if f.sweeps || found.Kind != judge.Duplicate && found.Kind != judge.Drift { // a listing holds as of the gap
		return nil, nil
	}
	var unplaced *end
	for _, s := range found.sightings {
		i := slices.IndexFunc(f.inUse, func(e *end) bool {
			return s.Side != judge.Neither && e.life.Begins.Replica == s.incident.Sides[1-s.Side].Replica && e.life.FollowsGap()
		})
		if i < 0 {
			return nil, nil
		}
		unplaced = f.inUse[i]
	}
	if unplaced == nil {
		return nil, nil
	}
	return refuseAfterGap(unplaced.life), nil
}

// doubtEachHolder returns a doubt about the hole that a split rests on, if there is one for every lineage that has the hole.
// One without a doubt proves the split by itself.
func (f *findings) doubtEachHolder(found *finding, doubt func(*end, lack) (*refusal, error)) (*refusal, error) {
	var told *refusal
	for _, s := range found.sightings {
		lacks, err := f.lacks(s.Split)
		if len(lacks) == 0 {
			return nil, err
		}
		for _, e := range f.extent.ends {
			if !f.holds(e, s.incident, lacks[0].side) {
				continue
			}
			r, err := doubt(e, lacks[0])
			if r == nil || err != nil {
				return nil, err
			}
			if told == nil || e.life.Begins.Replica == lacks[0].shown.Replica { // it speaks of the suspect's own replica if it can
				told = r
			}
		}
	}
	return told, nil
}
