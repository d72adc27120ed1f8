package sweep

import (
	"slices"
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

// takeAskedFirst takes the oldest room, but one that has been asked about gets every other turn.
func (l *lane) takeAskedFirst() *room {
	next := 0
	if !l.oldestsTurn {
		next = max(slices.IndexFunc(l.queue, func(r *room) bool { return r.isAsked }), 0)
	}
	l.oldestsTurn = next > 0
	return l.take(next)
}
