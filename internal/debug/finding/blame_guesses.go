package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// Two things in a lineage are guesses: that a log with no opening restore began empty, and where a
// snapshot came from if no log held its state. Neither convicts a replica, or shows a split to have healed.

// Unconvicted reports whether a drift may be its snapshot's source's. A guessed source may be the one that is wrong,
// unless its records go back to the room's start and hold no split, and two replicas agree against this one.
func (b *blame) Unconvicted(found *Finding) bool {
	guessed := b.GuessUnder(found)
	switch {
	case found.SideIsGuessed():
		return true
	case guessed == nil:
		return b.beforeAnyHash(found)
	case guessed.Root().Blind(): // all that agree with it may be copies of one wrong state
		return true
	}
	against := map[string]bool{}
	for _, s := range found.Sightings {
		// A copy of the source only repeats what that says, and one that began blind may be a copy.
		at := s.Incident.Sides[1-s.Side]
		switch life := b.Extent.At(at); {
		case s.Aside || life == nil || life.Root().Blind():
		case life.Through(at.Pos, guessed.From):
			against[guessed.From.Replica] = true
		default:
			against[at.Replica] = true
		}
	}
	delete(against, found.Blamed.Replica)
	seconds := func(e *facts.End) bool {
		return e.Life.Log != guessed.Log && e.Life.Through(e.Pos, found.Blamed) && !b.Traced(found.Blamed, e.Place())
	}
	inSource := func(other *Finding) bool {
		return slices.ContainsFunc(other.At[:], func(at history.Place) bool {
			return (other.Blamed.Replica == "" || at == other.Blamed) && guessed.Source.Through(guessed.From.Pos, at)
		})
	}
	isAlone := len(against) >= 2 && !slices.ContainsFunc(b.Extent.Ends, seconds)
	return !isAlone || slices.ContainsFunc(b.All, inSource) || b.spoiledSource(guessed, found) || !b.RoomOutvotes(found.Blamed)
}

// beforeAnyHash reports whether a drift's two records lie in two replicas' logs, and the first began in a running room and had
// stated no hash by then. The snapshot's hash then can't show on which side of it the key changed.
func (b *blame) beforeAnyHash(found *Finding) bool {
	left := b.Extent.At(found.Left)
	if found.Kind != judge.Drift || left == nil || !left.Root().Attached || found.Left.Replica == found.Blamed.Replica {
		return false
	}
	for e, err := range b.Extent.Between(history.Place{}, found.Left) {
		if err != nil || e.Kind != history.Event {
			return err != nil // nothing unread convicts
		}
	}
	return true
}

// spoiledSource reports whether a guessed source's own records show a fault that bears on its loader's drift.
// One that the other replicas share makes no split, and they would outvote the only sound one.
func (b *blame) spoiledSource(life *lineage.Life, drift *Finding) bool {
	mended, err := b.Mend(life)
	if err != nil { // nothing unread convicts
		return true
	}
	bearsOnIt := func(s Sighting) bool { return len(s.Keys) == 0 || mended[s.Keys[0]] != nil }
	return len(mended) > 0 && slices.ContainsFunc(drift.Sightings, bearsOnIt)
}

// GuessUnder returns the life with a guessed source that begins between a drift's two records, or nil.
func (f *findings) GuessUnder(found *Finding) *lineage.Life {
	if found.Kind != judge.Drift {
		return nil
	}
	for life, left := f.Extent.At(found.Blamed), f.Extent.At(found.Left); life != nil && life != left && life.Source != nil; life = life.Source {
		if len(found.Keys) == 0 && life.Begins != found.Blamed { // two of its own hashes show it
			return nil
		} else if life.Guessed {
			return life
		}
	}
	return nil
}

// GuessSinceAgreed returns the restore with a guessed source by which one side has gone on since the own hashes were last equal, or nothing.
// If that gave no own hash, the next record is the first that can differ.
func (f *findings) GuessSinceAgreed(own *Finding, side int) history.Place {
	life := f.Extent.At(own.At[side])
	if life == nil || !life.Guessed || life == f.Extent.At(own.Agreed[side]) {
		return history.Place{}
	}
	return life.Begins
}

// RestoreThatShows returns the life whose restore shows a drift, or nil. The next event stands for a whole restore that has no hash.
func (f *findings) RestoreThatShows(found *Finding) *lineage.Life {
	life := f.Extent.At(found.Blamed)
	switch {
	case found.Kind != judge.Drift || life == nil || life.Source == nil:
		return nil
	case found.Blamed == life.Begins:
		return life
	case found.Blamed.Pos > life.Base+1 || found.Left == life.Begins:
		return nil
	}
	if whole, _ := life.Whole(); !whole { // the checker meets any error again
		return nil
	}
	return life
}

// MergeLiesWithin reports whether a drift's two records are joined only by the link of what may be a merge. The source may be the one that drifted.
func (f *findings) MergeLiesWithin(found *Finding) bool {
	if found.Left.Replica == "" || len(found.Keys) == 0 {
		return false
	}
	for life := f.Extent.At(found.Blamed); life != nil && f.LeadsTo(found.Left, life.Begins); life = life.Source {
		if f.MayBeAMerge(life) && f.MayDifferFromSource(life) {
			return true
		}
	}
	return false
}
