package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// Two things in a lineage are guesses: that a log with no opening restore began empty, and where a
// snapshot came from if no log held its state. Neither convicts a replica, or shows a split to have healed.

// unconvicted reports whether a drift may be its snapshot's source's. A guessed source may be the one that is wrong,
// unless its records go back to the room's start and hold no split, and two replicas agree against this one.
func (b *blame) unconvicted(found *finding) bool {
	guessed := b.guessUnder(found)
	switch {
	case found.sideIsGuessed():
		return true
	case guessed == nil:
		return b.beforeAnyHash(found)
	case guessed.Root().Blind(): // all that agree with it may be copies of one wrong state
		return true
	}
	against := map[string]bool{}
	for _, s := range found.sightings {
		// A copy of the source only repeats what that says, and one that began blind may be a copy.
		at := s.incident.Sides[1-s.Side]
		switch life := b.extent.At(at); {
		case s.Aside || life == nil || life.Root().Blind():
		case life.Through(at.Pos, guessed.From):
			against[guessed.From.Replica] = true
		default:
			against[at.Replica] = true
		}
	}
	delete(against, found.blamed.Replica)
	seconds := func(e *end) bool {
		return e.life.Log != guessed.Log && e.life.Through(e.pos, found.blamed) && !b.traced(found.blamed, e.place())
	}
	inSource := func(other *finding) bool {
		return slices.ContainsFunc(other.At[:], func(at history.Place) bool {
			return (other.blamed.Replica == "" || at == other.blamed) && guessed.Source.Through(guessed.From.Pos, at)
		})
	}
	return len(against) < 2 || slices.ContainsFunc(b.extent.ends, seconds) || slices.ContainsFunc(b.all, inSource) || b.spoiledSource(guessed, found)
}

// beforeAnyHash reports whether a drift's two records lie in two replicas' logs, and the first began in a running room and had
// stated no hash by then. The snapshot's hash then can't show on which side of it the key changed.
func (b *blame) beforeAnyHash(found *finding) bool {
	left := b.extent.At(found.Left)
	if found.Kind != judge.Drift || left == nil || !left.Root().Attached || found.Left.Replica == found.blamed.Replica {
		return false
	}
	for e, err := range b.extent.Between(history.Place{}, found.Left) {
		if err != nil || e.Kind != history.Event {
			return err != nil // nothing unread convicts
		}
	}
	return true
}

// spoiledSource reports whether a guessed source's own records show a fault that bears on its loader's drift.
// One that the other replicas share makes no split, and they would outvote the only sound one.
func (b *blame) spoiledSource(life *lineage.Life, drift *finding) bool {
	mended, err := b.mend(life)
	if err != nil { // nothing unread convicts
		return true
	}
	bearsOnIt := func(s sighting) bool { return len(s.Keys) == 0 || mended[s.Keys[0]] != nil }
	return len(mended) > 0 && slices.ContainsFunc(drift.sightings, bearsOnIt)
}
