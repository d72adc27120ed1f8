package store

import (
	"context"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/pack"
)

// Refusal says that one run of a pack was not taken.
type Refusal struct {
	Index int
	Err   error // ErrFenced or ErrConflict
}

var decoders = sync.Pool{New: func() any { return new(pack.Decoder) }}

// Append stores a pack, and returns once all its runs but the refused are
// durable and can be read. Runs may leave holes, and repeat what is held.
// While memory is full it waits, which is how a node pushes back.
func (s *Store) Append(ctx context.Context, packed []byte) (refused []Refusal, err error) {
	if err := s.enterToWrite(); err != nil {
		return nil, err
	}
	defer s.leave()
	if err := s.awaitMemory(ctx); err != nil {
		return nil, err
	}
	decoder := decoders.Get().(*pack.Decoder)
	defer decoders.Put(decoder)
	runs, err := decoder.Decode(packed)
	if err != nil {
		return nil, err
	}
	err = s.logged(packEntry, packed, func(pin uint64) error {
		return s.takeRuns(runs, func(r *room, i int) error {
			if err := s.take(r, &runs[i], pin, true); err != nil {
				refused = append(refused, Refusal{Index: i, Err: err})
			}
			return nil
		})
	})
	return refused, err
}

func (s *Store) awaitMemory(ctx context.Context) error {
	roomy := func() bool { return s.backlog.bytes.Load() < s.backlog.limit }
	if roomy() {
		return nil
	}
	return s.backlog.await(ctx, s.failed, roomy)
}

// takeRuns calls take for each run, with its room locked.
func (s *Store) takeRuns(runs []pack.Run, take func(r *room, i int) error) error {
	var records, bytes int
	for i := range runs {
		r, err := s.lock(runs[i].Room)
		if err != nil {
			return err
		}
		known := len(r.runs) > 0
		if err = take(r, i); err == nil && !known {
			err = s.index.save(r, nil) // so that Rooms lists it
		}
		r.mu.Unlock()
		if err != nil {
			return err
		}
		records += len(runs[i].Contents)
		for _, content := range runs[i].Contents {
			bytes += len(content)
		}
	}
	s.records.Add(int64(records))
	s.backlog.arrived.Add(int64(bytes))
	return nil
}

// take adds what is new in a decoded run to a locked room, or says why not.
func (s *Store) take(r *room, arrived *pack.Run, pin uint64, heedFence bool) error {
	i, found := r.find(arrived.Replica, arrived.Epoch)
	for later := i; heedFence && later < len(r.runs) && r.runs[later].replica == arrived.Replica; later++ {
		if r.runs[later].epoch > arrived.Epoch && r.runs[later].claim != nil {
			return ErrFenced
		}
	}
	if !found {
		r.run(arrived.Replica, arrived.Epoch)
	}
	run, whole := &r.runs[i], extentOfRun(arrived)
	if run.held.contradicts(&whole, arrived.Chains) {
		return ErrConflict
	}
	var buffer [2]Stretch
	for _, lacked := range run.held.lacks(buffer[:0], whole.From, whole.To) {
		for from := lacked.From; from <= lacked.To; {
			windowEnd := history.Pos(windowOf(from)+1) * windowPositions
			part := arrived
			if to := min(lacked.To, windowEnd); from > whole.From || to < whole.To {
				sliced := arrived.Slice(from, to)
				part = &sliced
			}
			s.draft(r, run.replica, part, pin)
			run.held.add(extentOfRun(part))
			if from = part.Last() + 1; from > windowEnd {
				s.sealPassed(r)
			}
		}
		s.feed.note(r)
	}
	return nil
}

// draft adds records of one window to the draft that suits them.
func (s *Store) draft(r *room, replica string, part *pack.Run, pin uint64) {
	window := windowOf(part.First)
	var d *draft
	for _, candidate := range slices.Backward(r.drafts) {
		if candidate.sealed {
			continue
		}
		if candidate.low <= window && window <= candidate.high {
			d = candidate
			break
		}
		if candidate.records < smallDraft {
			d = candidate
		}
	}
	if d == nil {
		d = &draft{room: r, low: window, high: window, pin: pin}
		r.drafts = append(r.drafts, d)
		s.backlog.enlist(d)
	} else if pin < d.pin {
		s.backlog.repin(d, pin)
	}
	d.low, d.high = min(d.low, window), max(d.high, window)
	d.add(replica, part)
	if size := d.size(); size != d.counted {
		s.backlog.bytes.Add(size - d.counted)
		d.counted = size
	}
	if d.full() {
		s.backlog.seal(d)
	}
}

// sealPassed seals the drafts whose windows every replica has passed. Waiting
// for the slowest puts all copies of an event in one block, which stores it once.
func (s *Store) sealPassed(r *room) {
	slowest := history.Pos(history.MaxPos)
	for i := range r.runs {
		newest := i+1 == len(r.runs) || r.runs[i+1].replica != r.runs[i].replica
		if extents := r.runs[i].held.Extents; newest && len(extents) > 0 {
			slowest = min(slowest, extents[len(extents)-1].To)
		} else if newest {
			return
		}
	}
	for _, d := range r.drafts {
		if d.high < windowOf(slowest+1) && d.records >= smallDraft {
			s.backlog.seal(d)
		}
	}
}
