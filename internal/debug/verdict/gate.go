package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
)

// This file is the gate that each answer passes last. A kind of split rests on a few premises, and one
// that no record proves turns the answer into a refusal, with the split as its suspect.
//
// The gate does nothing else: it drops no finding, and changes no rank, link or healing. So a mistake here can
// refuse needlessly, but never convict or agree. Mend a false culprit with a premise, not with an excuse in the judge.

// gate doubts the splits that rest on a guess.
type gate struct {
	*findings
	blame   *blame
	damage  *damage
	ranking *ranking
	first   *finding // the earliest split, once admitFirst has found no doubt about it

	// These keep answers that the healer asks for with each sighting.
	torn        map[*lineage.Life]history.Pos     // of tornSeams
	hadAState   func() (bool, error)              // of roomHadAState
	startDoubts wait.Memo[*judge.Split, *refusal] // of beganEmpty
}

// A premise returns the refusal for a split that rests on it, unless the records prove it.
type premise func(*gate, *finding) (*refusal, error)

var premises = []premise{
	(*gate).comparedUnderOneRounding,
	(*gate).lackedItAtTheStart,
	(*gate).beganEmpty,
	(*gate).sourceBeganEmpty,
	(*gate).unnamedSourceBeganEmpty,
	(*gate).beganFromNoStoredState,
	(*gate).noRedelivery,
	(*gate).matchedInTruth,
	(*gate).endedWhereItMatched,
	(*gate).sameSnapshot,
	(*gate).guessedSourceHadNoStoredState,
	(*gate).namedSourceHasCome,
	(*gate).noLateLogGaveIt,
	(*gate).assumedNoGuessedValue,
	(*gate).inferredSourceKeptItsKey,
	(*gate).noUncapturedStateGaveIt,
	(*gate).noSourceIsOnItsWay,
	(*gate).beganOutsideTheLogs,
	(*gate).sourcesHaveCome,
	(*gate).holeAroseInTheLoad,
	(*gate).onlyOwnHashesDiffer,
	(*gate).noLoadPartedOwnHashes,
	(*gate).recordedStatesWereEqual,
	(*gate).partedSomeReplica,
	(*gate).driftedAlone,
	(*gate).noWitnessRestartedWithIt,
	(*gate).sourceHashWasSound,
	(*gate).rolledBackToItsStart,
	(*gate).noLateLogGaveTheHole,
	(*gate).noLateLogCopiedIt,
	(*gate).snapshotsHadTheirCuts,
	(*gate).noClaimedEventCameIdly,
	(*gate).noRestartClaimedItsHoles,
	(*gate).noClaimHidItsArrival,
	(*gate).noSourceSkippedIt,
	(*gate).hadItBefore,
	(*gate).repeatedAlone,
	(*gate).copiedTheHole,
	(*gate).noHeirGotIt,
	(*gate).outlastedTheSeal,
	(*gate).witnessIsPlaced,
	(*gate).noVoterDrifted,
	(*gate).reducerAccepts,
	(*gate).replayHadAllDigits,
	(*gate).idWasSpent,
	(*gate).earlierEventsWereReplayed,
}

// doubt returns the refusal for a split that rests on a guess, or nil.
func (g *gate) doubt(found *finding) (*refusal, error) {
	for _, premise := range premises {
		if r, err := premise(g, cmp.Or(found.cause, found)); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// reducerAccepts is the premise of a misapplied event that no record from the same inputs contradicts.
// That rests on the reducer's outcome, and a rejection is none: the replica's build may have understood the payload.
func (g *gate) reducerAccepts(found *finding) (*refusal, error) {
	contradicted := slices.ContainsFunc(found.sightings, func(s sighting) bool { return s.SameInputs })
	if found.Kind != judge.Misapplied || contradicted {
		return nil, nil
	}
	e, err := g.retained(found.Shown())
	if e == nil || replay.IsLateRejection(e.Record) {
		return nil, err
	}
	_, after, err := g.replayer.Check(e)
	if err != nil || len(after) == 0 || after[0].Status != replay.Rejected {
		return nil, err
	}
	for _, s := range found.sightings {
		other, err := g.retained(s.At[1-s.Side])
		if err != nil {
			return nil, err
		} else if other == nil {
			continue
		}
		if rejection, late := replay.AsLateRejection(other.Record); late && rejection.HadInputsOf(e.Record) {
			return nil, nil
		}
	}
	return &refusal{reason: source.Reducer, detail: fmt.Sprintf(
		"reducer %q rejects event %s, which replica %q applied with build %q: --build-cmd gives that build's reducer",
		g.Reducer.Name(), found.ID, e.Log.Replica, e.Build())}, nil
}

// witnessIsPlaced is the premise of a repeat or a drift that the other side doesn't share it.
// One that has gone on past a gap may, since no record there can be matched.
func (g *gate) witnessIsPlaced(found *finding) (*refusal, error) {
	if g.asRead || found.Kind != judge.Duplicate && found.Kind != judge.Drift { // such an answer holds as of the gap
		return nil, nil
	}
	var unplaced *end
	for _, s := range found.sightings {
		i := slices.IndexFunc(g.inUse, func(e *end) bool {
			return s.Side != judge.Neither && e.life.Begins.Replica == s.incident.Sides[1-s.Side].Replica && e.life.FollowsGap()
		})
		if i < 0 {
			return nil, nil
		}
		unplaced = g.inUse[i]
	}
	if unplaced == nil {
		return nil, nil
	}
	return refuseAfterGap(unplaced.life), nil
}

// doubtEachHolder returns a doubt about the hole that a split rests on, if there is one for every lineage that has the hole.
// One without a doubt proves the split by itself.
func (g *gate) doubtEachHolder(found *finding, doubt func(*end, lack) (*refusal, error)) (*refusal, error) {
	var told *refusal
	for _, s := range found.sightings {
		lacks, err := g.lacks(s.Split)
		if len(lacks) == 0 {
			return nil, err
		}
		for _, e := range g.extent.ends {
			if !g.holds(e, s.incident, lacks[0].side) {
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
