package sweep

import (
	"time"
)

// favourAsked puts the rooms that someone has asked about before the others that await their first
// sweep, as all do under a new version of the marks. Unless mayBeOwed, one that isn't known needs none.
func (s *Sweeper) favourAsked(names []string, mayBeOwed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, name := range names {
		if s.rooms[name] == nil && mayBeOwed {
			s.noteRoom(name, true, now)
		}
		r := s.rooms[name]
		if r == nil || r.isAsked || !r.mayHaveBacklog() {
			continue
		}
		r.isAsked = true
		if r.began.IsZero() && r.failures == 0 {
			s.putForward(r, &s.backlog, now)
		}
	}
}

// mayHaveBacklog counts a backlog that is short so far: every long one begins so, and the busy lane may be full of those.
func (r *room) mayHaveBacklog() bool {
	return !r.unswept.IsZero() && (r.visited.IsZero() || r.slices > 0)
}

// takeForBacklog gives every other turn to the oldest room. The rest go to one that has been asked about, or else
// whose records differ, or else whose backlog may be the shortest.
func (l *lane) takeForBacklog() *room {
	rank := func(r *room) int {
		switch {
		case r.isAsked:
			return -2
		case r.isAlarmed && r.differs:
			return -1
		}
		return r.slices
	}
	next := 0
	for i := 0; i < len(l.queue) && !l.oldestsTurn; i++ {
		if rank(l.queue[i]) < rank(l.queue[next]) {
			next = i
		}
	}
	l.oldestsTurn = next > 0
	return l.take(next)
}
