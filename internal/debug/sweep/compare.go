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

const (
	// A page gets a goroutine for each comparerBytes, up to comparers. They may all wait for a reducer command.
	comparers, comparerBytes = 8, 256 << 10
	// Replays are made once there are so many, or they take so much, and at a page's end.
	batchReplays, batchBytes = 512, 1 << 20
)

const (
	errHung     calm.Alarm = "the reducer takes too long"
	errPanicked calm.Alarm = "the comparison has panicked"
)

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
			c := comparer{Sweeper: s, batches: map[string]*batch{}}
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
	batches map[string]*batch // by the prefix of their reducer
}

// batch is the replays that some rooms owe to one reducer.
type batch struct {
	replays calm.Replays
	debts   []debt
}

var batches = sync.Pool{New: func() any { return new(batch) }}

type debt struct {
	room  *room
	watch *watch
	owed  calm.Owed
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
		b = batches.Get().(*batch)
		c.batches[prefix] = b
	}
	w.mu.Lock()
	if w.room != nil {
		var out calm.Outcome
		err := guarded(func() (err error) {
			w.room.NoteSplits(w.hasSplit.Load())
			if err = c.tellExpectations(r, w); err == nil {
				out, err = take(&b.replays)
			}
			return err
		})
		if c.noteOutcome(r, w, filed, out, err) && out.Owed.Len() > 0 {
			b.debts = append(b.debts, debt{r, w, out.Owed})
		}
	}
	w.mu.Unlock()
	if b.replays.Len() >= batchReplays || b.replays.Bytes() >= batchBytes {
		c.settle(ctx, prefix)
	}
}

func (c *comparer) finish(ctx context.Context) {
	for prefix := range c.batches {
		c.settle(ctx, prefix)
	}
}

// settle makes a batch's replays. Those that aren't done in time are left to go on by themselves, and their rooms to visits.
func (c *comparer) settle(ctx context.Context, prefix string) {
	b, reducer := c.batches[prefix], c.options.Watcher.Reducers[prefix]
	if delete(c.batches, prefix); len(b.debts) == 0 {
		b.release()
		return
	}
	replaying, done := context.WithTimeout(ctx, slowAfter)
	defer done()
	debts, results := b.debts, make(chan error, len(b.debts))
	go func() {
		defer done()
		_ = guarded(func() error { b.replays.RunTogether(reducer); return nil }) // Check meets a panic again, and ties it to its room
		for i := 0; i < len(debts) && replaying.Err() == nil; i++ {
			results <- guarded(func() error { return b.replays.Check(reducer, debts[i].owed) })
		}
	}()
	<-replaying.Done()

	c.mu.Lock()
	defer c.mu.Unlock()
	now, checked := time.Now(), len(results)
	if checked == len(b.debts) { // or else the reducer may still have its records
		defer b.release()
	}
	for i, d := range b.debts {
		err := error(errHung)
		if i < checked {
			err = <-results
		}
		c.status.Replayed += uint64(d.owed.Len())
		switch {
		case d.room.watch != d.watch:
		case errors.Is(err, calm.ErrReplay):
			d.room.debts--
			c.noteDifference(d.room, calm.ErrReplay, now)
		case err != nil:
			c.endWatch(d.room, err, now)
		default:
			d.room.debts--
			c.markIfDue(d.room, now)
		}
	}
}

func (b *batch) release() {
	b.replays.Reset()
	b.debts = slices.Delete(b.debts, 0, len(b.debts))
	batches.Put(b)
}

// guarded turns a panic into an alarm. A visit meets it again, and reports it.
func guarded(work func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errPanicked
		}
	}()
	return work()
}
