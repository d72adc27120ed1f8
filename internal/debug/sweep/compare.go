package sweep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/calm"
	"example.com/splitpoint/internal/format/block"
)

// A page gets a goroutine for each comparerBytes, up to comparers. They may all wait for a reducer command.
const comparers, comparerBytes = 8, 256 << 10

// compareAll takes a page of blocks, whose ages are as of some time. It doesn't wait for a reducer that hangs.
func (s *Sweeper) compareAll(ctx context.Context, blocks []protocol.StreamBlock, asOf time.Time) {
	rooms, bytes := byRoom(blocks), 0
	for i := range blocks {
		bytes += len(blocks[i].Data)
	}
	var next atomic.Int64
	var working sync.WaitGroup
	for range min(1+bytes/comparerBytes, comparers, len(rooms)) {
		working.Go(func() {
			c := comparer{Sweeper: s, batches: map[string]*calm.Batch{}}
			for i := next.Add(1) - 1; i < int64(len(rooms)) && ctx.Err() == nil; i = next.Add(1) - 1 {
				for _, b := range rooms[i] {
					c.compare(ctx, b, asOf.Add(-b.Age))
				}
			}
			c.finish(ctx)
		})
	}
	working.Wait()
}

// byRoom keeps each room's blocks in order.
func byRoom(blocks []protocol.StreamBlock) (rooms [][]protocol.StreamBlock) {
	slices.SortStableFunc(blocks, func(a, b protocol.StreamBlock) int { return cmp.Compare(a.Room, b.Room) })
	for len(blocks) > 0 {
		count := 1
		for count < len(blocks) && blocks[count].Room == blocks[0].Room {
			count++
		}
		rooms, blocks = append(rooms, blocks[:count]), blocks[count:]
	}
	return rooms
}

// comparer is one goroutine's work on rooms' watches. It must finish.
type comparer struct {
	*Sweeper
	batches map[string]*calm.Batch // by the prefix of their reducer
}

func (c *comparer) compare(ctx context.Context, b protocol.StreamBlock, filed time.Time) {
	c.mu.Lock()
	r, w := c.watchOf(b.Room)
	c.mu.Unlock()
	if w == nil {
		c.countUncompared(r, b.Data)
		return
	}
	c.use(ctx, r, w, filed, func(replays *calm.Replays) (calm.Outcome, error) {
		return w.room.Take(calm.Arrival{Block: b.Data, At: filed, Logs: b.Logs, Others: b.Others, Closed: b.Closed}, replays)
	})
}

// countUncompared takes a block of a room that has no watch, or is nil. Its records have no marks either.
func (c *comparer) countUncompared(r *room, encoded []byte) {
	opened, err := block.Open(encoded)
	if r == nil || err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range opened.Extents {
		r.unmarked += opened.Extents[i].Len()
	}
	c.pressIfDue(r)
}

// use has a room's watch compare what a node had filed by some time, and acts on the outcome.
func (c *comparer) use(ctx context.Context, r *room, w *watch, filed time.Time, take func(*calm.Replays) (calm.Outcome, error)) {
	prefix := c.options.Watcher.Reducers.prefixOf(r.name)
	b := c.batches[prefix]
	if b == nil {
		b = calm.NewBatch()
		c.batches[prefix] = b
	}
	w.mu.Lock()
	if w.room != nil {
		var out calm.Outcome
		err := calm.Guarded(func() (err error) {
			w.room.NoteSplits(w.hasSplit.Load())
			if err = c.tellExpectations(r, w); err == nil {
				out, err = take(&b.Replays)
			}
			return err
		})
		if c.noteOutcome(r, w, filed, out, err) && out.Owed.Len() > 0 {
			owed, s := out.Owed, c.Sweeper
			b.Owe(owed, func(err error) { s.noteReplays(r, w, owed, err) })
		}
	}
	w.mu.Unlock()
	if b.IsFull() {
		c.settle(ctx, prefix)
	}
}

func (c *comparer) finish(ctx context.Context) {
	for prefix := range c.batches {
		c.settle(ctx, prefix)
	}
}

func (c *comparer) settle(ctx context.Context, prefix string) {
	c.settler.Settle(ctx, c.batches[prefix], c.options.Watcher.Reducers[prefix])
	delete(c.batches, prefix)
}

// noteReplays acts on the outcome of those that a block has owed.
func (s *Sweeper) noteReplays(r *room, w *watch, owed calm.Owed, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status.Replayed += uint64(owed.Len())
	switch now := time.Now(); {
	case r.watch != w:
	case errors.Is(err, calm.ErrReplay):
		r.debts--
		s.noteDifference(r, calm.ErrReplay, now)
	case err != nil:
		s.endWatch(r, err, now)
	default:
		r.debts--
		s.markIfDue(r, now)
	}
}
