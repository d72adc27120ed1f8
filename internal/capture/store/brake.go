package store

import (
	"context"
	"sync/atomic"
)

// brake bounds the writes that the index holds in memory. Pebble's own stall would wait for a flush
// with no way out, and with a room's lock held, although a store that has failed makes no more.
type brake struct {
	failed context.Context
	batch  int64 // the bytes after which it asks for a flush, and waits for the one before

	written atomic.Int64 // since then
	turn    turn
	flushed <-chan struct{}
}

// unflushable is how many batches the index of a failed store may keep, so that it can still recover and serve.
const unflushable = 6

func (x index) awaitRoom(bytes int) error {
	b := x.brake
	if b.written.Add(int64(bytes)) < b.batch {
		return nil
	}
	defer b.turn.take()()
	if b.written.Load() < b.batch {
		return nil
	}
	if b.flushed != nil {
		select {
		case <-b.flushed:
		case <-b.failed.Done():
		}
	}
	if err := context.Cause(b.failed); err != nil {
		if b.written.Load() < unflushable*b.batch {
			return nil
		}
		return err
	}
	var err error
	b.flushed, err = x.db.AsyncFlush()
	b.written.Store(0)
	return err
}
