package collate

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// A collator makes each replay that the pass's screen or the judge would. Whatever one shows, an error too, is left for those to find again.

// replays is the work that a match has for the reducer.
type replays struct {
	suspects  []int32 // records
	stretches []stretch
	supposed  []supposition // by key.damage
	seats     []verifier
	failure   Alarm // the first that a task has met
}

// stretch is two lanes' entries of a key for the same events, in different orders.
type stretch struct {
	own, other []entry
	ownLane    int
}

// verifier is a collator, as one of the tasks that replay together has it.
type verifier struct {
	*Collator
	replayer *replay.Replayer
	entry    timeline.Entry
	record   history.Record
	extra    history.Extra
	values   []replay.Value
}

// verify counts the matched events, and holds them against the reducer.
func (c *Collator) verify(leaf *Leaf) Alarm {
	c.suspects, c.failure = c.suspects[:0], Calm
	for i := range c.events {
		if e := &c.events[i]; !e.blocked && e.keys[0] < e.keys[1] {
			if leaf.Events++; !c.listSuspects(e) {
				return TwoOutcomes
			}
		}
	}
	if c.Replayer == nil {
		return Calm
	}
	if c.Cleared != nil {
		isCleared := func(r int32) bool { return c.Cleared(Place{int(c.records[r].lane), c.records[r].pos}) }
		if every, some := c.survey(isCleared); every {
			return Calm
		} else if some {
			return PartlyCleared
		}
	}
	leaf.Replays = len(c.suspects)
	c.together(len(c.suspects), func(v *verifier, task int) Alarm { return v.reproduce(&c.records[c.suspects[task]]) })
	if len(leaf.Damaged) > 0 {
		c.verifyOrders(leaf)
	}
	return c.failure
}

// survey reports whether something holds of every matched record, and of some.
func (c *Collator) survey(holds func(record int32) bool) (every, some bool) {
	every = true
	for i := range c.records {
		if !c.events[c.records[i].event].blocked {
			held := holds(int32(i))
			every, some = every && held, some || held
		}
	}
	return every, some
}

// listSuspects lists each distinct record of an event, unless all are the same. It reports false if the same inputs have two outcomes.
func (c *Collator) listSuspects(e *event) bool {
	var inputs, outputs [Lanes]uint64
	twins := !e.untied
	for lane := range c.room.lanes {
		for _, at := range c.slotsOf(e, lane) {
			s := &c.strands[at]
			inputs[lane], outputs[lane] = inputs[lane]+c.outline.Hash(s.before), outputs[lane]+c.outline.Hash(s.after)
		}
		twins = twins && inputs[lane] == inputs[0] && outputs[lane] == outputs[0]
	}
	for lane := 0; lane < len(c.room.lanes) && !twins; lane++ {
		listed := false
		for other := range lane {
			if inputs[other] == inputs[lane] && outputs[other] != outputs[lane] {
				return false
			}
			listed = listed || inputs[other] == inputs[lane] && c.build(e, other) == c.build(e, lane)
		}
		if !listed {
			c.suspects = append(c.suspects, e.records[lane])
		}
	}
	return true
}

func (c *Collator) build(e *event, lane int) string {
	return cmp.Or(c.records[e.records[lane]].build, history.DefaultBuild)
}

// together does tasks until one raises an alarm. A reducer that takes batches gets their replays in such.
func (c *Collator) together(tasks int, do func(v *verifier, task int) Alarm) {
	c.seats = sized(c.seats, min(tasks, replay.Seats))
	c.Replayer.Together(tasks, func(r *replay.Replayer, seat, task int) {
		if c.failure != Calm {
			return
		}
		v := &c.seats[seat]
		v.Collator, v.replayer = c, r
		if alarm := do(v, task); alarm != Calm && c.failure != ReducerFailed {
			c.failure = alarm
		}
	})
}

// load returns a lane's record of an event, with every key of the event. It lasts until the next call.
// It has today's Rounding, so only the reducer's very bytes are right.
func (v *verifier) load(e *event, lane int) *timeline.Entry {
	keys, r := v.keysOf(e), &v.record
	v.extra.Build = v.build(e, lane)
	r.ID, r.Payload, r.Extra, r.Changes = v.room.id(e.dot), v.outline.Bytes(e.payload), &v.extra, sized(r.Changes, len(keys))
	for i, at := range v.slotsOf(e, lane) {
		s := &v.strands[at]
		r.Changes[i] = history.Change{Key: v.keys[keys[i]].name, Before: v.outline.Bytes(s.before), After: v.outline.Bytes(s.after)}
	}
	v.entry = timeline.Entry{Record: r}
	return &v.entry
}

func (v *verifier) reproduce(r *record) Alarm {
	switch verdict, err := v.replayer.Verify(v.load(&v.events[r.event], int(r.lane))); {
	case err != nil:
		return ReducerFailed
	case verdict != replay.Right:
		return NotReproduced
	}
	return Calm
}

// verifyOrders replays the stretches that end unequal in the other lane's order.
func (c *Collator) verifyOrders(leaf *Leaf) {
	var damaged []*key
	for id := range c.keys {
		if c.keys[id].damage != 0 {
			damaged = append(damaged, &c.keys[id])
		}
	}
	c.stretches, c.supposed = c.stretches[:0], sized(c.supposed, len(damaged)+1)
	for own := range c.room.lanes {
		for other := range c.room.lanes {
			clear(c.supposed)
			anyTied := false
			for _, k := range damaged {
				switch start := &leaf.Damaged[k.damage-1].Start; {
				case start[own] == start[other]:
				case c.hasTwoBuilds(k, own, other): // the judge tries each on the other's inputs
					c.failure = cmp.Or(c.failure, TwoBuilds)
				case k.tied:
					c.supposed[k.damage], anyTied = supposition{apart: true, value: c.outline.Bytes(c.strand(k, own)[0].before)}, true
				case own < other:
					c.listStretches(k, own, other)
				}
			}
			if anyTied {
				c.together(1, func(v *verifier, _ int) Alarm { return v.verifyTiedOrder(own, other) })
			}
		}
	}
	c.together(len(c.stretches), func(v *verifier, task int) Alarm { return v.verifyOrder(&c.stretches[task]) })
}

func (c *Collator) hasTwoBuilds(k *key, x, y int) bool {
	return slices.ContainsFunc(c.strand(k, x), func(s entry) bool { return c.build(&c.events[s.event], x) != c.build(&c.events[s.event], y) })
}

// listStretches goes through two lanes' entries of a key that shares no event with another. It picks the side as the judge does.
func (c *Collator) listStretches(k *key, xLane, yLane int) {
	x, y := c.strand(k, xLane), c.strand(k, yLane)
	apart, from := uint64(0), 0
	for n := range x {
		if apart += x[n].digest() - y[n].digest(); apart != 0 {
			continue
		}
		if from < n {
			s := stretch{x[from : n+1], y[from : n+1], xLane}
			if c.room.id(c.events[x[n].event].dot).Compare(c.room.id(c.events[y[n].event].dot)) < 0 {
				s = stretch{s.other, s.own, yLane}
			}
			c.stretches = append(c.stretches, s)
		}
		from = n + 1
	}
}

// verifyOrder demands that one side of a stretch would have ended as it did in the other's order.
func (v *verifier) verifyOrder(s *stretch) Alarm {
	v.values = append(v.values[:0], replay.Value{Seen: v.outline.Bytes(s.own[0].before)})
	for _, next := range s.other {
		if alarm := v.suppose(&v.events[next.event], s.ownLane); alarm != Calm {
			return alarm
		}
	}
	if !bytes.Equal(v.values[0].Seen, v.outline.Bytes(s.own[len(s.own)-1].after)) {
		return OrderMatters
	}
	return Calm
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
func (v *verifier) verifyTiedOrder(own, other int) Alarm {
	isSupposed := func(id int32) bool { return v.supposed[v.keys[id].damage].apart }
	for n := range v.records {
		e := &v.events[v.records[n].event]
		if int(v.records[n].lane) != other || e.blocked || !slices.ContainsFunc(v.keysOf(e), isSupposed) {
			continue
		}
		if alarm := v.supposeTied(e, own, other); alarm != Calm {
			return alarm
		}
	}
	return Calm
}

func (v *verifier) supposeTied(e *event, own, other int) Alarm {
	keys, slots := v.keysOf(e), v.slotsOf(e, other)
	v.values = sized(v.values, len(keys))
	for i, id := range keys {
		v.values[i] = replay.Value{Seen: v.outline.Bytes(v.strands[slots[i]].before)}
		if s := &v.supposed[v.keys[id].damage]; s.apart {
			v.values[i].Seen = s.value
		}
	}
	if alarm := v.suppose(e, own); alarm != Calm {
		return alarm
	}
	for i, id := range keys {
		want, atAMatch := &v.strands[slots[i]], true
		if s := &v.supposed[v.keys[id].damage]; s.apart {
			recorded := &v.strand(&v.keys[id], own)[s.taken]
			s.value, s.taken, s.digest = v.values[i].Seen, s.taken+1, s.digest+want.digest()-recorded.digest()
			want, atAMatch = recorded, s.digest == 0
		}
		if atAMatch && !bytes.Equal(v.values[i].Seen, v.outline.Bytes(want.after)) {
			return OrderMatters
		}
	}
	return Calm
}

// suppose replays an event on the verifier's values, in place, with a lane's build.
func (v *verifier) suppose(e *event, lane int) Alarm {
	found := func(value replay.Value, at int32) bool {
		return bytes.Equal(value.Seen, v.outline.Bytes(v.strands[at].before))
	}
	for other := range v.room.lanes {
		if slots := v.slotsOf(e, other); slices.EqualFunc(v.values, slots, found) { // a record answers for the inputs that it had
			for i, at := range slots {
				v.values[i].Seen = v.outline.Bytes(v.strands[at].after)
			}
			return v.requireUnrounded(e)
		}
	}
	after, err := v.replayer.Apply(v.load(e, lane), v.values)
	switch {
	case err != nil:
		return ReducerFailed
	case after[0].Status != replay.Sure || after[0].Partial:
		return NotReproduced
	}
	copy(v.values, after)
	return v.requireUnrounded(e)
}

// requireUnrounded raises an alarm where the judge might go on from another value, had an earlier release rounded the run's numbers.
func (v *verifier) requireUnrounded(e *event) Alarm {
	for i, value := range v.values {
		if !mayBeRounded(value.Seen) && !v.anyMayBeRounded(e, i) {
			continue
		}
		for lane := range v.room.lanes {
			recorded := v.outline.Bytes(v.strands[v.slotsOf(e, lane)[i]].after)
			if !bytes.Equal(value.Seen, recorded) && canon.RoundAlike(value.Seen, recorded) {
				return OrderMatters
			}
		}
		if !bytes.Equal(canon.Short.Round(value.Seen), value.Seen) {
			return OrderMatters
		}
	}
	return Calm
}

func (v *verifier) anyMayBeRounded(e *event, index int) bool {
	for lane := range v.room.lanes {
		if mayBeRounded(v.outline.Bytes(v.strands[v.slotsOf(e, lane)[index]].after)) {
			return true
		}
	}
	return false
}

// mayBeRounded reports whether a value has an exponent, or a run of more digits than every double keeps.
func mayBeRounded(value []byte) bool {
	const keptDigits = 15
	digits := 0
	for _, b := range value {
		switch {
		case b-'0' <= 9:
			digits++
		case b == '.':
		case digits > 0 && (b == 'e' || b == 'E'):
			return true
		default:
			digits = 0
		}
		if digits > keptDigits {
			return true
		}
	}
	return false
}
