package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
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

// Saver tells how far a log is saved, or Excused. Any goroutine may ask.
type Saver interface{ Saved() history.Pos }

// Excused takes a record out of the figures, since its sender has been made to fail.
const Excused = history.Pos(math.MaxUint64)

// sample is a record whose acknowledgement is timed. It stands for those sent
// since the sample before it. Its times count from the start of the load.
type sample struct {
	log     Saver
	pos     history.Pos
	records int64
	// A wait runs from due, when the schedule wanted the record sent, so that
	// a sender that is held up hides no delay.
	due, sent, saved time.Duration
}

// sampler picks the records to time. They are a random number apart, so that they don't keep to one replica.
type sampler struct{ every, gap, left int64 }

func newSampler(t Traffic) sampler {
	const samplesPerSecond = 5000
	return sampler{every: 1 + int64(t.simulatedRate()*t.speed())/int64(t.Shards)/samplesPerSecond, gap: 1, left: 1}
}

// count passes a record. If that is a sample, it returns how many it stands for.
func (s *sampler) count() (records int64) {
	s.left--
	if s.left > 0 {
		return 0
	}
	records, s.gap = s.gap, 1+rand.Int64N(2*s.every-1)
	s.left = s.gap
	return records
}

// ackTimer times the acknowledgements of sampled records.
type ackTimer struct {
	traffic  *Traffic
	patience time.Duration // for one acknowledgement
	start    time.Time
	unsaved  atomic.Int64 // records
	through  atomic.Int64 // the moment up to which every sample is saved

	adding sync.Mutex // apart from mu, so that players never wait for a poll
	added  []sample

	mu      sync.Mutex
	pending []sample
	saved   []sample // in order of saved
}

func (t *ackTimer) now() time.Duration { return time.Since(t.start) }

// due returns when to send what happens at some time by the rooms' clock. Flat out, that is now.
func (t *ackTimer) due(simulated time.Duration) time.Duration {
	if t.traffic.Rate == 0 {
		return t.now()
	}
	speed := t.traffic.speed()
	inSurge := min(max(0, float64(simulated-t.traffic.WarmUp)), float64(t.traffic.Duration)*speed)
	return simulated - time.Duration(inSurge-inSurge/speed)
}

func (t *ackTimer) add(s sample) {
	t.unsaved.Add(s.records)
	t.adding.Lock()
	defer t.adding.Unlock()
	s.sent = t.now()
	t.added = append(t.added, s)
}

// watch notes acknowledgements until the context ends.
func (t *ackTimer) watch(ctx context.Context) error {
	for waited := time.Duration(0); waited < t.patience; waited = t.now() - time.Duration(t.through.Load()) {
		// Long waits mean many samples to poll, and need less precision.
		if err := wait.For(ctx, min(max(pollEvery, waited/100), 50*pollEvery)); err != nil {
			return err
		}
		t.through.Store(int64(t.poll()))
	}
	return fmt.Errorf("a record has waited %v for its acknowledgement", t.patience)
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
		saved := s.log.Saved()
		if saved < s.pos {
			return false
		}
		if saved != Excused {
			s.saved, s.log = now, nil
			t.saved = append(t.saved, s)
		}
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

// Acks times the acknowledgements of a sample of records. Unlike a trial's figures, its own don't wait for those that are late.
type Acks struct{ timer *ackTimer }

// WatchAcks times records until the context ends. Its moments count from start.
func WatchAcks(ctx context.Context, start time.Time) *Acks {
	timer := &ackTimer{start: start, patience: math.MaxInt64}
	go timer.watch(ctx) //nolint:errcheck // only the context ends it
	return &Acks{timer}
}

// Add times a record that was just appended, and stands for so many.
func (a *Acks) Add(log Saver, pos history.Pos, records int64) {
	a.timer.add(sample{log: log, pos: pos, records: records, due: a.timer.now()})
}

// Stretch is how capture did between two moments.
type Stretch struct {
	Saved int64 // records
	// Waits are those of the records that were due. One that is still unsaved counts with its wait so far.
	Waits Spread[time.Duration]
	// Behind is the age of the oldest unsaved record at the end.
	Behind time.Duration
	// Due counts the records that were due, and Prompt those of them that waited under two seconds.
	Due, Prompt int64
}

// Between sums up what is known so far.
func (a *Acks) Between(from, to time.Duration) (sum Stretch) {
	t := a.timer
	t.mu.Lock()
	saved, pending, now := t.saved, slices.Clone(t.pending), t.now()
	t.mu.Unlock()
	var waits []time.Duration
	note := func(s *sample, waitedUntil time.Duration) {
		if s.due >= from && s.due < to {
			waits, sum.Due = append(waits, waitedUntil-s.due), sum.Due+s.records
			if waitedUntil-s.due < 2*time.Second {
				sum.Prompt += s.records
			}
		}
		if waitedUntil >= to {
			sum.Behind = max(sum.Behind, to-s.due)
		}
	}
	for i := sort.Search(len(saved), func(i int) bool { return saved[i].saved >= from }); i < len(saved); i++ {
		if saved[i].saved < to {
			sum.Saved += saved[i].records
		}
		note(&saved[i], saved[i].saved)
	}
	for i := range pending {
		note(&pending[i], now)
	}
	sum.Waits = SpreadOf(waits)
	return sum
}
