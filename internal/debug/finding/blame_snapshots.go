package finding

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
)

// A snapshot passes between two replicas, so a fault in it may be either's. This file decides which one is named, if any.

// Convicts reports whether a drift is the fault of the replica whose record shows it.
func (b *blame) Convicts(found *Finding) (bool, error) {
	l := found.Load
	switch {
	case b.MergeLiesWithin(found):
		return false, nil
	case l == nil:
		if carried, err := b.mayBeInASnapshot(found); carried || err != nil {
			return false, err
		}
		copied := b.RestoreThatShows(found) // faithfully, since it is no load
		return !b.Unconvicted(found) && (copied == nil || copied.Source.Log == copied.Log), nil
	case found.Blamed.Replica != l.Life.Begins.Replica: // it may have copied what that load's hash hid
		return false, nil
	case l.Life.NamesAnUnreadSource():
		return false, nil
	case l.Standing != unopposed:
		return l.Standing == Outvoted, nil
	case b.Unconvicted(found):
		return false, nil
	case l.Life.Guessed && b.Loads.hasFellow(l): // then not all the others agree with its source
		return false, nil
	case l.Life.Inferred && b.aPeerDriftedAlike(found): // that one may be the real source
		return false, nil
	}
	if copied, err := b.mayBeTheCopy(l); copied || err != nil {
		return false, err
	}
	if inherited, err := b.MayBeTheSources(l); inherited || err != nil {
		return false, err
	}
	inherited, err := b.mayBeARivals(l)
	return !inherited, err
}

// mayBeARivals reports whether a load with no `from` may be a faithful copy of another replica that had its events, and had drifted unseen.
func (b *blame) mayBeARivals(l *Load) (bool, error) {
	for _, at := range b.RivalsOf(l.Life) {
		rival := b.Extent.At(at)
		if rival == nil || rival.Log == l.Life.Log || at.Pos == rival.End && rival.Restart() != nil { // its restart speaks for it
			continue
		}
		if may, err := b.mayHaveDriftedAt(l, rival, at.Pos); may || err != nil {
			return may, err
		}
	}
	return false, nil
}

// aPeerDriftedAlike reports whether another replica's own records show the very change that a load does.
func (b *blame) aPeerDriftedAlike(drift *Finding) bool {
	return slices.ContainsFunc(b.All, func(other *Finding) bool {
		if other.Kind != judge.Drift || other.Change != drift.Change || other.Load != nil {
			return false
		}
		return other.Left.Replica == other.Shown().Replica && other.Left.Replica != drift.Blamed.Replica
	})
}

// mayBeInASnapshot reports whether another replica's snapshot lies between a key's two records, and has a hash
// that its source's events don't lead to. The key's drift may be part of that difference.
func (b *blame) mayBeInASnapshot(drift *Finding) (bool, error) {
	if drift.Kind != judge.Drift || drift.ID.Seq == 0 {
		return false, nil
	}
	for life := b.Extent.At(drift.Blamed); life != nil && life.Source != nil && life != b.Extent.At(drift.Left); life = life.Source {
		if life.Source.Log == life.Log {
			continue
		}
		check, err := b.CheckAtSource(life)
		if err != nil {
			return false, err
		} else if check == nil || check.Kind != history.Check || check.Whole() || check.Extra.Listed {
			continue
		}
		running, err := life.Source.Log.ProgressAt(check.Pos - 1)
		if err != nil || running.State != check.Extra.State {
			return err == nil, err
		}
	}
	return false, nil
}

// mayBeTheCopy reports whether another replica restored the same state at a load's cut, and no `from` says which had it first.
func (b *blame) mayBeTheCopy(l *Load) (bool, error) {
	if named, err := b.NamesSource(l.Life); named || err != nil {
		return false, err
	}
	return b.hasUnnamedTwin(l.Life)
}

// hasUnnamedTwin reports whether another replica's restore with no `from` is linked to a life's first state, or to a restart of that.
func (b *blame) hasUnnamedTwin(life *lineage.Life) (bool, error) {
	for _, twin := range life.Copies {
		if twin.Size != life.Size || !twin.Needed {
			continue
		}
		if twin.Log == life.Log {
			if found, err := b.hasUnnamedTwin(twin); found || err != nil {
				return true, err
			}
		} else if named, err := b.NamesSource(twin); !named || err != nil {
			return true, err
		}
	}
	return false, nil
}

// MayBeTheSources reports whether the replica that gave a load its snapshot may have drifted just before, unseen.
func (b *blame) MayBeTheSources(l *Load) (bool, error) {
	if l.Life.Source.Log == l.Life.Log {
		return false, nil
	}
	return b.mayHaveDriftedAt(l, l.Life.Source, l.Life.From.Pos)
}

// mayHaveDriftedAt reports whether a life may have held what a load changed, at some position.
func (b *blame) mayHaveDriftedAt(l *Load, source *lineage.Life, taken history.Pos) (bool, error) {
	if sound, err := b.wentOnSound(l, source, taken); sound || err != nil {
		return false, err
	}
	for _, next := range source.Copies {
		// It may have drifted between two snapshots at one position.
		if !next.Needed || next.From.Pos <= taken {
			continue
		}
		named, err := b.NamesSource(next)
		if err != nil {
			return false, err
		} else if !named && !next.Restarts() {
			continue
		}
		// A later snapshot that is just what the records left had no drift in it.
		if faithful, _, err := b.CompareWithSource(next); faithful || err != nil {
			return false, err
		}
	}
	return true, nil
}

// SourceWentOnSound reports whether a source's own records, from the snapshot on, show that it didn't hold what a load changed.
func (b *blame) SourceWentOnSound(l *Load) (bool, error) {
	return b.wentOnSound(l, l.Life.Source, l.Life.From.Pos)
}

func (b *blame) wentOnSound(l *Load, source *lineage.Life, taken history.Pos) (bool, error) {
	at, err := source.Log.ProgressAt(taken)
	if err != nil {
		return false, err
	}
	running, unseen := at.State, maps.Clone(l.Changes)
	failed := false // a check has, so later ones only go on from a state that may have the change
	through := source.End
	if !b.Until.IsZero() { // an export has no later records, and must give the same answer
		through = source.Stop
	}
	for e, err := range source.Log.Scan(max(taken, source.FirstRecord()), through) {
		switch {
		case err != nil && source.Stop < through: // records outside the range can't refuse it
			return false, b.Ctx.Err()
		case err != nil:
			return false, err
		case e.Kind != history.Check && e.Pos == taken: // it came before the snapshot
			continue
		case e.Kind == history.Restore && source.Restored() && e.Extra.From.Pos == 0: // it may stand for events, as a merge does
			continue
		case e.Kind != history.Event && !e.Whole() && !failed:
			if failed = e.Extra.State != running; !failed {
				return true, nil
			}
		}
		running = running.After(e.Record)
		for _, change := range e.Changes {
			if unseen[change.Key] == nil {
				continue
			}
			delete(unseen, change.Key)
			value, err := b.Loads.ValueLoaded(l, change.Key)
			if err != nil || value.Hash == lineage.Hash(change.Key, proof.ValueFound(e, change.Key)) {
				return true, err
			}
		}
	}
	return false, nil
}
