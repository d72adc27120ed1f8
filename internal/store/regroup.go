package store

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/frame"
)

const regroupEvery = 250 * time.Millisecond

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
				at, err := s.shelf.put(framed, now)
				if err != nil {
					return err
				}
				batch[i] = describeBlock(at, opened)
				batch[i].draft = d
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
	if err := s.saveRooms(); err != nil {
		return err
	}
	s.unflushed.Store(true)
	return s.trim()
}
