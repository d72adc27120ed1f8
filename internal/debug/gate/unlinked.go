package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// beganOutsideTheLogs is the premise of two snapshots that start unequal, with no source for either.
// A log with no opening restore may have held one, with events from before it. Then an event in that log may be why they differ.
func (g *Gate) beganOutsideTheLogs(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.UnequalStart {
		return nil, nil
	}
	for _, at := range found.At {
		life := g.Extent.At(at)
		if life == nil || !life.Restored() {
			continue
		}
		first := g.Extent.Of(at.Replica)[0]
		if first.Start == timeline.Born || g.CapturedLate() {
			return ruling.Earlier("the snapshot at position %d of replica %q may come from a log that began in a running room: an opening restore settles it, with the cut of all that the replica had",
				at.Pos, at.Replica), nil
		}
	}
	return nil, nil
}

// assumedNoGuessedValue is the premise of a cascade that seems to stop short: the replica held the key that its record leaves out.
// A value from before a snapshot whose source is a guess doesn't show that.
func (g *Gate) assumedNoGuessedValue(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Misapplied || len(found.Keys) == 0 {
		return nil, nil
	}
	guessed := lastUnsourced(g.Extent.At(found.Shown()))
	if guessed == nil || !guessed.Guessed {
		return nil, nil
	}
	for _, key := range found.Keys {
		left, err := g.Extent.Left(key, found.Shown())
		if err != nil {
			return nil, err
		} else if left.At == guessed.Begins || g.LeadsTo(guessed.Begins, left.At) {
			return nil, nil
		}
	}
	return ruling.Undecided("no record shows that replica %q held key %q, since the source of the snapshot at position %d of %q is a guess: `from` on that restore settles it",
		found.Shown().Replica, found.Keys[0], guessed.Base, guessed.Begins.Replica), nil
}

// inferredSourceKeptItsKey is the premise of a drift from a value in another log, which an opening restore with no `from` is linked to.
// A running hash misses a drift, so it fits that restore also if the key had drifted in the other log, and the snapshot was never there.
func (g *Gate) inferredSourceKeptItsKey(found *finding.Finding) (*ruling.Doubt, error) {
	source := g.Extent.At(found.Left)
	acrossLogs := source != nil && found.Left.Replica != found.Blamed.Replica
	if found.Kind != judge.Drift || len(found.Keys) == 0 || !acrossLogs {
		return nil, nil
	}
	opensLate := g.Extent.Of(found.Blamed.Replica)[0].Restored()
	if !opensLate || g.Traced(found.Left, found.Blamed) || g.Blame.Unconvicted(found) {
		return nil, nil
	}
	key := found.Keys[0]
	var next *timeline.Entry
	for e, err := range source.Log.BackwardFor(source.FirstRecord(), found.Left.Pos, func() ([]string, history.Pos) { return []string{key}, 0 }) {
		switch {
		case err != nil:
			return nil, err
		case e.Change(key) == nil:
			continue
		case next != nil && facts.HashFound(next, key) != lineage.Hash(key, lineage.After(e, key)):
			return ruling.Undecided("key %q had drifted on replica %q by position %d, and %q may never have held that state: `from` on its restore settles it",
				key, found.Left.Replica, next.Pos, found.Blamed.Replica), nil
		case e.Kind != history.Event: // its hash takes in any earlier drift
			return nil, nil
		}
		next = e
	}
	return nil, nil
}

// endedWhereItMatched is the premise of an order that only a lineage's end shows: the state went no further.
// A restore that is linked to nothing may have gone on from there, and then that end was no match.
func (g *Gate) endedWhereItMatched(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Order {
		return nil, nil
	}
	var told *ruling.Doubt
	for _, s := range found.Sightings {
		heir, err := g.unlinkedHeir(s)
		if heir == nil {
			return nil, err
		} else if told == nil {
			told = ruling.Undecided("the order of %s and %s shows only in a state that the restore at position %d of replica %q may have gone on from: `from` on that restore settles it",
				found.ID, found.With, heir.Base, heir.Begins.Replica)
		}
	}
	return told, nil
}

// unlinkedHeir returns a restore of unknown source with just the events at which a sighting's lagging side ends, or nil.
func (g *Gate) unlinkedHeir(s finding.Sighting) (*lineage.Life, error) {
	lagging := slices.DeleteFunc(slices.Clone(g.Extent.Ends), func(e *facts.End) bool {
		lags := func(side int) bool { return s.Lacking[side] && g.Holds(e, s.Incident, side) }
		return !lags(0) && !lags(1)
	})
	for _, e := range lagging {
		for _, other := range g.Extent.Ends {
			root := other.Life.Root()
			if !root.Restored() || root.Size == 0 || root == e.Life.Root() {
				continue
			}
			loaded, err := root.First()
			if err != nil {
				return nil, err
			}
			ended, err := g.CutOf(e)
			if err != nil {
				return nil, err
			} else if ended.Equal(loaded.Cut) {
				return root, nil
			}
		}
	}
	return nil, nil
}
