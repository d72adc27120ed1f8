package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
)

// A restore with no `from` is linked to a place that held its state. That says what the snapshot holds,
// and not always which faults led to it. This file tells the links that no proof of healing may cross.

// unknownStart returns the newest life in a lineage whose source is unknown or guessed, or nil.
func unknownStart(life *lineage.Life) *lineage.Life {
	for ; life != nil; life = life.Source {
		if life.Guessed || startsBlind(life) {
			return life
		}
	}
	return nil
}

func fromAnUnknownSnapshot(e *end) bool {
	start := unknownStart(e.life)
	return start != nil && start.Restored()
}

// unprovedStart is unknownStart, but it also stops at a link that may be a coincidence.
func (f *facts) unprovedStart(life *lineage.Life) *lineage.Life {
	unknown := unknownStart(life)
	for ; life != unknown; life = life.Source {
		if f.mayBeMislinked(life) {
			return life
		}
	}
	return unknown
}

// mayBeMislinked reports whether a life's source was worked out from the other logs, and another past fits its restore too.
func (f *facts) mayBeMislinked(life *lineage.Life) bool {
	switch {
	case life.Source == nil || !life.Inferred || !life.Restored():
		return false
	case life.Restarts() && !life.Sure: // one that fits its log's running hash isn't worked out
		return true
	case slices.ContainsFunc(f.extent.Lives, func(root *lineage.Life) bool { return f.mayHaveHeldUnseen(root, life) }):
		return true
	}
	return f.mayBeAMerge(life)
}

// mayHaveHeldUnseen reports whether a root's lineage may have held a life's first state, with no hash to show it.
// A log that opens by listing its state, at an earlier cut, shows as much as one that began empty.
func (f *facts) mayHaveHeldUnseen(root, life *lineage.Life) bool {
	if !startsBlind(root) {
		return false
	} else if !root.Restored() || root.Base != 1 || root.Size >= life.Size {
		return true
	}
	opening, unread := f.extent.Entry(root.Begins)
	opened, failed := root.First()
	loaded, err := life.First()
	if cmp.Or(unread, failed, err) != nil { // nothing unread is a proof
		return true
	}
	return !opening.Extra.Listed || !loaded.Cut.Contains(opened.Cut)
}

func startsBlind(life *lineage.Life) bool { return life.Source == nil && life.Blind() }

// mayBeAMerge reports whether a restore in mid-log names no source, and adds events to those that its log had.
func (f *facts) mayBeAMerge(life *lineage.Life) bool {
	if !life.Inferred {
		return false
	}
	adds, err := life.AddsEvents()
	return adds || err != nil // nothing unread is a proof
}

func (f *facts) crossesAMerge(e *end) bool {
	for life := e.life; life != nil; life = life.Source {
		if f.mayBeAMerge(life) {
			return true
		}
	}
	return false
}

// crossesALinkedMerge reports whether the judge has taken a lineage for another's copy, though it may only have merged its way there.
func (f *facts) crossesALinkedMerge(e *end) bool {
	start := f.unprovedStart(e.life)
	return start != nil && start.Source != nil && f.crossesAMerge(e)
}

// mayStay returns the lineages that are out of use, and whose last record is continued by a restore that may be a merge.
func (f *facts) mayStay() []*end {
	return slices.DeleteFunc(slices.Clone(f.extent.ends), func(e *end) bool {
		mergeFitsIt := func(next *lineage.Life) bool { return next.From == e.life.Place(e.life.Log.End) && f.mayBeAMerge(next) }
		return e.inUse || !slices.ContainsFunc(e.life.Copies, mergeFitsIt)
	})
}

// mayDifferFromSource reports whether no hash ties a restore to the place that it is linked to.
// After a drift, a log's running hash may fit a state that it never held.
func (f *facts) mayDifferFromSource(life *lineage.Life) bool {
	restore, err := f.extent.Entry(life.Begins)
	switch {
	case err != nil, life.Source == nil, life.Guessed:
		return true
	case restore.Whole():
		return len(restore.Changes) == 0
	}
	state, err := f.extent.StateAt(life.From)
	return err != nil || state.DriftedFrom(restore.Extra.State)
}
