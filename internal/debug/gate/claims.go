package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's premises about a split that rests on a restore's cut, where no record that changes the state
// shows that the cut claims too much. snapshot.go has those for which one does.

// noSourceSkippedIt is the premise of a bad load with no `from`. A replica that skips an event and then moves leaves no sign
// of that in its old log, so its faithful snapshot seems to be a spoiled one of another's.
func (g *Gate) noSourceSkippedIt(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Load == nil {
		return nil, nil
	}
	life := found.Load.Life
	donor, err := life.UnawareSource()
	if donor == nil {
		return nil, err
	}
	return ruling.Undecided("the snapshot at position %d of replica %q is a state of %q, which may have skipped an event that its cut claims: `from` on that restore settles it",
		life.Base, life.Begins.Replica, donor.Begins.Replica), nil
}

// noClaimedEventCameIdly is snapshotsHadTheirCuts for a late parent that changes nothing when it comes, since a later event has done its work.
func (g *Gate) noClaimedEventCameIdly(found *finding.Finding) (*ruling.Doubt, error) {
	for _, state := range g.equalByCuts(found) {
		e, err := g.idleArrival(state, found.Keys)
		if err != nil {
			return nil, err
		} else if e != nil {
			return claimedTooSoon(g.Origins.ID(e.Dot), history.Place{Replica: e.Log.Replica, Pos: e.Pos}), nil
		}
	}
	return nil, nil
}

// noClaimHidItsArrival is the premise of a skip that a snapshot with no known source has ended: its cut didn't claim too much.
// If the replica goes on to apply the event, that may have been only late.
func (g *Gate) noClaimHidItsArrival(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Skip {
		return nil, nil
	}
	for _, life := range g.Extent.Of(found.Shown().Replica) {
		claimer := lastUnsourced(life)
		endedTheSkip := claimer.Log == life.Log && claimer.Base > found.Shown().Pos && claimer.Restored()
		if !life.Needed || !endedTheSkip {
			continue
		}
		records, err := life.Redeliveries(life.Base)
		if err != nil {
			return nil, err
		}
		for _, e := range records {
			if e.Dot == g.Origins.Dot(found.ID) && e.Pos <= life.Stop {
				return claimedTooSoon(found.ID, life.Place(e.Pos)), nil
			}
		}
	}
	return nil, nil
}

// equalByCuts returns a drift's two states if only their cuts say that they should be equal, or else none.
func (g *Gate) equalByCuts(found *finding.Finding) []history.Place {
	if guessed := g.GuessUnder(found); guessed != nil {
		return []history.Place{guessed.Begins, guessed.From}
	} else if found.Kind == judge.UnequalStart {
		return found.At[:]
	}
	return nil
}

func claimedTooSoon(id history.ID, applied history.Place) *ruling.Doubt {
	return ruling.Undecided("the restore of replica %q claims event %s, which it went on to apply at position %d: `except` on that restore settles it", applied.Replica, id, applied.Pos)
}

// idleArrival returns a record that goes on from a state, and may be the first application of an event which only a restore says it had, or nil.
func (g *Gate) idleArrival(state history.Place, keys []string) (*timeline.Entry, error) {
	life := g.Extent.At(state)
	claimer := lastUnsourced(life)
	if claimer == nil || !claimer.Restored() {
		return nil, nil
	}
	claimed, err := claimer.First()
	if err != nil {
		return nil, err
	}
	for _, start := range startsOnward(life, state.Pos) {
		records, err := g.Extent.At(start).Redeliveries(start.Pos)
		if err != nil {
			return nil, err
		}
		for _, e := range records {
			if e.Changed() || !claimed.Cut.Has(e.Dot) {
				continue
			}
			if overtaken, err := g.overtakenSince(state, e, keys); overtaken || err != nil {
				return e, err
			}
		}
	}
	return nil, nil
}

// startsOnward returns a place in a life, and the beginning of each life that descends from there by no guess.
func startsOnward(life *lineage.Life, pos history.Pos) []history.Place {
	starts := []history.Place{life.Place(pos)}
	for _, next := range life.Copies {
		if next.From.Pos >= pos && !next.Guessed {
			starts = append(starts, startsOnward(next, next.Base)...)
		}
	}
	return starts
}

// lastUnsourced returns the last life in a lineage whose source is a guess, or else its root.
func lastUnsourced(life *lineage.Life) *lineage.Life {
	for life != nil && life.Source != nil && !life.Guessed {
		life = life.Source
	}
	return life
}

// overtakenSince reports whether an event that changed nothing might have changed one of some keys in an earlier state.
// The reducer must do nothing there either, and the key must have been used in between. No keys stand for any.
func (g *Gate) overtakenSince(state history.Place, e *timeline.Entry, keys []string) (bool, error) {
	for _, c := range e.Changes {
		if len(keys) > 0 && !slices.Contains(keys, c.Key) {
			continue
		}
		left, err := g.Extent.Left(c.Key, history.Place{Replica: e.Log.Replica, Pos: e.Pos - 1})
		if err != nil {
			return false, err
		} else if g.LeadsTo(state, left.At) {
			replayed, err := g.Replayer.Verify(e)
			return replayed != replay.Wrong, err
		}
	}
	return false, nil
}

// noRestartClaimedItsHoles is the premise of a drift between two states that only their cuts say should be equal.
// A restore whose cut only fills its own log's holes may be a restart that still lacks those events.
func (g *Gate) noRestartClaimedItsHoles(found *finding.Finding) (*ruling.Doubt, error) {
	for _, state := range g.equalByCuts(found) {
		before := history.Place{Replica: state.Replica, Pos: state.Pos - 1}
		if !g.Extent.IsRestore(state) || before.Pos == 0 || g.Extent.At(before) == nil {
			continue
		}
		had, err := g.Extent.At(before).Last()
		if err != nil {
			return nil, err
		}
		claimed, err := g.Extent.At(state).First()
		if err != nil {
			return nil, err
		}
		if claimed.Cut.Contains(had.Cut) && !had.Cut.Contains(claimed.Cut) && had.Cut.Filled().Contains(claimed.Cut) {
			return ruling.Undecided("the restore at position %d of replica %q may still lack the events that its log does: `from` or `except` on it settles it", state.Pos, state.Replica), nil
		}
	}
	return nil, nil
}
