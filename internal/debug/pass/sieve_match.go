package pass

// findMatch guesses which events wait where the window begins, and works out from that which do at its end.
func (s *sieve) findMatch(w *window) {
	s.findPast()
	var ends [siftedLanes]int
	for i := range s.rows {
		ends[i] = len(s.rows[i].cells)
	}
	s.queue = s.queue[:0]
	for id := range s.events {
		if e := &s.events[id]; !e.past && int(e.lanes) < len(s.rows) {
			s.block(int32(id))
		}
	}
	s.lacked = len(s.queue)
	firsts := s.blockFollowers(ends)
	for i := range s.rows {
		row, l := &s.rows[i], &w.lanes[i]
		for _, c := range row.cells[:row.fresh] {
			if e := &s.events[c.event]; !e.past {
				l.carried, l.carriedDigest = append(l.carried, c.offset), l.carriedDigest+e.digest
			}
		}
		for _, c := range row.cells[firsts[i]:] {
			if s.events[c.event].blocked {
				l.waiting = append(l.waiting, c.offset)
			}
		}
	}
}

func (s *sieve) findPast() {
	var ends [siftedLanes]int
	s.queue = s.queue[:0]
	for i := range s.rows {
		row := &s.rows[i]
		ends[i] = row.fresh
		for _, c := range row.cells[:row.fresh] {
			s.events[c.event].past = true
			if s.wasAwaited(i, c) {
				s.block(c.event)
			}
		}
	}
	s.blockFollowers(ends)
	for _, id := range s.queue {
		s.events[id].past, s.events[id].blocked = false, false
	}
}

// wasAwaited reports whether another lane lacked the event of a lane's earlier record, where the window begins.
func (s *sieve) wasAwaited(lane int, c cell) bool {
	if int(s.events[c.event].lanes) < len(s.rows) && s.waits(lane, c.offset) {
		return true
	}
	for i, place := range s.placesOf(c.event) {
		if int(place) > s.rows[i].fresh {
			return true
		}
	}
	return false
}

func (s *sieve) block(event int32) {
	if e := &s.events[event]; !e.blocked {
		e.blocked, s.queue = true, append(s.queue, event)
	}
}

// blockFollowers blocks all that follows a blocked event on a shared key, before some cell of each row.
// It links each row from there only as far back as it has to, and returns how far that was.
func (s *sieve) blockFollowers(ends [siftedLanes]int) (firsts [siftedLanes]int) {
	firsts = ends
	s.following, s.nexts = s.following[:0], sized(s.nexts, len(s.keys)*len(s.rows))
	clear(s.nexts)
	for n := 0; n < len(s.queue); n++ {
		event := s.queue[n]
		for i, place := range s.placesOf(event) {
			if place == 0 || int(place) > ends[i] {
				continue
			}
			cells := s.rows[i].cells
			for ; firsts[i] >= int(place); firsts[i]-- {
				s.link(i, &cells[firsts[i]-1])
			}
			for _, next := range s.following[cells[place-1].following:][:len(s.usesIn(s.events[event].uses))] {
				if next != 0 {
					s.block(next - 1)
				}
			}
		}
	}
	return firsts
}

// link notes the events that come next on a cell's keys. All the later cells of its row must have been linked.
func (s *sieve) link(lane int, c *cell) {
	c.following = int32(len(s.following))
	for _, use := range s.usesIn(s.events[c.event].uses) {
		next := &s.nexts[int(use.key)*len(s.rows)+lane]
		s.following = append(s.following, *next)
		*next = c.event + 1
	}
}
