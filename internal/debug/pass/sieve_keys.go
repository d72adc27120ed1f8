package pass

// damage is a key on which some lanes differ throughout a window.
type damage struct {
	key        int32
	start, end [siftedLanes]uint64
	supposition
}

// compareKeys groups the keys of the matched events, and finds all that hashes alone can say against a group.
func (s *sieve) compareKeys(w *window) {
	for i := range s.events {
		if e := &s.events[i]; e.matched() && (e.odd || e.uses.to > e.uses.from+1) {
			s.join(e)
		}
	}
	s.tangled, s.damaged = s.tangled[:0], s.damaged[:0]
	for i := range s.rows {
		s.findTangles(&w.lanes[i], i)
	}
	s.listStrands()
	for _, key := range s.tangled {
		if group := s.group(key); !group.unsure && !s.compareMatches(key) {
			group.unsure = true
		}
	}
}

// group returns the key that stands for another's group.
func (s *sieve) group(id int32) *siftedKey {
	for s.keys[id].group != id {
		s.keys[id].group = s.keys[s.keys[id].group].group
		id = s.keys[id].group
	}
	return &s.keys[id]
}

// groupOf returns nil for an event with no key.
func (s *sieve) groupOf(e *siftedEvent) *siftedKey {
	if e.uses.from == e.uses.to {
		return nil
	}
	return s.group(s.uses[e.uses.from].key)
}

func (s *sieve) join(e *siftedEvent) {
	root := s.groupOf(e)
	for _, use := range s.usesIn(e.uses) {
		other := s.group(use.key)
		root.unsure, root.tied = root.unsure || other.unsure || e.odd, root.tied || other != root
		other.group = root.group
	}
}

// findTangles notes the keys on which a lane has other records than the first, or another order.
// On the other keys it is enough that the first lane's uses follow on from each other.
func (s *sieve) findTangles(l *windowLane, lane int) {
	for _, c := range s.rows[lane].cells {
		e := &s.events[c.event]
		if !e.matched() {
			continue
		}
		l.lastMatched, l.matches = c.offset, true
		for u := e.uses.from; u < e.uses.to && !e.odd; u++ {
			use := &s.uses[u]
			k := &s.keys[use.key]
			if k.lane != int32(lane+1) {
				k.lane, k.last, k.value = int32(lane+1), -1, use.before
			}
			if lane == 0 {
				if use.before != k.value {
					s.group(use.key).unsure = true
				}
				use.previous, k.value, k.count = k.last, use.after, k.count+1
			}
			if !k.tangled && (e.differs || use.previous != k.last) {
				k.tangled, s.tangled = true, append(s.tangled, use.key)
			}
			k.last = c.event
		}
	}
}

func (s *sieve) listStrands() {
	var total int32
	for _, key := range s.tangled {
		k := &s.keys[key]
		k.strands = span{total, total}
		total += k.count * int32(len(s.rows))
	}
	s.strands = sized(s.strands, int(total))
	for i := 0; i < len(s.rows) && total > 0; i++ {
		for _, c := range s.rows[i].cells {
			if e := &s.events[c.event]; !e.matched() || e.odd {
				continue
			}
			uses := s.bodies[c.body].uses
			for u := uses.from; u < uses.to; u++ {
				if k := &s.keys[s.uses[u].key]; k.tangled {
					s.strands[k.strands.to] = u
					k.strands.to++
				}
			}
		}
	}
}

// strand lists a lane's matched uses of a tangled key.
func (s *sieve) strand(key int32, lane int) []int32 {
	k := &s.keys[key]
	return s.strands[k.strands.from+int32(lane)*k.count:][:k.count]
}

func (s *sieve) eventAt(use int32) *siftedEvent { return &s.events[s.bodies[s.uses[use].body].event] }

// compareMatches reports whether each use of a key follows on from the last, and any two lanes are equal at a match just if they began so.
// All lanes have the same events on it, so two can match only after as many.
func (s *sieve) compareMatches(key int32) bool {
	var strands [siftedLanes][]int32
	var start, digests [siftedLanes]uint64
	damaged := false
	for i := range s.rows {
		strands[i] = s.strand(key, i)
		start[i] = s.uses[strands[i][0]].before
		damaged = damaged || start[i] != start[0]
	}
	values := start
	for n := range strands[0] {
		for i := range s.rows {
			use := &s.uses[strands[i][n]]
			if use.before != values[i] {
				return false
			}
			values[i] = use.after
			digests[i] += s.eventAt(strands[i][n]).digest
			for j := range i {
				if digests[i] == digests[j] && (values[i] == values[j]) != (start[i] == start[j]) {
					return false
				}
			}
		}
	}
	if damaged {
		s.damaged = append(s.damaged, damage{key: key, start: start, end: values})
		s.keys[key].damage, s.group(key).damaged = int32(len(s.damaged)), true
	}
	return true
}
