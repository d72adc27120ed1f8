package store

import (
	"slices"

	"example.com/splitpoint/history"
)

// floorFinder finds where to cut one room's runs. It works out a checkpoint
// where the recorder wrote none, or a log's last records would never expire.
type floorFinder struct {
	store *Store
	held  Room
	reads *spelling // replicas share its blocks, so most runs need no read of their own
}

// floors returns the checkpoints to keep of a run, in order. It expires up to the last.
func (w *floorFinder) floors(run ending) (floors []history.Checkpoint, err error) {
	held := w.held.run(run.RunID)
	if held.extentAt(run.end) == nil {
		return nil, nil
	}
	var last history.Checkpoint
	if run.checkpoint.To >= run.end {
		last, err = w.store.checkpointIn(w.reads.hand, run.RunID, run.checkpoint, run.checkpoint.To)
	}
	if err == nil && last.Pos < run.end {
		last, err = w.atOrBefore(run.RunID, run.end)
	}
	if err != nil || last.Pos <= held.Expired {
		return nil, err
	}
	// A later run may branch off before that, and then starts from there.
	bases := w.store.bases(w.held, run.RunID)
	slices.Sort(bases)
	for _, base := range slices.Compact(bases) {
		if base < last.Pos && held.extentAt(base) != nil {
			if floor, err := w.atOrBefore(run.RunID, base); err != nil {
				return nil, err
			} else if floor.Pos > held.Expired {
				floors = append(floors, floor)
			}
		}
	}
	return append(floors, last), nil
}

// atOrBefore is at, but falls back on the last checkpoint that the recorder wrote.
func (w *floorFinder) atOrBefore(id RunID, pos history.Pos) (history.Checkpoint, error) {
	floor, ok, err := w.at(id, pos)
	if err == nil && !ok {
		floor, _, err = w.store.lastCheckpoint(id, pos)
	}
	return floor, err
}

// at returns the checkpoint after a run's record, unless a hole is in the way.
func (w *floorFinder) at(id RunID, pos history.Pos) (_ history.Checkpoint, ok bool, err error) {
	start, _, err := w.store.lastCheckpoint(id, pos)
	if err != nil || start.Pos == pos {
		return start, err == nil, err
	}
	if start.Pos == 0 {
		if start, ok, err = w.base(id); !ok {
			return start, false, err
		}
	}
	progress, err := history.Resume(new(history.Origins), start)
	if err != nil {
		return start, false, nil //nolint:nilerr // one writer's malformed cut must not stop retention for all
	}
	for held := w.held.run(id); ; {
		next := held.reaching(progress.Pos + 1)
		if next == len(held.Extents) {
			return start, false, nil
		}
		span, err := w.reads.spanFrom(id, max(progress.Pos+1, held.Extents[next].From))
		if err != nil || span == nil || !advance(progress, span, pos) {
			return start, false, err
		} else if progress.Pos == pos {
			return progress.Checkpoint(span.ChainAt(pos)), true, nil
		}
	}
}

// base returns the checkpoint that a run begins from.
func (w *floorFinder) base(id RunID) (history.Checkpoint, bool, error) {
	extents := w.held.run(id).Extents
	if len(extents) == 0 {
		return history.Checkpoint{}, false, nil
	}
	first := &extents[0]
	if first.after() == 0 {
		return history.Checkpoint{}, true, nil
	}
	for _, earlier := range slices.Backward(w.held.runs(id.Replica)) {
		if earlier.Epoch < id.Epoch && (earlier.extentAt(first.after()) != nil || earlier.Expired >= first.after()) {
			base, ok, err := w.at(RunID{id.Room, id.Replica, earlier.Epoch}, first.after())
			if err != nil || (ok && base.Chain == first.Prev) {
				return base, ok, err
			}
		}
	}
	return history.Checkpoint{}, false, nil
}

// advance follows a log through a span, up to the record at pos. It reports false
// if that gets no further, as at a hole, or meets a malformed cut.
func advance(progress *history.Progress, span *history.Span, pos history.Pos) bool {
	before := progress.Pos
	if span.First()-history.Pos(span.Gap) > before+1 {
		return false
	}
	for n := range span.Records {
		if r := &span.Records[n]; r.Pos > progress.Pos && r.Pos <= pos {
			if _, err := progress.Advance(r); err != nil {
				return false
			}
		}
	}
	return progress.Pos > before
}
