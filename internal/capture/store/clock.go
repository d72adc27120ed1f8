package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// clock is what retention goes by. It starts out as the wall clock, but then runs
// steadily, so that a wall clock which leaps can't expire records early. Only the
// time between two runs has to come from the wall clock, and little of it counts.
type clock struct {
	began, steady time.Time // at the start: the monotonic clock, and this one
	lastUsed      time.Time // see Store.LastUsed
	saved         atomic.Int64
}

// mostDowntime is the share of the retention that one stop can count for.
const mostDowntime = 16

// mostLost is the share of the retention by which a crash can hold the clock back.
const mostLost = 64

// Now returns the time by the clock of Block.Arrived.
func (s *Store) Now() time.Time { return s.clock.now() }

// LastUsed returns the wall clock's last reading in the store as it was found, or the zero Time.
func (s *Store) LastUsed() time.Time { return s.clock.lastUsed }

func (c *clock) now() time.Time { return c.steady.Add(c.uptime()) }

// Clock returns a Now that outlives the store, since a store that has failed can't save its reading.
// It is nil if the disk may have been changed for another.
func (s *Store) Clock() func() time.Time {
	if errors.Is(s.Err(), ErrStale) {
		return nil
	}
	began, steady := s.clock.began, s.clock.steady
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
