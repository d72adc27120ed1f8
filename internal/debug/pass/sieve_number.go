package pass

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// number is the sieve's feed. It works once on a record that lanes share, and reports whether it could take them all.
func (s *sieve) number(w *window) bool {
	expected := len(s.rows[0].Records)
	s.originIDs.reset(expected)
	s.eventIDs.reset(expected)
	s.keyIDs.reset(expected)
	s.named, s.events, s.bodies, s.keys = s.named[:0], s.events[:0], s.bodies[:0], s.keys[:0]
	s.uses, s.parents, s.places, s.clash = s.uses[:0], s.parents[:0], s.places[:0], false
	w.reset(len(s.rows))
	for i := range s.rows {
		if !s.numberRow(w, i) {
			return false
		}
	}
	return !s.clash
}

func (s *sieve) numberRow(w *window, lane int) bool {
	row, l := &s.rows[lane], &w.lanes[lane]
	row.cells, row.owns, row.heard, row.fresh = row.cells[:0], row.owns[:0], row.heard[:0], 0
	l.records = len(row.Records) - len(row.earlier)
	for j, r := range row.Records {
		offset := int32(j - len(row.earlier))
		ok := true
		switch {
		case r.Whole() || r.Kind == history.Restore:
			return false
		case r.Kind == history.Event && offset < 0:
			s.numberEarlier(l, lane, row.earlier[j], r)
		case r.Kind == history.Event:
			ok = s.numberEvent(l, lane, offset, r)
		case offset >= 0:
			ok = s.numberCheck(l, lane, offset, r)
		}
		if !ok {
			return false
		}
		if offset >= 0 && r.Extra != nil && r.Extra.OwnHash != "" {
			row.owns = append(row.owns, siftedOwn{r, l.applied, l.sum, offset})
		}
	}
	return true
}

// numberEarlier takes an event from before the window.
func (s *sieve) numberEarlier(l *windowLane, lane int, offset int32, r *history.Record) {
	row := &s.rows[lane]
	id := s.eventOf(row, r)
	if s.placesOf(id)[lane] != 0 {
		return
	}
	s.addCell(lane, offset, id, r)
	s.widen(row, l)
	dot := s.events[id].dot
	row.fresh, row.heard[dot.origin] = len(row.cells), max(row.heard[dot.origin], dot.seq)
}

// numberEvent reports whether an event makes no hole, and does no harm if it is a repeat.
func (s *sieve) numberEvent(l *windowLane, lane int, offset int32, r *history.Record) bool {
	row := &s.rows[lane]
	id := s.eventOf(row, r)
	s.widen(row, l)
	dot := s.events[id].dot
	top := &l.tops[dot.origin]
	switch {
	case dot.seq <= max(top.to, row.heard[dot.origin]):
		l.repeats = append(l.repeats, dot)
		return l.mention(dot) && s.isHarmless(lane, offset, r)
	case top.from == top.to:
		top.from = dot.seq - 1
	case dot.seq != top.to+1:
		return false
	}
	top.to = dot.seq
	b := s.addCell(lane, offset, id, r)
	s.widen(row, l)
	l.sum, l.applied = l.sum+b.sum, l.applied.Add(judge.Events{Size: 1, Digest: s.events[id].digest})
	for _, parent := range s.parents[b.parents.from:b.parents.to] {
		if !l.mention(parent) {
			return false
		}
	}
	return true
}

// mention reports whether the lane may have an event. It assumes so, unless the window shows otherwise.
func (l *windowLane) mention(dot siftedDot) bool {
	top := &l.tops[dot.origin]
	if top.from == top.to && top.to < dot.seq {
		*top = windowTop{dot.seq, dot.seq}
	}
	return dot.seq <= top.to
}

// widen gives a lane a place for each origin that has been named.
func (s *sieve) widen(row *siftedRow, l *windowLane) {
	for len(row.heard) < len(s.named) {
		row.heard, l.tops = append(row.heard, 0), append(l.tops, windowTop{})
	}
}

func (s *sieve) numberCheck(l *windowLane, lane int, offset int32, r *history.Record) bool {
	cut, err := history.ReadCut(s.origins, r.Extra.Cut)
	if err != nil {
		return false
	}
	for top := range cut.Tops() {
		dot := s.dotOf(s.origins.ID(top))
		s.widen(&s.rows[lane], l)
		if !l.mention(dot) {
			return false
		}
	}
	l.checks = append(l.checks, windowCheck{offset, r.Extra.State.Lo - l.sum})
	return true
}

// isHarmless reports whether a repeat finds each key as it was left, and leaves it so.
func (s *sieve) isHarmless(lane int, offset int32, r *history.Record) bool {
	return !r.Changed() && !slices.ContainsFunc(r.Changes, func(c history.Change) bool { return !s.wasLeft(lane, offset, c) })
}

func (s *sieve) wasLeft(lane int, offset int32, found history.Change) bool {
	row := &s.rows[lane]
	for _, r := range slices.Backward(row.Records[:len(row.earlier)+int(offset)]) {
		if r.Kind != history.Event && r.Extra.Listed {
			return false // it may say otherwise than the last event
		}
		if left := r.Change(found.Key); left != nil {
			return bytes.Equal(left.After, found.Before)
		}
	}
	left, err := s.recall(lane, offset, found.Key)
	return err == nil && left.Known && left.Hash == lineage.Hash(found.Key, found.Before)
}

func (s *sieve) dotOf(id history.ID) siftedDot {
	hash := xxh3.HashString(id.Origin)
	origin := s.originIDs.number(hash, 0)
	if int(origin) == len(s.named) {
		s.named = append(s.named, siftedOrigin{id.Origin, hash})
	} else if s.named[origin].name != id.Origin {
		s.clash = true
	}
	return siftedDot{origin, id.Seq}
}

// eventOf numbers a record's event. A new one has no body yet.
func (s *sieve) eventOf(row *siftedRow, r *history.Record) int32 {
	if len(row.cells) > 0 { // lanes mostly go on as the first did
		next := row.cells[len(row.cells)-1].event + 1
		if int(next) < len(s.events) && s.idOf(next) == r.ID {
			return next
		}
	}
	dot := s.dotOf(r.ID)
	id := s.eventIDs.number(uint64(dot.origin), dot.seq)
	if int(id) == len(s.events) {
		s.events = append(s.events, siftedEvent{dot: dot, digest: digestOf(s.named[dot.origin].hash, dot.seq, dot.seq), body: -1})
		for range s.rows {
			s.places = append(s.places, 0)
		}
	}
	return id
}

func (s *sieve) idOf(event int32) history.ID {
	dot := s.events[event].dot
	return history.ID{Origin: s.named[dot.origin].name, Seq: dot.seq}
}

func (s *sieve) addCell(lane int, offset, event int32, r *history.Record) *body {
	row, id := &s.rows[lane], s.bodyOf(event, r)
	row.cells = append(row.cells, cell{offset: offset, event: event, body: id})
	s.placesOf(event)[lane] = int32(len(row.cells))
	s.events[event].lanes++
	return &s.bodies[id]
}

func (s *sieve) bodyOf(event int32, r *history.Record) int32 {
	e := &s.events[event]
	if e.body < 0 {
		e.body = s.addBody(event, r, s.numberParents(r))
		e.uses = s.bodies[e.body].uses
		return e.body
	}
	last := e.body
	for !twins(s.bodies[last].Record, r) {
		if s.bodies[last].next == 0 {
			id := s.addVariant(event, r)
			s.bodies[last].next = id
			return id
		}
		last = s.bodies[last].next
	}
	return last
}

// twins reports whether two records of an event are made of the very same memory, as a block's are where replicas agree.
func twins(x, y *history.Record) bool {
	if !aliased(x.Changes, y.Changes) || !aliased(x.Payload, y.Payload) || !aliased(x.Parents, y.Parents) {
		return false
	}
	return x.Extra == y.Extra || x.Build() == y.Build()
}

func aliased[T any](x, y []T) bool { return len(x) == len(y) && (len(x) == 0 || &x[0] == &y[0]) }

func (s *sieve) numberParents(r *history.Record) span {
	from := int32(len(s.parents))
	for _, parent := range r.Parents {
		s.parents = append(s.parents, s.dotOf(parent))
	}
	return span{from, int32(len(s.parents))}
}

func (s *sieve) addBody(event int32, r *history.Record, parents span) int32 {
	id, from := int32(len(s.bodies)), int32(len(s.uses))
	var sum uint64
	for i := range r.Changes {
		c := &r.Changes[i]
		key := s.keyOf(c.Key)
		before := s.keys[key].hashOf(c.Before)
		after := s.keys[key].hashOf(c.After)
		s.uses, sum = append(s.uses, siftedUse{before: before, after: after, key: key, body: id}), sum+after-before
	}
	s.bodies = append(s.bodies, body{Record: r, uses: span{from, int32(len(s.uses))}, parents: parents, sum: sum, event: event})
	return id
}

// addVariant adds another body of an event, and notes how it differs from the first.
func (s *sieve) addVariant(event int32, r *history.Record) int32 {
	e := &s.events[event]
	first := s.bodies[e.body]
	parents := first.parents
	if !aliased(r.Parents, first.Parents) {
		parents = s.numberParents(r)
	}
	id := s.addBody(event, r, parents)
	mine, theirs := s.usesIn(s.bodies[id].uses), s.usesIn(first.uses)
	sameKeys := slices.EqualFunc(mine, theirs, func(x, y siftedUse) bool { return x.key == y.key })
	sameValues := slices.EqualFunc(mine, theirs, func(x, y siftedUse) bool { return x.before == y.before && x.after == y.after })
	e.odd = e.odd || !sameKeys || !bytes.Equal(r.Payload, first.Payload)
	e.differs = e.differs || e.odd || !sameValues
	e.builds = e.builds || r.Build() != first.Build()
	if !sameKeys {
		all := slices.Concat(s.usesIn(e.uses), mine)
		slices.SortFunc(all, func(x, y siftedUse) int { return int(x.key - y.key) })
		all = slices.CompactFunc(all, func(x, y siftedUse) bool { return x.key == y.key })
		s.uses = append(s.uses, all...)
		e.uses = span{int32(len(s.uses) - len(all)), int32(len(s.uses))}
	}
	return id
}

func (s *sieve) keyOf(name string) int32 {
	hash := xxh3.HashString(name)
	id := s.keyIDs.number(hash, 0)
	if int(id) == len(s.keys) {
		s.keys = append(s.keys, siftedKey{name: name, hash: hash, group: id})
	} else if s.keys[id].name != name {
		s.clash = true
	}
	return id
}

// hashOf is lineage.Hash. A record mostly finds the very memory that the one before it left.
func (k *siftedKey) hashOf(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	if !aliased(value, k.text) {
		k.text, k.textHash = value, xxh3.Hash128Seed(value, k.hash).Lo
	}
	return k.textHash
}
