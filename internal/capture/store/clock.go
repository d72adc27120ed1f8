package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// clock is what retention goes by. It starts out as the wall clock, but then runs
// steadily, so that a wall clock which leaps can't expire records early. Only the
// time between two runs has to come from the wall clock, and little of it counts
// unless the node learns better (Store.CountStop).
type clock struct {
	began, steady time.Time     // at the start: the monotonic clock, and this one
	lastUsed      time.Time     // see Store.LastUsed
	lastLead      time.Duration // see Store.LastLead
	saved         atomic.Int64
	skipped       atomic.Int64 // how much more of the last stop counts than did at the start

	mu       sync.Mutex  // held while skipped changes
	isPinned atomic.Bool // a new record may have been dated by it, and so it skips no more
}

// mostDowntime is the share of the retention that one stop can count for.
const mostDowntime = 16

// mostLost is the share of the retention by which a crash can hold the clock back.
const mostLost = 64

// Now returns the time by the clock of Block.Arrived.
func (s *Store) Now() time.Time { return s.clock.now() }

// LastUsed returns the wall clock's last reading in the store as it was found, or the zero Time.
func (s *Store) LastUsed() time.Time { return s.clock.lastUsed }

// LastLead returns how far that reading was ahead of the store's own clock. Every release keeps both.
func (s *Store) LastLead() time.Duration { return s.clock.lastLead }

func (c *clock) now() time.Time { return c.steady.Add(c.uptime() + time.Duration(c.skipped.Load())) }

// Steady is Now without what CountStop has added, and so measures time that passes while the store is open.
func (s *Store) Steady() time.Time { return s.clock.steady.Add(s.clock.uptime()) }

// CountStop puts Now at least so far ahead of Steady, since the last stop has turned out to be that much longer.
// It does nothing once the store has been given records, which would then expire early.
func (s *Store) CountStop(longer time.Duration) {
	c := &s.clock
	if c.isPinned.Load() || int64(longer) <= c.skipped.Load() {
		return
	}
	_ = s.Flush(s.calls.closing) // so that what was replayed is dated before the stop. If that fails, it only stays longer.
	c.mu.Lock()
	if !c.isPinned.Load() {
		c.skipped.Store(max(int64(longer), c.skipped.Load()))
	}
	c.mu.Unlock()
	if s.calls.enter() == nil { // so that whatever the index is told from now on is never durable without it
		defer s.calls.leave()
		_ = s.health.Fail(s.saveClock())
	}
}

// pin comes before a record from outside is dated.
func (c *clock) pin() {
	if !c.isPinned.Load() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.isPinned.Store(true)
	}
}

// ArrivedAgo returns the Block.Arrived of a peer's block of some age.
func (s *Store) ArrivedAgo(age time.Duration) time.Time {
	s.clock.pin()
	return s.Now().Add(-age)
}

// Clock returns a Now that outlives the store, since a store that has failed can't save its reading.
// It is nil if the disk may have been changed for another.
func (s *Store) Clock() func() time.Time {
	if errors.Is(s.Err(), ErrStale) {
		return nil
	}
	began, steady := s.clock.began, s.clock.steady.Add(time.Duration(s.clock.skipped.Load()))
	return func() time.Time { return steady.Add(time.Since(began)) }
}

func (c *clock) uptime() time.Duration { return time.Since(c.began) }

// startClock goes on from Options.Clock, or else from the last reading in the index: this clock's, and the wall clock's.
func (s *Store) startClock() error {
	wall := s.options.Now().Round(0)
	s.clock.began, s.clock.steady = time.Now(), wall
	saved, err := s.index.Get([]byte(index.ClockKey))
	var steady time.Time
	if saved != nil {
		in := field.NewReader(saved)
		steady, s.clock.lastUsed = time.Unix(0, int64(in.Uint())), time.Unix(0, int64(in.Uint()))
		s.clock.lastLead = s.clock.lastUsed.Sub(steady)
	}
	if s.options.Clock != nil {
		s.clock.steady = s.options.Clock()
	} else if saved != nil {
		s.clock.steady = steady.Add(min(max(wall.Sub(s.clock.lastUsed), 0), s.options.Retention/mostDowntime))
	} else if err == nil {
		err = s.resumeFromBlocks()
	}
	if err != nil {
		return err
	}
	return s.saveClock()
}

// resumeFromBlocks is for an index that has lost its reading. The wall clock may
// have leapt by now, so the clock goes on from when the newest file was begun.
func (s *Store) resumeFromBlocks() error {
	found := errors.New("found")
	for _, f := range slices.Backward(s.shelf.list()) {
		info, err := s.options.FS.Stat(s.shelf.path(f.id))
		if err == nil {
			_, err = s.shelf.scan(f.id, 0, info.Size(), func(_ location, b Block) error {
				s.clock.steady = b.Arrived
				return found
			})
		}
		if errors.Is(err, found) {
			break
		} else if err != nil && !isLost(err) {
			return err
		}
	}
	return nil
}

// saveClock has the reading made durable often enough that a crash holds the clock back by little.
func (s *Store) saveClock() error {
	now := s.Now().UnixNano()
	if now-s.clock.saved.Load() > s.retention.Load()/mostLost {
		s.clock.saved.Store(now)
		defer s.log.noteBypass()
	}
	return s.index.Set([]byte(index.ClockKey), field.Uints(nil, uint64(now), uint64(s.options.Now().UnixNano())))
}
