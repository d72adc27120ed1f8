package store

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/frame"
)

const regroupEvery = 250 * time.Millisecond

// shelved is a block that has been written, and what the index needs to know of it.
type shelved struct {
	at      location
	room    string
	extents []block.Extent
	draft   *draft // if it was made here
}

// regroup turns drafts into blocks until the store stops. One batch is
// encoded while the one before it is synced and filed.
func (s *Store) regroup() {
	batches := make(chan []shelved, 2)
	defer close(batches)
	s.workers.Go(func() {
		for batch := range batches {
			if s.Err() == nil {
				_ = s.fail(s.fileBatch(batch))
			}
		}
	})
	ticker := time.NewTicker(regroupEvery)
	defer ticker.Stop()
	for s.Err() == nil && s.stopped.Err() == nil {
		s.sealDue(false)
		if drafts := s.backlog.takeReady(s.options.Memory / 32); len(drafts) > 0 {
			if batch, err := s.shelveDrafts(drafts); s.fail(err) == nil {
				batches <- batch
			}
			continue
		}
		select {
		case <-ticker.C:
		case <-s.backlog.wake:
		case <-s.stopped.Done():
		}
	}
}

// sealDue seals the drafts that are due, or all.
func (s *Store) sealDue(all bool) {
	now := s.backlog.clock()
	for d := s.backlog.nextDue(now, all); d != nil; d = s.backlog.nextDue(now, all) {
		d.room.mu.Lock()
		if !d.sealed && !all {
			s.handOn(d)
		}
		s.seal(d)
		d.room.mu.Unlock()
	}
}

func (s *Store) shelveDrafts(drafts []*draft) ([]shelved, error) {
	// In the order of the index, whose next insertion is then close to the last.
	slices.SortStableFunc(drafts, func(a, b *draft) int { return strings.Compare(a.room.name, b.room.name) })
	batch, now := make([]shelved, len(drafts)), s.Now()
	var next atomic.Int64
	var encoders errgroup.Group
	// Appends and reads keep a core to themselves.
	for range min(len(drafts), max(runtime.GOMAXPROCS(0)-1, 1)) {
		encoders.Go(func() (err error) {
			var framed []byte
			for i := next.Add(1) - 1; i < int64(len(drafts)); i = next.Add(1) - 1 {
				d := drafts[i]
				d.room.mu.Lock()
				whole, _ := d.view(func(*piece) bool { return true })
				d.room.mu.Unlock()
				if framed, err = whole.encode(frame.Begin(framed[:0])); err != nil {
					return err
				}
				opened, err := block.Open(framed[frame.HeadSize:])
				if err != nil {
					return err
				}
				batch[i] = shelved{room: opened.Room, extents: opened.Extents, draft: d}
				if batch[i].at, err = s.shelf.put(framed, now); err != nil {
					return err
				}
				runtime.Gosched()
			}
			return nil
		})
	}
	return batch, encoders.Wait()
}

// fileBatch makes blocks durable, and only then lets the index point at them.
func (s *Store) fileBatch(batch []shelved) error {
	if err := s.shelf.sync(); err != nil {
		return err
	}
	drafts := make([]*draft, len(batch))
	for i, b := range batch {
		r := b.draft.room
		drafts[i] = b.draft
		r.mu.Lock()
		r.catchUp()
		r.disturbed = true
		var err error
		if !r.gone {
			err = s.file(r, b)
		} else {
			err = s.shelf.update(b.at.file, func(f *blockFile) { f.waste += frame.HeadSize + int64(b.at.size) })
		}
		r.drafts = slices.DeleteFunc(r.drafts, func(d *draft) bool { return d == b.draft })
		r.mu.Unlock()
		if err != nil {
			return err
		}
		s.shelf.filed(b.at)
		s.letGo(b.draft)
	}
	s.backlog.discharge(drafts)
	return nil
}

// file enters what is new in a room's durable blocks in the index. It needs the room's lock.
func (s *Store) file(r *room, blocks ...shelved) error {
	s.blocks.Add(int64(len(blocks)))
	return s.index.save(r, func(batch *pebble.Batch) {
		for _, b := range blocks {
			s.enterBlock(batch, r, b)
		}
	})
}

func (s *Store) enterBlock(batch *pebble.Batch, r *room, b shelved) {
	for i := range b.extents {
		span := &b.extents[i]
		run, extent := r.run(span.Replica, span.Epoch), extentOfSpan(span)
		if run.held.contradicts(&extent, nil) {
			s.options.Logger.Error("a block contradicts what is held", "room", r.name, "replica", span.Replica, "from", span.First, "to", span.Last)
			continue
		}
		for _, part := range run.filed.lacks(nil, span.First, span.Last) {
			e := entry{Stretch: part, at: b.at, latest: secondOf(span.MaxTime)}
			if first := slices.IndexFunc(span.Checkpoints, func(pos history.Pos) bool { return pos >= part.From }); first >= 0 && span.Checkpoints[first] <= part.To {
				e.checkpoint = span.Checkpoints[first]
			}
			e.put(batch, RunID{r.name, span.Replica, span.Epoch})
		}
		for _, pos := range span.Checkpoints {
			run.checkpointed = max(run.checkpointed, pos)
		}
		run.filed.add(extent)
		run.held.add(extent)
		if span.First <= run.filed.Expired && span.Last > run.filed.Expired {
			floor, _ := s.index.floor(RunID{r.name, span.Replica, span.Epoch}, run.filed.Expired)
			run.filed.expire(run.filed.Expired, floor.Chain)
			run.held.expire(run.filed.Expired, floor.Chain)
		}
	}
}

// trimIfDue waits for an eighth of the backlog's horizon, since each trim adds a table to the index.
func (s *Store) trimIfDue() {
	if now := s.backlog.clock(); now >= s.trimDue {
		s.trimDue = now + s.backlog.horizon/8
		_ = s.trim() // it has failed the store
	}
}

// trim frees the part of the write-ahead log that the index has taken in.
func (s *Store) trim() error {
	defer s.trimming.take()()
	needed := s.backlog.oldestPin(s.nextCommit)
	if needed == s.trimmed && !s.unflushed.Swap(false) {
		return nil
	}
	if err := s.index.set([]byte(replayKey), field.Uints(nil, needed)); err != nil {
		return s.fail(err)
	}
	if err := s.flushIndex(); err != nil {
		return err
	}
	s.trimmed = needed
	return s.fail(s.wal.Trim(needed))
}

// Flush puts everything appended so far into blocks, and frees the write-ahead log of it.
func (s *Store) Flush(ctx context.Context) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	return s.flush(ctx)
}

func (s *Store) flush(ctx context.Context) error {
	s.sealDue(true)
	if err := s.backlog.awaitSealed(ctx, s.failed); err != nil {
		return err
	}
	return s.trim()
}
