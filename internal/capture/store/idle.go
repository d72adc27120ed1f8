package store

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
)

// growth says that a run had a position by some uptime. That stays true whatever the run takes later.
type growth struct {
	to history.Pos
	by time.Duration
}

// A record's own time can't prove that a pause lasted, since its clock may have stepped. So each run remembers how far
// it had come before its room's last few pauses, which spares a question about an old skip most of its wait.
const (
	leastPause = 2 * time.Second
	keptPauses = 4
)

// noteArrival must come before a locked room takes more records.
func (r *room) noteArrival(now time.Duration) {
	if now-r.aheadBy >= leastPause {
		r.notePause()
	}
	r.aheadBy = max(r.aheadBy, now)
}

func (r *room) notePause() {
	if len(r.runs) >= crowd { // most are past, and finding the others isn't worth it
		return
	}
	r.catchUp()
	for i := range r.runs {
		if run := &r.runs[i]; run.grew.to != run.paused[0].to {
			copy(run.paused[1:], run.paused[:])
			run.paused[0] = run.grew
		}
	}
}

// LastArrival says that a position of a run reached this store at least so long ago.
type LastArrival struct {
	Run RunID
	Pos history.Pos
	Ago time.Duration
}

// LastArrivals returns the last record that a recorder is known to have sent of each log's newest run, and the last before some pauses, unless they have expired.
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
		if !isNewest {
			continue
		}
		for _, g := range slices.Compact(append([]growth{run.grew}, run.paused[:]...)) {
			if g.to > run.held.Expired {
				arrivals = append(arrivals, LastArrival{RunID{room, run.replica, run.epoch}, g.to, now - g.by})
			}
		}
	}
	return arrivals
}
