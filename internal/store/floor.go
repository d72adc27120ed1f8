package store

import (
	"cmp"
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/block"
)

// floorFinder works out checkpoints where the recorder wrote none. Without
// them a quiet log, which has one in a thousand records, would never expire.
type floorFinder struct {
	store   *Store
	held    Room
	decoded map[string][]history.Span // by the blocks' bytes: replicas share them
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
	blocks, err := w.store.read(id.Room, []Want{{id.Replica, id.Epoch, start.Pos + 1, pos}}, math.MaxInt)
	if err != nil {
		return start, false, err
	}
	var spans []history.Span
	for _, b := range blocks {
		if _, known := w.decoded[string(b.Data)]; !known {
			if w.decoded[string(b.Data)], err = block.Decode(b.Data); err != nil {
				return start, false, err
			}
		}
		spans = append(spans, w.decoded[string(b.Data)]...)
	}
	spans = slices.DeleteFunc(spans, func(s history.Span) bool { return s.Replica != id.Replica || s.Epoch != id.Epoch })
	floor, ok := advance(start, spans, pos)
	return floor, ok, nil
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

// advance follows one log from a checkpoint to the record at pos. The
// spans may be in any order and overlap. It reports false if they leave a hole,
// or hold a malformed cut: one writer's bug must not stop retention for all.
func advance(start history.Checkpoint, spans []history.Span, pos history.Pos) (history.Checkpoint, bool) {
	progress, err := history.Resume(new(history.Origins), start)
	if err != nil {
		return start, false
	}
	slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
	for i := range spans {
		span := &spans[i]
		if span.First()-history.Pos(span.Gap) > progress.Pos+1 {
			break
		}
		for n := range span.Records {
			if r := &span.Records[n]; r.Pos > progress.Pos && r.Pos <= pos {
				if _, err := progress.Advance(r); err != nil {
					return start, false
				}
			}
		}
		if progress.Pos == pos {
			return progress.Checkpoint(span.ChainAt(pos)), true
		}
	}
	return start, false
}
