package facts

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// NamesSource reports whether a life's restore has a `from`, and is linked by it.
func (f *Facts) NamesSource(life *lineage.Life) (bool, error) {
	restore, err := f.Extent.Entry(life.Begins)
	return err == nil && life.Source != nil && restore.Extra.From == life.From, err
}

// AwaitsSource reports whether a life's restore names a source in another log that can't be read. Any fault may have arisen there.
func AwaitsSource(life *lineage.Life) bool {
	return life != nil && life.Awaits.Pos != 0 && life.Awaits.Replica != life.Begins.Replica
}

// HasUnsourced reports whether any life of the room has an unknown source, or a guessed one.
func (f *Facts) HasUnsourced() bool {
	return slices.ContainsFunc(f.Extent.Lives, func(life *lineage.Life) bool { return life.Guessed || StartsBlind(life) })
}

// CompareWithSource holds the hash of a life's restore against the one that its source's records give there.
// It is neither faithful nor changed if either is unknown.
func (f *Facts) CompareWithSource(life *lineage.Life) (faithful, changed bool, _ error) {
	restore, err := f.Extent.Entry(life.Begins)
	if err != nil {
		return false, false, err
	}
	whole, err := life.Whole()
	if err != nil {
		return false, false, err
	}
	if whole {
		held, err := f.Extent.Left(history.WholeKey, life.From)
		if err != nil || !held.Known || !restore.Whole() || len(restore.Changes) == 0 {
			return false, false, err
		}
		faithful = held.Hash == lineage.Hash(history.WholeKey, restore.Changes[0].After)
		return faithful, !faithful, nil
	}
	if check, err := f.CheckAtSource(life); err != nil {
		return false, false, err
	} else if check != nil {
		faithful = check.Extra.State == restore.Extra.State
		return faithful, !faithful, nil
	}
	held, err := life.Source.Log.ProgressAt(life.From.Pos)
	if err != nil || f.Unhashed(&End{Life: life.Source, Pos: life.From.Pos}) {
		return false, false, err
	}
	faithful = held.State == restore.Extra.State
	return faithful, !faithful, nil
}

// ChangedLoadBetween returns the last life between two places of a lineage whose restore isn't its source's state, or nil.
func (f *Facts) ChangedLoadBetween(from, to history.Place) (*lineage.Life, error) {
	for life := f.Extent.At(to); life != nil && life.Source != nil && life != f.Extent.At(from); life = life.Source {
		if _, changed, err := f.CompareWithSource(life); changed || err != nil {
			return life, err
		}
	}
	return nil, nil
}

// CheckAtSource returns the record in which a life's source stated its hash at the snapshot, or nil.
func (f *Facts) CheckAtSource(life *lineage.Life) (*timeline.Entry, error) {
	e, err := f.Retained(life.From)
	if e == nil || e.Kind == history.Event {
		return nil, err
	}
	return e, nil
}
