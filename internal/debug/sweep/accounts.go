package sweep

import (
	"cmp"
	"time"
)

// account is what the visits for one reason have cost.
type account struct {
	visits       uint64
	took         time.Duration
	fresh, fetch int // records: those that the stream had counted since the last visit, and those that the nodes sent
}

// standing says why a room's changes get visits. It needs s.mu.
func (s *Sweeper) standing(r *room) string {
	switch f := s.files[r.name]; {
	case s.streamFor(r) == nil:
		return "there is no stream"
	case f.hasSplits():
		return "it has a listed split"
	case f.isTroubled():
		return "it is listed for something else"
	case r.failures > 0:
		return "its last visit failed"
	case r.unwatched && r.watch == nil:
		return "it awaits a seed"
	case r.unwatched:
		return "it warms up, or an event still waits"
	case r.doubted.IsZero():
		return "it has had no block yet, or a node has listed it"
	}
	return "it has yet to be found clear"
}

// takeReason returns that of a visit which is about to begin.
func (s *Sweeper) takeReason(r *room, from *lane) (why string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if why, r.referredFor = r.referredFor, ""; s.storesMarks(from) {
		why = cmp.Or(why, marksDue)
	}
	return cmp.Or(why, s.standing(r))
}

// charge needs s.mu.
func (s *Sweeper) charge(why string, took time.Duration, fresh, fetched int) {
	a := s.accounts[why]
	s.accounts[why] = account{a.visits + 1, a.took + took, a.fresh + fresh, a.fetch + fetched}
}
