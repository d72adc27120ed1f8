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

// checkPremises refuses the report's splits if either rests on a guess, or if a guess hides one that would be named in their place.
func (f *findings) checkPremises(first, lasting *finding) error {
	f.reported = cmp.Or(lasting, first)
	r, err := f.doubt(first)
	if err != nil {
		return err
	} else if r != nil { // the lasting one is no lead, since it may rest on the same guess
		r.suspect = f.report.Culprit
		return r
	}
	r, err = f.doubtRank(first)
	switch {
	case r != nil || err != nil:
	case lasting != nil:
		r, err = f.doubt(lasting)
		if r != nil {
			r.suspect = f.report.Lasting
		}
	case f.report.Culprit.Healed == Healed: // such a report says that no split lasts
		r, err = f.doubtEquality()
	}
	if r == nil || err != nil {
		return err
	}
	r.lead = f.report.Culprit
	return r
}

// checkStarts refuses to agree where a split may lie before the records.
func (f *findings) checkStarts() error {
	if err := f.checkInherited(); err != nil {
		return err
	}
	r, err := f.doubtEquality()
	if r == nil && err == nil {
		r, err = f.doubtLateSnapshots()
	}
	if r == nil && err == nil {
		r, err = f.doubtIgnored(f.lacksItsEffect)
	}
	if r == nil && err == nil {
		r, err = f.doubtUnreachedRepeats()
	}
	if r == nil || err != nil {
		return err
	}
	return r
}

// standsOutsideWindow reports whether a split that bisection has found needs no full pass. It was judged as a page, on a window
// that hides how its logs began and ended. So a skip stands only if it is far from any seal, and its own records rule out a late start.
func (in *inquiry) standsOutsideWindow(found *finding) (bool, error) {
	f := &findings{inquiry: in}
	lacks, err := f.lacks(found.Split)
	if len(lacks) == 0 {
		return err == nil, err
	}
	for _, l := range lacks {
		life := f.extent.At(l.shown)
		mayHaveLostIt := life.Log.Tail == source.Sealed || life.Log.Tail == source.Excerpt
		if left, err := f.youth(l); err != nil || mayHaveLostIt && left > 0 {
			return false, err
		}
		if young, err := f.sealedYoung(life, l); young || err != nil {
			return false, err
		}
	}
	if s := f.searchStart(found.Shown()); s != nil && found.Kind == judge.Skip {
		return provesAny(found, s.restoreLackedIt, s.cameLater, s.hashShowsEmptyStart, s.equalBeforeIt)
	}
	return true, nil
}

func undecided(format string, args ...any) *refusal {
	return &refusal{reason: source.Undecided, detail: fmt.Sprintf(format, args...)}
}

func earlier(format string, args ...any) *refusal {
	return &refusal{reason: source.Earlier, detail: fmt.Sprintf(format, args...)}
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

func (f *findings) checkInherited() error {
	if w := f.extent.Room.Window; w != nil && w.Inherits {
		return &refusal{reason: source.Earlier, detail: "a split may lie before the file's range: ask its source, or export with the reducer and an earlier --since"}
	}
	return nil
}
