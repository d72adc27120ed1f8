package store

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

// floorFinder finds where to cut one room's runs. It works out a checkpoint
// where the recorder wrote none, or a log's last records would never expire.
type floorFinder struct {
	store   *Store
	held    Room
	memory  *block.Memory
	hand    *hand
	decoded map[string]bool          // by the blocks' headers
	spans   map[RunID][]history.Span // of those blocks: replicas share them, so most runs need no read of their own
}

var floorMemory = sync.Pool{New: func() any { return new(block.Memory) }}

// floors returns the checkpoints to keep of a run, in order. It expires up to the last.
func (w *floorFinder) floors(run ending) (floors []history.Checkpoint, err error) {
	held := w.held.run(run.RunID)
	if held.extentAt(run.end) == nil {
		return nil, nil
	}
	var last history.Checkpoint
	if run.checkpoint.To >= run.end {
		last, err = w.store.checkpointIn(w.hand, run.RunID, run.checkpoint, run.checkpoint.To)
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
	if err := w.load(id, start.Pos+1, pos); err != nil {
		return start, false, err
	}
	floor, ok := advance(start, w.spans[id], pos)
	return floor, ok, nil
}

// load decodes whatever is held of a run's range and isn't among the spans yet.
func (w *floorFinder) load(id RunID, from, to history.Pos) error {
	if w.spans == nil {
		w.decoded, w.spans = map[string]bool{}, map[RunID][]history.Span{}
	}
	var wants []Want
	slices.SortFunc(w.spans[id], byFirst)
	for _, span := range w.spans[id] {
		if end := min(span.First()-1, to); from <= end {
			wants = append(wants, Want{id.Replica, id.Epoch, from, end})
		}
		from = max(from, span.Last()+1)
	}
	if from <= to {
		wants = append(wants, Want{id.Replica, id.Epoch, from, to})
	}
	if len(wants) == 0 {
		return nil
	}
	blocks, err := w.store.read(id.Room, wants, math.MaxInt)
	if err != nil {
		return err
	}
	for _, b := range blocks {
		opened, err := block.Open(b.Data)
		if err != nil {
			return err
		} else if w.decoded[string(opened.Header())] {
			continue
		}
		spans, err := opened.SpansIn(w.memory)
		if err != nil {
			return err
		}
		w.decoded[string(opened.Header())] = true
		for _, span := range spans {
			of := RunID{id.Room, span.Replica, span.Epoch}
			w.spans[of] = append(w.spans[of], span)
		}
	}
	return nil
}

func byFirst(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) }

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
	slices.SortFunc(spans, byFirst)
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
