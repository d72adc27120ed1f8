package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// namesSource reports whether a life's restore has a `from`, and is linked by it.
func (f *facts) namesSource(life *lineage.Life) (bool, error) {
	restore, err := f.extent.Entry(life.Begins)
	return err == nil && life.Source != nil && restore.Extra.From == life.From, err
}

// awaitsSource reports whether a life's restore names a source in another log that can't be read. Any fault may have arisen there.
func awaitsSource(life *lineage.Life) bool {
	return life != nil && life.Awaits.Pos != 0 && life.Awaits.Replica != life.Begins.Replica
}

func (f *facts) hasUnsourced() bool {
	return slices.ContainsFunc(f.extent.Lives, func(life *lineage.Life) bool { return life.Guessed || startsBlind(life) })
}

// guessUnder returns the life with a guessed source that begins between a drift's two records, or nil.
func (f *facts) guessUnder(found *finding) *lineage.Life {
	if found.Kind != judge.Drift {
		return nil
	}
	for life, left := f.extent.At(found.blamed), f.extent.At(found.Left); life != nil && life != left && life.Source != nil; life = life.Source {
		if len(found.Keys) == 0 && life.Begins != found.blamed { // two of its own hashes show it
			return nil
		} else if life.Guessed {
			return life
		}
	}
	return nil
}

// guessSinceAgreed returns the restore with a guessed source by which one side has gone on since the own hashes were last equal, or nothing.
// If that gave no own hash, the next record is the first that can differ.
func (f *facts) guessSinceAgreed(own *finding, side int) history.Place {
	life := f.extent.At(own.At[side])
	if life == nil || !life.Guessed || life == f.extent.At(own.Agreed[side]) {
		return history.Place{}
	}
	return life.Begins
}

// restoreThatShows returns the life whose restore shows a drift, or nil. The next event stands for a whole restore that has no hash.
func (f *facts) restoreThatShows(found *finding) *lineage.Life {
	life := f.extent.At(found.blamed)
	switch {
	case found.Kind != judge.Drift || life == nil || life.Source == nil:
		return nil
	case found.blamed == life.Begins:
		return life
	case found.blamed.Pos > life.Base+1 || found.Left == life.Begins:
		return nil
	}
	if whole, _ := life.Whole(); !whole { // the checker meets any error again
		return nil
	}
	return life
}

// compareWithSource holds the hash of a life's restore against the one that its source's records give there.
// It is neither faithful nor changed if either is unknown.
func (f *facts) compareWithSource(life *lineage.Life) (faithful, changed bool, _ error) {
	restore, err := f.extent.Entry(life.Begins)
	if err != nil {
		return false, false, err
	}
	whole, err := life.Whole()
	if err != nil {
		return false, false, err
	}
	if whole {
		held, err := f.extent.Left(history.WholeKey, life.From)
		if err != nil || !held.Known || !restore.Whole() || len(restore.Changes) == 0 {
			return false, false, err
		}
		faithful = held.Hash == lineage.Hash(history.WholeKey, restore.Changes[0].After)
		return faithful, !faithful, nil
	}
	if check, err := f.checkAtSource(life); err != nil {
		return false, false, err
	} else if check != nil {
		faithful = check.Extra.State == restore.Extra.State
		return faithful, !faithful, nil
	}
	held, err := life.Source.Log.ProgressAt(life.From.Pos)
	if err != nil || f.unhashed(&end{life: life.Source, pos: life.From.Pos}) {
		return false, false, err
	}
	faithful = held.State == restore.Extra.State
	return faithful, !faithful, nil
}

// changedLoadBetween returns the last life between two places of a lineage whose restore isn't its source's state, or nil.
func (f *facts) changedLoadBetween(from, to history.Place) (*lineage.Life, error) {
	for life := f.extent.At(to); life != nil && life.Source != nil && life != f.extent.At(from); life = life.Source {
		if _, changed, err := f.compareWithSource(life); changed || err != nil {
			return life, err
		}
	}
	return nil, nil
}

// checkAtSource returns the record in which a life's source stated its hash at the snapshot, or nil.
func (f *facts) checkAtSource(life *lineage.Life) (*timeline.Entry, error) {
	e, err := f.retained(life.From)
	if e == nil || e.Kind == history.Event {
		return nil, err
	}
	return e, nil
}

// mergeLiesWithin reports whether a drift's two records are joined only by the link of what may be a merge. The source may be the one that drifted.
func (f *facts) mergeLiesWithin(found *finding) bool {
	if found.Left.Replica == "" || len(found.Keys) == 0 {
		return false
	}
	for life := f.extent.At(found.blamed); life != nil && f.leadsTo(found.Left, life.Begins); life = life.Source {
		if f.mayBeAMerge(life) && f.mayDifferFromSource(life) {
			return true
		}
	}
	return false
}
