package bench

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
)

const (
	pollEvery = time.Millisecond // or a hundredth of the longest wait: what the measurement itself may add
	patience  = 2 * time.Minute  // for one acknowledgement
)

// sample is a record whose acknowledgement is timed. It stands for those sent
// since the sample before it. Its times count from the start of the load.
type sample struct {
	log     Log
	pos     history.Pos
	records int64
	// A wait runs from due, when the schedule wanted the record sent, so that
	// a sender that is held up hides no delay.
	due, sent, saved time.Duration
}

// ackTimer times the acknowledgements of sampled records.
type ackTimer struct {
	start   time.Time
	unsaved atomic.Int64 // records
	through atomic.Int64 // the moment up to which every sample is saved
	held    atomic.Int64 // nanoseconds, summed over players that waited for unsaved to fall

	adding sync.Mutex // apart from mu, so that players never wait for a poll
	added  []sample

	mu      sync.Mutex
	pending []sample
	saved   []sample // in order of saved
}

func (t *ackTimer) now() time.Duration { return time.Since(t.start) }

func (t *ackTimer) add(s sample) {
	t.unsaved.Add(s.records)
	t.adding.Lock()
	defer t.adding.Unlock()
	s.sent = t.now()
	t.added = append(t.added, s)
}

// watch notes acknowledgements until the context ends.
func (t *ackTimer) watch(ctx context.Context) error {
	for waited := time.Duration(0); waited < patience; waited = t.now() - time.Duration(t.through.Load()) {
		// Long waits mean many samples to poll, and need less precision.
		if err := wait.For(ctx, min(max(pollEvery, waited/100), 50*pollEvery)); err != nil {
			return err
		}
		t.through.Store(int64(t.poll()))
	}
	return errors.New("a record has waited two minutes for its acknowledgement")
}

// poll returns the moment up to which every sample is saved.
func (t *ackTimer) poll() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.adding.Lock()
	now := t.now()
	t.pending, t.added = append(t.pending, t.added...), t.added[:0]
	t.adding.Unlock()
	t.pending = slices.DeleteFunc(t.pending, func(s sample) bool {
		if s.log.Saved() < s.pos {
			return false
		}
		s.saved, s.log = now, nil
		t.saved = append(t.saved, s)
		t.unsaved.Add(-s.records)
		return true
	})
	if len(t.pending) == 0 {
		return now
	}
	return t.pending[0].sent
}

// between waits until all that was sent before to is saved. It returns the
// records that were saved between the two moments, and the waits of those sent between them.
func (t *ackTimer) between(ctx context.Context, from, to time.Duration) (Capture, error) {
	for time.Duration(t.through.Load()) < to {
		if err := wait.For(ctx, 20*pollEvery); err != nil {
			return Capture{}, err
		}
	}
	t.mu.Lock()
	samples := t.saved
	t.mu.Unlock()
	c := Capture{Elapsed: to - from}
	var waits, delays []time.Duration
	for _, s := range samples[sort.Search(len(samples), func(i int) bool { return samples[i].saved >= from }):] {
		if s.saved < to {
			c.Records += s.records
		}
		if s.sent >= from && s.sent < to {
			waits, delays = append(waits, s.saved-s.due), append(delays, s.sent-s.due)
		}
	}
	c.Waits, c.Delays = SpreadOf(waits), SpreadOf(delays)
	return c, nil
}
