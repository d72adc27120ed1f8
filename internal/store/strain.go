package store

import (
	"sync/atomic"
	"time"
)

const (
	// A pack that waits this long, and not for the disk, shows that the node is short of cores.
	strainFrom  = 25 * time.Millisecond
	strainLasts = 250 * time.Millisecond
)

// strain tells work that can wait whether it should.
type strain struct{ last atomic.Pointer[time.Time] }

// note takes in a pack's wait, which ends now.
func (s *strain) note(began time.Time) {
	if time.Since(began) > strainFrom {
		s.last.Store(new(time.Now()))
	}
}

func (s *strain) felt() bool {
	last := s.last.Load()
	return last != nil && time.Since(*last) < strainLasts
}
