package facts

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
)

// A restore with no `from` is linked to a place that held its state. That says what the snapshot holds,
// and not always which faults led to it. This file tells the links that no proof of healing may cross.

// UnknownStart returns the newest life in a lineage whose source is unknown or guessed, or nil.
func UnknownStart(life *lineage.Life) *lineage.Life {
	for ; life != nil; life = life.Source {
		if life.Guessed || StartsBlind(life) {
			return life
		}
	}
	return nil
}

// FromAnUnknownSnapshot reports whether a lineage goes back to a snapshot whose source is unknown or guessed.
func FromAnUnknownSnapshot(e *End) bool {
	start := UnknownStart(e.Life)
	return start != nil && start.Restored()
}

// UnprovedStart is UnknownStart, but it also stops at a link that may be a coincidence.
func (f *Facts) UnprovedStart(life *lineage.Life) *lineage.Life {
	return Remembered(&f.unproved, life, func() *lineage.Life {
		if life == nil || life.Guessed || StartsBlind(life) || f.mayBeMislinked(life) {
			return life
		}
		return f.UnprovedStart(life.Source)
	})
}

// mayBeMislinked reports whether a life's source was worked out from the other logs, and another past fits its restore too.
func (f *Facts) mayBeMislinked(life *lineage.Life) bool {
	switch {
	case life.Source == nil || !life.Inferred || !life.Restored():
		return false
	case life.Restarts() && !life.Sure: // one that fits its log's running hash isn't worked out
		return true
	case slices.ContainsFunc(f.Extent.Lives, func(root *lineage.Life) bool { return f.mayHaveHeldUnseen(root, life) }):
		return true
	}
	return f.MayBeAMerge(life)
}

// mayHaveHeldUnseen reports whether a root's lineage may have held a life's first state, with no hash to show it.
// A log that opens by listing its state, at an earlier cut, shows as much as one that began empty.
func (f *Facts) mayHaveHeldUnseen(root, life *lineage.Life) bool {
	if !StartsBlind(root) {
		return false
	} else if !root.Restored() || root.Base != 1 || root.Size >= life.Size {
		return true
	}
	opening, unread := f.Extent.Entry(root.Begins)
	opened, failed := root.First()
	loaded, err := life.First()
	if cmp.Or(unread, failed, err) != nil { // nothing unread is a proof
		return true
	}
	return !opening.Extra.Listed || !loaded.Cut.Contains(opened.Cut)
}

// StartsBlind reports whether a life is a root whose first state no record explains.
func StartsBlind(life *lineage.Life) bool { return life.Source == nil && life.Blind() }

// MayBeAMerge reports whether a restore in mid-log names no source, and adds events to those that its log had.
func (f *Facts) MayBeAMerge(life *lineage.Life) bool {
	if !life.Inferred {
		return false
	}
	adds, err := life.AddsEvents()
	return adds || err != nil // nothing unread is a proof
}

// CrossesAMerge reports whether some restore in a lineage may be a merge.
func (f *Facts) CrossesAMerge(e *End) bool {
	for life := e.Life; life != nil; life = life.Source {
		if f.MayBeAMerge(life) {
			return true
		}
	}
	return false
}

// CrossesALinkedMerge reports whether the judge has taken a lineage for another's copy, though it may only have merged its way there.
func (f *Facts) CrossesALinkedMerge(e *End) bool {
	start := f.UnprovedStart(e.Life)
	return start != nil && start.Source != nil && f.CrossesAMerge(e)
}

// MayStay returns the lineages that are out of use, and whose last record is continued by a restore that may be a merge.
func (f *Facts) MayStay() []*End {
	return slices.DeleteFunc(slices.Clone(f.Extent.Ends), func(e *End) bool {
		mergeFitsIt := func(next *lineage.Life) bool { return next.From == e.Life.Place(e.Life.Log.End) && f.MayBeAMerge(next) }
		return e.InUse || !slices.ContainsFunc(e.Life.Copies, mergeFitsIt)
	})
}

// MayDifferFromSource reports whether no hash ties a restore to the place that it is linked to.
// After a drift, a log's running hash may fit a state that it never held.
func (f *Facts) MayDifferFromSource(life *lineage.Life) bool {
	restore, err := f.Extent.Entry(life.Begins)
	switch {
	case err != nil, life.Source == nil, life.Guessed:
		return true
	case restore.Whole():
		return len(restore.Changes) == 0
	}
	state, err := f.Extent.StateAt(life.From)
	return err != nil || state.DriftedFrom(restore.Extra.State)
}
