package store

import (
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/field"
)

// clock is what retention goes by. It starts out as the wall clock, but then runs
// steadily, so that a wall clock which leaps can't expire records early. Only the
// time between two runs has to come from the wall clock, and little of it counts.
type clock struct {
	began, steady time.Time // at the start: the monotonic clock, and this one
	saved         atomic.Int64
}

// mostDowntime is the share of the retention that one stop can count for.
const mostDowntime = 16

// Now returns the time by the clock of Block.Arrived.
func (s *Store) Now() time.Time { return s.clock.steady.Add(time.Since(s.clock.began)) }

// startClock goes on from the last reading in the index: this clock's, and the wall clock's.
func (s *Store) startClock() error {
	wall := s.options.Now().Round(0)
	s.clock.began, s.clock.steady = time.Now(), wall
	saved, err := s.index.get([]byte(clockKey))
	if saved != nil {
		in := field.NewReader(saved)
		steady, then := time.Unix(0, int64(in.Uint())), time.Unix(0, int64(in.Uint()))
		s.clock.steady = steady.Add(min(max(wall.Sub(then), 0), s.options.Retention/mostDowntime))
	}
	if err != nil {
		return err
	}
	return s.saveClock()
}

// saveClock has the reading made durable often enough that a crash holds the clock back by little.
func (s *Store) saveClock() error {
	now := s.Now().UnixNano()
	if now-s.clock.saved.Load() > s.retention.Load()/periods {
		s.clock.saved.Store(now)
		defer s.unflushed.Store(true)
	}
	return s.index.set([]byte(clockKey), field.Uints(nil, uint64(now), uint64(s.options.Now().UnixNano())))
}
