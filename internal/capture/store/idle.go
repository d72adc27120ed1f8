package store

import (
	"time"

	"example.com/splitpoint/history"
)

// growth says that a run had a position by some uptime. That stays true whatever the run takes later.
type growth struct {
	to history.Pos
	by time.Duration
}

// LastArrival says that a position of a run reached this store at least so long ago.
type LastArrival struct {
	Run RunID
	Pos history.Pos
	Ago time.Duration
}

// LastArrivals returns the last record that a recorder is known to have sent of each log's newest run, unless it has expired.
// That is known only while the room is in memory, and rests on no wall clock.
func (s *Store) LastArrivals(room string) (arrivals []LastArrival) {
	r := s.rooms.resident(room, false)
	if r == nil {
		return nil
	}
	defer r.mu.Unlock()
	now := s.clock.uptime()
	for i := range r.runs {
		run := &r.runs[i]
		isNewest := i+1 == len(r.runs) || r.runs[i+1].replica != run.replica
		if isNewest && run.grew.to > run.held.Expired {
			arrivals = append(arrivals, LastArrival{RunID{room, run.replica, run.epoch}, run.grew.to, now - run.grew.by})
		}
	}
	return arrivals
}
