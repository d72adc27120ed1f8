package store

import (
	"sync/atomic"
	"time"
)

// Waits returns how long packs have lately waited for a core or for memory once they were on the
// disk, and how long they have taken in all. Both are zero while no packs come. It is quick.
func (s *Store) Waits() (queue, inAll time.Duration) {
	g, now := s.ingest, time.Now()
	return g.queued.mean(now, queueCounts), g.took.mean(now, packTimeCounts)
}

// IsPressed reports whether the making of blocks has fallen behind, so that packs will soon wait for memory. It is quick.
func (s *Store) IsPressed() bool { return s.backlog.isPressed() }

const (
	// A measure counts for so long when no packs come.
	queueCounts, packTimeCounts = 250 * time.Millisecond, time.Second
	// About so many packs make a measure. That of the queue must follow it closely, since work is let in by it.
	packsOfQueue, packsOfPackTime = 4, 32
)

// lately is a mean of times that forgets. An update that loses a race is no loss.
type lately struct {
	value atomic.Int64
	noted atomic.Pointer[time.Time]
}

// note takes in a time that ends now, as one of so many.
func (l *lately) note(began time.Time, of time.Duration) {
	now := time.Now()
	mean := l.mean(now, packTimeCounts)
	l.value.Store(int64(mean + (now.Sub(began)-mean)/of))
	l.noted.Store(&now)
}

func (l *lately) mean(now time.Time, counts time.Duration) time.Duration {
	if noted := l.noted.Load(); noted == nil || now.Sub(*noted) > counts {
		return 0
	}
	return time.Duration(l.value.Load())
}
