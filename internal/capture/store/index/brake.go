package index

import (
	"sync/atomic"

	"example.com/splitpoint/internal/base/wait"
)

// brake bounds the writes that the index holds in memory. Pebble's own stall would wait for a flush
// with no way out, and with a room's lock held, although a store that has failed makes no more.
type brake struct {
	batch int64 // the bytes after which it asks for a flush, and waits for the one before

	written atomic.Int64 // since then
	turn    wait.Turn
	flushed <-chan struct{}
}

// unflushable is how many batches the index of a failed store may keep, so that it can still recover and serve.
const unflushable = 6

func (x *Index) awaitRoom(bytes int) error {
	b := &x.brake
	if b.written.Add(int64(bytes)) < b.batch {
		return nil
	}
	defer b.turn.Take()()
	if b.written.Load() < b.batch {
		return nil
	}
	if b.flushed != nil {
		select {
		case <-b.flushed:
		case <-x.health.Context().Done():
		}
	}
	if err := x.health.Err(); err != nil {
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
