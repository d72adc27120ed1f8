package visit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/format/source"
)

const (
	// keyWorkBytes is about what it takes to judge and list a key of a state, if it differs.
	keyWorkBytes = 1 << 10
	// A visit that has booked less than lightWorkBytes never waits, so heavy rooms hold up only each other.
	lightWorkBytes = 2 << 20
	// One that has asked for nothing in stalledAfter may hang, and is no longer waited for.
	stalledAfter = 10 * time.Second
)

// workspace is the memory that visits work in, besides what their rooms keep.
// Of those that need much, the first to say so that hasn't stalled never waits, and so all get their turn.
type workspace struct {
	mu      sync.Mutex
	booked  uint64
	records uint64        // of all bookings
	heavy   []*booking    // in the order in which they came
	freed   chan struct{} // is closed when one of those ends
}

// book begins a visit's part of the sweeper's workspace.
func (s *Sweeper) book() *booking {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := cmp.Or(s.MemoryBytes, defaultMemoryBytes)
	return &booking{space: &s.space, limit: all / 4, spare: (all - s.weight) / 2, cacheBytes: lightCacheBytes}
}

// booking is one visit's part of a workspace.
type booking struct {
	space          *workspace
	limit          uint64 // of all bookings
	spare          uint64 // what their records may take besides, since the rooms don't
	wanted, booked uint64
	asked          time.Time
	// Of the records that it has read, it holds only a cache and a read.
	records, cacheBytes uint64
}

// add waits until there is room for some more bytes.
func (b *booking) add(ctx context.Context, bytes uint64) error {
	for freed := b.try(bytes); freed != nil; freed = b.try(0) {
		select {
		case <-freed:
		case <-time.After(stalledAfter / 4):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// try returns what to wait for if there is no room.
func (b *booking) try(bytes uint64) <-chan struct{} {
	w := b.space
	w.mu.Lock()
	defer w.mu.Unlock()
	b.asked = time.Now()
	// States are let go as a backlog is read, so no visit holds all the space.
	if b.wanted = min(b.wanted+bytes, b.limit/2); b.wanted < lightWorkBytes || b.wanted == b.booked {
		return nil
	}
	if !slices.Contains(w.heavy, b) {
		w.heavy = append(w.heavy, b)
	}
	first := slices.IndexFunc(w.heavy, func(other *booking) bool { return b.asked.Sub(other.asked) < stalledAfter })
	if total := w.booked + b.wanted - b.booked; total <= b.limit+min(w.records, b.spare) || w.heavy[first] == b {
		w.booked, b.booked = total, b.wanted
		return nil
	}
	if w.freed == nil {
		w.freed = make(chan struct{})
	}
	return w.freed
}

func (b *booking) addKeys(ctx context.Context, keys int) error {
	return b.add(ctx, keyWorkBytes*uint64(keys))
}

// addRecords is a source.Budget.
func (b *booking) addRecords(ctx context.Context, bytes int) error {
	b.space.mu.Lock()
	more := min(uint64(bytes), b.cacheBytes+source.ReadBytes-b.records)
	b.records, b.space.records = b.records+more, b.space.records+more
	b.space.mu.Unlock()
	return b.add(ctx, more)
}

// enlargeCache returns the size of one for a long backlog.
func (b *booking) enlargeCache() int {
	b.space.mu.Lock()
	defer b.space.mu.Unlock()
	b.cacheBytes = max(b.cacheBytes, min(b.limit/2, heavyCacheBytes))
	return int(b.cacheBytes)
}

// end also turns away any read that outlives the visit.
func (b *booking) end() {
	w := b.space
	w.mu.Lock()
	defer w.mu.Unlock()
	w.booked, b.booked, b.limit = w.booked-b.booked, 0, 0
	w.records, b.records = w.records-b.records, b.cacheBytes+source.ReadBytes
	if i := slices.Index(w.heavy, b); i >= 0 {
		if w.heavy = slices.Delete(w.heavy, i, i+1); w.freed != nil {
			close(w.freed)
			w.freed = nil
		}
	}
}
