package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// cutOf returns the events that a lineage has applied.
func (f *findings) cutOf(e *end) (*history.Cut, error) {
	if e.cut != nil {
		return e.cut, nil
	}
	progress, err := e.life.Log.ProgressAt(e.pos)
	if err != nil {
		return nil, err
	}
	e.cut = progress.Cut
	return e.cut, nil
}

// statesInUse returns the lineages in use that have a record.
func (f *findings) statesInUse() []*end {
	return slices.DeleteFunc(slices.Clone(f.inUse), func(e *end) bool { return unwritten(e.place()) })
}

// retained returns the record at a place, or nil if there is none any more.
func (f *findings) retained(at history.Place) (*timeline.Entry, error) {
	if at.Pos == 0 || f.extent.expired(at) {
		return nil, nil
	}
	return f.extent.Entry(at)
}

func (f *findings) leadsTo(earlier, later history.Place) bool {
	return earlier != later && f.extent.At(later).Through(later.Pos, earlier)
}

// traced reports whether the records say how a lineage came from one place to another. If not, it may be another's copy.
func (f *findings) traced(from, to history.Place) bool {
	for life := f.extent.At(to); from.Replica != "" && life != f.extent.At(from); life = life.Source {
		if life == nil || !life.Sure {
			return false
		}
	}
	return !f.extent.expired(from)
}

// beforeRange reports whether a record has expired, or lies before --since.
func (f *findings) beforeRange(at history.Place) (bool, error) {
	if expired := f.extent.expired(at); expired || f.Since.IsZero() {
		return expired, nil
	}
	return f.extent.bounds.Precedes(at)
}

// original finds the first application of a duplicate's event, or nothing if that isn't on record.
func (f *findings) original(found *finding) (history.Place, error) {
	return locate(f.extent.At(found.Shown()), found.ID, found.Shown().Pos)
}

// unstarted returns the root of a place's lineage if no restore says which events that began with, or else nil.
func (f *findings) unstarted(at history.Place) *lineage.Life {
	life := f.extent.At(at)
	if life == nil {
		return nil
	}
	if root := life.Root(); root.Attached || root.Start == timeline.Born {
		return root
	}
	return nil
}

// capturedLate reports whether some log is known to have begun in a running room. Then any with no opening restore may have.
func (f *findings) capturedLate() bool {
	return slices.ContainsFunc(f.extent.Lives, func(life *lineage.Life) bool { return life.Attached })
}

// unhashed reports whether nothing says what a lineage's state hash is. It began in a running room, and has had no check or restore.
func (f *findings) unhashed(e *end) bool {
	root := e.life.Root()
	checked := slices.ContainsFunc(f.gauges, func(check history.Place) bool { return e.life.Through(e.pos, check) })
	return root.Attached && root.Start == timeline.Born && !checked
}

// unwritten reports whether a lineage ends before its log's first record. It has then stated nothing, not even that it is empty.
func unwritten(end history.Place) bool { return end.Replica != "" && end.Pos == 0 }

func (x *extent) expired(at history.Place) bool {
	if at.Replica == "" {
		return false
	}
	l, err := x.Log(at.Replica)
	return err != nil || l.Expired > 0 && at.Pos <= l.Expired
}
