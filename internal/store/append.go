package store

import (
	"cmp"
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
	// A pack is checked after its commit, so that it waits for the disk
	// compressed and is sorted while still in the cache. Replay checks it again.
	var invalid error
	err = s.logged(packEntry, packed, func(pin uint64) (err error) {
		refused, invalid, err = s.admit(packed, pin, false)
		return err
	})
	return refused, cmp.Or(err, invalid)
}

func (s *Store) awaitMemory(ctx context.Context) error {
	roomy := func() bool { return s.backlog.bytes.Load() < s.backlog.limit }
	if roomy() {
		return nil
	}
	return s.backlog.await(ctx, s.failed, roomy)
}

// intake is scratch space for one pack.
type intake struct {
	pack.Decoder
	runs   []pack.Run
	hashes []logHash
	rest   []int
}

var intakes = sync.Pool{New: func() any { return new(intake) }}

// admit checks a durable pack, and makes its runs readable.
func (s *Store) admit(packed []byte, pin uint64, replayed bool) (refused []Refusal, invalid, err error) {
	// A commit wakes hundreds of calls. Those that wait here take no memory, and
	// aren't ahead of a reader in the scheduler's queue.
	defer s.admitting.take()()
	in := intakes.Get().(*intake)
	defer intakes.Put(in)
	if in.runs, invalid = in.Decode(packed); invalid != nil {
		return nil, invalid, nil
	}
	var records, bytes int
	in.hashes = in.hashes[:0]
	for i := range in.runs {
		r := &in.runs[i]
		in.hashes, records = append(in.hashes, hashLog(r.Room, r.Replica)), records+len(r.Contents)
		for _, content := range r.Contents {
			bytes += len(content)
		}
	}
	s.records.Add(int64(records))
	s.backlog.arrived.Add(int64(bytes + records*recordCost))
	in.rest = s.stage.offer(in.runs, in.hashes, pin, replayed, in.rest[:0])
	for _, i := range in.rest {
		refusal, err := s.acceptInRoom(&in.runs[i], in.hashes[i], pin, replayed)
		if err != nil {
			return nil, nil, err
		} else if refusal != nil {
			refused = append(refused, Refusal{Index: i, Err: refusal})
		}
	}
	for full := true; full && err == nil; {
		full, err = s.drain(true)
	}
	return refused, nil, err
}

// acceptInRoom is the long way, for a run that can't be staged.
func (s *Store) acceptInRoom(arrived *pack.Run, h logHash, pin uint64, replayed bool) (refusal, err error) {
	if err := s.settle(arrived.Room); err != nil {
		return nil, err
	}
	r, err := s.lock(arrived.Room)
	if err != nil {
		return nil, err
	}
	defer r.mu.Unlock()
	fenced := r.fenced(arrived.Replica, arrived.Epoch)
	if fenced && !replayed {
		return ErrFenced, nil
	}
	if refusal = s.take(r, arrived, pin); refusal == nil && !fenced {
		// Not the arrived run's own end: packs may overtake each other.
		if extents := r.run(arrived.Replica, arrived.Epoch).held.Extents; len(extents) > 0 {
			last := &extents[len(extents)-1]
			s.stage.changeTips(func(t tips) { t.set(h, h.tip(arrived.Epoch, last.To, &last.Chain)) })
		}
	}
	return refusal, nil
}

// take adds what is new in a decoded run to a locked room, or fails with ErrConflict.
func (s *Store) take(r *room, arrived *pack.Run, pin uint64) error {
	if len(r.runs) == 0 { // so that Rooms lists it
		defer func() { _ = s.fail(s.index.save(r, nil)) }()
	}
	run, whole := r.run(arrived.Replica, arrived.Epoch), extentOfRun(arrived)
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
		s.milestones.note(r.name, lacked.From, lacked.To)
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
		d = &draft{room: r, pieces: make([]piece, 0, min(len(r.runs), 5)), low: window, high: window, pin: pin}
		if len(part.Contents) >= smallDraft/8 { // a hot room's drafts are all alike, and growing them holds up its other writers
			d.data, d.models = newBuffer(r.lastDraft.bytes), make([]uint64, r.lastDraft.models)
		} else {
			d.data = newBuffer(min(r.lastDraft.bytes/2, 64<<10))
		}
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
		newest := r.isNewest(i)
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
