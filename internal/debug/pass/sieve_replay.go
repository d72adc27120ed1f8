package pass

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// The sieve makes each replay that the screen or the judge would. Whatever one of them shows, an error too, is left for those to find again.

// verify reports whether the reducer has worked, and has got the sample right.
func (s *sieve) verify(w *window) bool {
	if !s.verifyEvents(w) {
		return false
	}
	s.verifyOrders()
	return !s.failed
}

// verifier is a sieve, as one of the tasks that replay together has it.
type verifier struct {
	*sieve
	replayer *replay.Replayer
	inputs   []replay.Value
	entry    timeline.Entry
}

func (s *sieve) together(tasks int, do func(v *verifier, task int)) {
	s.replayer.Together(tasks, func(r *replay.Replayer, seat, task int) {
		v := &s.verifiers[seat]
		v.sieve, v.replayer = s, r
		do(v, task)
	})
}

// verifyEvents replays the records that differ, and all those of a group with damage.
// It reports whether the sample came out right. Only a round counts a failure against the reducer.
func (s *sieve) verifyEvents(w *window) (sampleIsRight bool) {
	s.unverified = s.unverified[:0]
	for i := range s.events {
		e := &s.events[i]
		sampled := s.sampleEvery > 0 && (s.sampleFrom+i)%s.sampleEvery == 0
		if !e.matched() || !sampled && !e.differs && len(s.damaged) == 0 {
			continue
		}
		if group := s.groupOf(e); group != nil && (sampled || e.differs || group.damaged) {
			s.unverified = append(s.unverified, int32(i))
		}
	}
	sampleIsRight = true
	s.together(len(s.unverified), func(v *verifier, task int) {
		e := &s.events[s.unverified[task]]
		switch group := s.groupOf(e); {
		case group.unsure || !sampleIsRight:
		case group.damaged && e.builds:
			group.unsure = true // the judge tries each build on the other's inputs
		case v.reproduces(w, e):
		case group.damaged || e.differs:
			group.unsure = true
		default:
			sampleIsRight = false
		}
	})
	return sampleIsRight
}

// reproduces reports whether the reducer gives all of an event's records, and those with the same inputs have the same outputs.
func (s *verifier) reproduces(w *window, e *siftedEvent) bool {
	for b := &s.bodies[e.body]; ; b = &s.bodies[b.next] {
		known := false
		for other := &s.bodies[e.body]; other != b; other = &s.bodies[other.next] {
			mine, theirs := s.usesIn(b.uses), s.usesIn(other.uses)
			if !slices.EqualFunc(mine, theirs, func(x, y siftedUse) bool { return x.before == y.before }) {
				continue
			}
			if !slices.EqualFunc(mine, theirs, func(x, y siftedUse) bool { return x.after == y.after }) {
				return false
			}
			known = known || b.Build() == other.Build()
		}
		if !known {
			w.tried++
			if !s.isRight(b) {
				return false
			}
		}
		if b.next == 0 {
			return true
		}
	}
}

func (s *verifier) isRight(b *body) bool {
	if s.failed {
		return false
	}
	verdict, err := s.replayer.Verify(s.entryOf(b))
	s.failed = err != nil
	return verdict == replay.Right && !s.failed
}

// apply replays a record on some values, in place, and reports whether they are sure.
func (s *verifier) apply(b *body, values []replay.Value) bool {
	if s.failed {
		return false
	}
	after, err := s.replayer.Apply(s.entryOf(b), values)
	s.failed = err != nil
	copy(values, after)
	return !s.failed && after[0].Status == replay.Sure && !after[0].Partial
}

// entryOf returns an entry that lasts until the next call. It has today's Rounding, so only the reducer's very bytes are right.
func (s *verifier) entryOf(b *body) *timeline.Entry {
	s.entry = timeline.Entry{Record: b.Record}
	return &s.entry
}

// verifyOrders replays the stretches that end unequal in the other lane's order.
func (s *sieve) verifyOrders() {
	s.stretches = s.stretches[:0]
	for own := range s.rows {
		for other := range s.rows {
			anyTied := false
			for i := range s.damaged {
				d := &s.damaged[i]
				d.supposition = supposition{}
				switch group := s.group(d.key); {
				case group.unsure || d.start[own] == d.start[other]:
				case group.tied:
					d.supposition, anyTied = supposition{apart: true, value: s.change(s.strand(d.key, own)[0]).Before}, true
				case own < other:
					s.listStretches(group, s.strand(d.key, own), s.strand(d.key, other))
				}
			}
			if anyTied {
				s.together(1, func(v *verifier, _ int) { v.verifyTiedOrder(own, other) })
			}
		}
	}
	s.together(len(s.stretches), func(v *verifier, task int) {
		if stretch := &s.stretches[task]; !stretch.group.unsure && !v.commutes(stretch.own, stretch.other) {
			stretch.group.unsure = true
		}
	})
}

func (s *sieve) change(use int32) *history.Change {
	b := &s.bodies[s.uses[use].body]
	return &b.Changes[use-b.uses.from]
}

// stretch is two lanes' uses of a key by the same events, in different orders.
type stretch struct {
	group      *siftedKey
	own, other []int32
}

// listStretches goes through two lanes' uses of a key that shares no event with another.
func (s *sieve) listStretches(group *siftedKey, x, y []int32) {
	var apart uint64
	from := 0
	for n := range x {
		apart += s.eventAt(x[n]).digest - s.eventAt(y[n]).digest
		if apart != 0 {
			continue
		}
		if from < n {
			s.stretches = append(s.stretches, stretch{group, x[from : n+1], y[from : n+1]})
		}
		from = n + 1
	}
}

// commutes reports whether one side of a stretch would have ended as it did in the other's order. It picks the side as the judge does.
func (s *verifier) commutes(own, other []int32) bool {
	last := len(own) - 1
	if s.bodies[s.uses[own[last]].body].ID.Compare(s.bodies[s.uses[other[last]].body].ID) < 0 {
		own, other = other, own
	}
	s.inputs = append(s.inputs[:0], replay.Value{Seen: s.change(own[0]).Before})
	for _, use := range other {
		if !s.suppose(s.eventAt(use), s.inputs) {
			return false
		}
	}
	return bytes.Equal(s.inputs[0].Seen, s.change(own[last]).After)
}

// supposition is a damaged key while one lane's order is replayed from another's values.
type supposition struct {
	apart  bool // the two differ on it, and it shares events with other keys
	value  []byte
	taken  int    // events
	digest uint64 // of the difference between the two lanes' first so many
}

// verifyTiedOrder is for stretches that may reach across keys. It replays all of one lane's order from the other's
// values. If the keys on which they agree come out as recorded, it needn't know where a stretch ends.
func (s *verifier) verifyTiedOrder(own, other int) {
	for _, c := range s.rows[other].cells {
		e, b := &s.events[c.event], &s.bodies[c.body]
		if !e.matched() || !slices.ContainsFunc(s.usesIn(b.uses), func(use siftedUse) bool { return s.supposed(use) != nil }) {
			continue
		}
		if group := s.groupOf(e); !group.unsure {
			group.unsure = !s.supposeTied(own, e, b)
		}
	}
}

// supposed returns nil unless the lanes at hand are apart on a use's key.
func (s *sieve) supposed(use siftedUse) *supposition {
	if i := s.keys[use.key].damage; i != 0 && s.damaged[i-1].apart {
		return &s.damaged[i-1].supposition
	}
	return nil
}

func (s *verifier) supposeTied(own int, e *siftedEvent, b *body) bool {
	uses := s.usesIn(b.uses)
	s.inputs = sized(s.inputs, len(uses))
	for i, use := range uses {
		s.inputs[i] = replay.Value{Seen: b.Changes[i].Before}
		if supposed := s.supposed(use); supposed != nil {
			s.inputs[i].Seen = supposed.value
		}
	}
	if !s.suppose(e, s.inputs) {
		return false
	}
	for i, use := range uses {
		want, comparable := b.Changes[i].After, true
		if supposed := s.supposed(use); supposed != nil {
			recorded := s.strand(use.key, own)[supposed.taken]
			supposed.value, supposed.taken = s.inputs[i].Seen, supposed.taken+1
			supposed.digest += e.digest - s.eventAt(recorded).digest
			want, comparable = s.change(recorded).After, supposed.digest == 0
		}
		if comparable && !bytes.Equal(s.inputs[i].Seen, want) {
			return false
		}
	}
	return true
}

// suppose replays a verified event on some values, in place, and reports whether the judge would get the same.
func (s *verifier) suppose(e *siftedEvent, values []replay.Value) bool {
	found := func(c history.Change, v replay.Value) bool { return bytes.Equal(c.Before, v.Seen) }
	if b := s.findBody(e, func(b *body) bool { return slices.EqualFunc(b.Changes, values, found) }); b != nil {
		for i := range values { // a record answers for the inputs that it had
			values[i].Seen = b.Changes[i].After
		}
	} else if !s.apply(&s.bodies[e.body], values) {
		return false
	}
	// The judge would take such a record's word for the value.
	roundsAlike := func(b *body) bool {
		for i, v := range values {
			if recorded := b.Changes[i].After; !bytes.Equal(v.Seen, recorded) && canon.RoundAlike(v.Seen, recorded) {
				return true
			}
		}
		return false
	}
	return !s.anyRounded() || s.findBody(e, roundsAlike) == nil
}

func (s *sieve) anyRounded() bool {
	for i := range s.rows {
		if s.rows[i].Rounding == canon.All {
			return true
		}
	}
	return false
}

func (s *sieve) findBody(e *siftedEvent, fits func(*body) bool) *body {
	for b := &s.bodies[e.body]; ; b = &s.bodies[b.next] {
		if fits(b) {
			return b
		}
		if b.next == 0 {
			return nil
		}
	}
}
