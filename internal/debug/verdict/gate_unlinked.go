package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// beganOutsideTheLogs is the premise of two snapshots that start unequal, with no source for either.
// A log with no opening restore may have held one, with events from before it. Then an event in that log may be why they differ.
func (g *gate) beganOutsideTheLogs(found *finding) (*refusal, error) {
	if found.Kind != judge.UnequalStart {
		return nil, nil
	}
	for _, at := range found.At {
		life := g.extent.At(at)
		if life == nil || !life.Restored() {
			continue
		}
		first := g.extent.Of(at.Replica)[0]
		if first.Start == timeline.Born || g.capturedLate() {
			return earlier("the snapshot at position %d of replica %q may come from a log that began in a running room: an opening restore settles it, with the cut of all that the replica had",
				at.Pos, at.Replica), nil
		}
	}
	return nil, nil
}

// sourcesHaveCome is the premise of two snapshots that start unequal: neither was taken past the end of its source's log.
// The records up to there may hold the event by which they differ.
func (g *gate) sourcesHaveCome(found *finding) (*refusal, error) {
	if found.Kind != judge.UnequalStart {
		return nil, nil
	}
	for _, at := range found.At {
		if life := g.extent.At(at); g.outranItsSource(life) {
			return awaitSource(life), nil
		}
	}
	return nil, nil
}

// outranItsSource reports whether a life's snapshot was taken past the end of another replica's log.
func (g *gate) outranItsSource(life *lineage.Life) bool {
	if !awaitsSource(life) {
		return false
	}
	log, err := g.extent.Log(life.Awaits.Replica)
	return err == nil && log.End < life.Awaits.Pos
}

func awaitSource(life *lineage.Life) *refusal {
	return undecided("the snapshot of replica %q was taken at position %d of %q: that log's records up to there settle it",
		life.Begins.Replica, life.Awaits.Pos, life.Awaits.Replica)
}

// assumedNoGuessedValue is the premise of a cascade that seems to stop short: the replica held the key that its record leaves out.
// A value from before a snapshot whose source is a guess doesn't show that.
func (g *gate) assumedNoGuessedValue(found *finding) (*refusal, error) {
	if found.Kind != judge.Misapplied || len(found.Keys) == 0 {
		return nil, nil
	}
	guessed := lastUnsourced(g.extent.At(found.Shown()))
	if guessed == nil || !guessed.Guessed {
		return nil, nil
	}
	for _, key := range found.Keys {
		left, err := g.extent.Left(key, found.Shown())
		if err != nil {
			return nil, err
		} else if left.At == guessed.Begins || g.leadsTo(guessed.Begins, left.At) {
			return nil, nil
		}
	}
	return undecided("no record shows that replica %q held key %q, since the source of the snapshot at position %d of %q is a guess: `from` on that restore settles it",
		found.Shown().Replica, found.Keys[0], guessed.Base, guessed.Begins.Replica), nil
}

// inferredSourceKeptItsKey is the premise of a drift from a value in another log, which an opening restore with no `from` is linked to.
// A running hash misses a drift, so it fits that restore also if the key had drifted in the other log, and the snapshot was never there.
func (g *gate) inferredSourceKeptItsKey(found *finding) (*refusal, error) {
	source := g.extent.At(found.Left)
	acrossLogs := source != nil && found.Left.Replica != found.blamed.Replica
	if found.Kind != judge.Drift || len(found.Keys) == 0 || !acrossLogs {
		return nil, nil
	}
	opensLate := g.extent.Of(found.blamed.Replica)[0].Restored()
	if !opensLate || g.traced(found.Left, found.blamed) || g.blame.unconvicted(found) {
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
		case next != nil && hashFound(next, key) != lineage.Hash(key, lineage.After(e, key)):
			return undecided("key %q had drifted on replica %q by position %d, and %q may never have held that state: `from` on its restore settles it",
				key, found.Left.Replica, next.Pos, found.blamed.Replica), nil
		case e.Kind != history.Event: // its hash takes in any earlier drift
			return nil, nil
		}
		next = e
	}
	return nil, nil
}

// endedWhereItMatched is the premise of an order that only a lineage's end shows: the state went no further.
// A restore that is linked to nothing may have gone on from there, and then that end was no match.
func (g *gate) endedWhereItMatched(found *finding) (*refusal, error) {
	if found.Kind != judge.Order {
		return nil, nil
	}
	var told *refusal
	for _, s := range found.sightings {
		heir, err := g.unlinkedHeir(s)
		if heir == nil {
			return nil, err
		} else if told == nil {
			told = undecided("the order of %s and %s shows only in a state that the restore at position %d of replica %q may have gone on from: `from` on that restore settles it",
				found.ID, found.With, heir.Base, heir.Begins.Replica)
		}
	}
	return told, nil
}

// unlinkedHeir returns a restore of unknown source with just the events at which a sighting's lagging side ends, or nil.
func (g *gate) unlinkedHeir(s sighting) (*lineage.Life, error) {
	lagging := slices.DeleteFunc(slices.Clone(g.extent.ends), func(e *end) bool {
		lags := func(side int) bool { return s.Lacking[side] && g.holds(e, s.incident, side) }
		return !lags(0) && !lags(1)
	})
	for _, e := range lagging {
		for _, other := range g.extent.ends {
			root := other.life.Root()
			if !root.Restored() || root.Size == 0 || root == e.life.Root() {
				continue
			}
			loaded, err := root.First()
			if err != nil {
				return nil, err
			}
			ended, err := g.cutOf(e)
			if err != nil {
				return nil, err
			} else if ended.Contains(loaded.Cut) && loaded.Cut.Contains(ended) {
				return root, nil
			}
		}
	}
	return nil, nil
}
