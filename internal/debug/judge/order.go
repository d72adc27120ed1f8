package judge

import (
	"maps"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// stepwise is how many events the search goes back one by one. Past that it may leap over swaps whose effects cancel.
const stepwise = 32

// judgeOrder replays an unequal stretch in both sides' orders. If that gives
// different values, it turns one order into the other, and bisects for a swap of
// two neighbours that changes the outcome.
func (c *comparison) judgeOrder(s *stretch, v *verdicts) {
	var orders [2][]*event
	cleared := (!s.last || c.Hasty) && !s.novel
	for side, steps := range s.steps {
		for _, step := range steps {
			if e := c.byDot[step.Dot]; step.Kind == Applied && !step.settled() && c.inRange(e) && e.applied(1-side) && e.steps[0].Payload == e.steps[1].Payload {
				orders[side], cleared = append(orders[side], e), cleared && c.Clears(step.At)
			}
		}
	}
	same := 0
	for same < len(orders[0]) && orders[0][same] == orders[1][same] {
		same++
	}
	if same == len(orders[0]) || cleared {
		return
	}
	// The side is picked by its events, so that the answer is the same for every pair with these two orders.
	// That and the search go from the end, so that it is also the same however much has been thinned.
	side, last := 0, len(orders[0])-1
	for orders[0][last] == orders[1][last] {
		last--
	}
	if c.Origins.ID(orders[0][last].dot).Compare(c.Origins.ID(orders[1][last].dot)) < 0 {
		side = 1
	}
	start := c.starts(s, side)
	if k := s.keys[0]; k.name == history.WholeKey { // only one side may have a snapshot of it
		theirs := c.starts(s, 1-side)[k]
		if known, err := c.Replayer.Knows(c.load(k.name, start[k])); !known && err == nil && theirs.equals(start[k]) {
			start[k] = theirs
		}
	}
	run := func(from map[*key]value, order ...*event) map[*key]value {
		if k := s.keys[0]; k.name == history.WholeKey && len(s.keys) == 1 && len(order) > 0 {
			return map[*key]value{k: c.replayWhole(from[k], order, side)}
		}
		state := maps.Clone(from)
		for _, e := range order {
			keys := s.replayKeys(e)
			// A sound record answers for the input that it had.
			if step := e.steps[side]; step.Sound && len(s.keys) == 1 && keys[0].name != history.WholeKey && e.lists(side) && state[keys[0]].equals(found(step, step.Use(keys[0].name))) {
				state[keys[0]] = left(step, step.Use(keys[0].name))
				continue
			}
			for i, after := range c.replay(e.steps[side], keys, pick(state, keys)) {
				state[keys[i]] = after
			}
		}
		return state
	}
	start = run(start, orders[side][:same]...)
	a, b := orders[side][same:], orders[1-side][same:]
	goal := pick(run(start, a...), s.keys)
	reaches := func(order []*event) bool {
		return len(differing(s.keys, goal, pick(run(start, order...), s.keys))) == 0
	}
	if reaches(b) {
		return
	}
	// front is a's first n events, and then the rest in b's order.
	front := func(n int) []*event {
		return append(slices.Clone(a[:n]), slices.DeleteFunc(slices.Clone(b), func(e *event) bool { return n > 0 && e.steps[side].N <= a[n-1].steps[side].N })...)
	}
	n, stride := last+1-same, 1
	for probes := 1; n > stride && reaches(front(n-stride)); probes++ {
		if n -= stride; probes >= stepwise {
			stride *= 2
		}
	}
	n -= 1 + sort.Search(stride-1, func(by int) bool { return n-by <= 1 || !reaches(front(n-1-by)) })
	from := front(n)
	at := slices.Index(from, a[n])
	moved := func(by int) []*event { return slices.Insert(slices.Delete(slices.Clone(from), at, at+1), at-by, a[n]) }
	at -= sort.Search(at-n, func(by int) bool { return reaches(moved(by)) })
	x, y, state := a[n], from[at], run(start, from[:at]...)
	if c.Origins.ID(x.dot).Compare(c.Origins.ID(y.dot)) > 0 { // the search may come upon them either way round
		x, y = y, x
	}
	keys := s.keys
	if len(keys) > widest {
		keys = slices.DeleteFunc(slices.Clone(keys), func(k *key) bool { return !slices.Contains(x.keys, k) && !slices.Contains(y.keys, k) })
	}
	split := c.about(x, Order, Neither, differing(keys, pick(run(state, x, y), keys), pick(run(state, y, x), keys)))
	if len(split.Keys) == 0 {
		return
	}
	with := c.about(y, Order, Neither, nil)
	split.With, split.WithAt, split.From, split.Witnessed = with.ID, with.At, c.given(keys, pick(state, keys)), true
	for side, steps := range s.steps {
		split.Lacking[1-side] = slices.ContainsFunc(steps, func(step *Step) bool {
			return step.Kind == Applied && step.N < c.ends[side] && !c.byDot[step.Dot].has(1-side)
		})
	}
	split.Replayed, v.splits = side, append(v.splits, split)
}

// starts returns a side's values where the order begins to matter.
func (c *comparison) starts(s *stretch, side int) map[*key]value {
	start := map[*key]value{}
	for _, k := range s.keys {
		start[k] = k.start[side]
	}
	for _, step := range slices.Backward(s.steps[side]) { // a check may have shown a start by its hash alone
		for i := range step.Uses {
			if use := &step.Uses[i]; step.Kind == Applied && !use.Unlisted && found(step, use).equals(start[c.keys[use.Key]]) {
				start[c.keys[use.Key]] = found(step, use)
			}
		}
	}
	for _, step := range s.steps[side] {
		if t := step.Thinned; t != nil && t.Value != nil {
			start[c.keys[t.Value.Key]] = value{Value: lineage.Value{Hash: lineage.Hash(t.Value.Key, t.Value.Value), Known: true}, made: new(t.Value.Load())}
		}
	}
	return start
}

// commutes reports whether each side's records of a stretch give one outcome in both sides' orders.
func (c *comparison) commutes(s *stretch) bool {
	for side := 0; side < 2 && len(s.keys) <= widest; side++ {
		var ends [2][]value
		for order, steps := range s.steps {
			for _, k := range s.keys {
				ends[order] = append(ends[order], k.start[side])
			}
			for _, step := range steps {
				if e := c.byDot[step.Dot]; step.Kind == Applied && c.inRange(e) && e.applied(side) {
					ends[order] = c.replay(e.steps[side], s.keys, ends[order])
				}
			}
		}
		if !slices.EqualFunc(ends[0], ends[1], value.equals) {
			return false
		}
	}
	return len(s.keys) <= widest
}

// replayWhole gives the reducer all of an order at once, which spares it a call for each event.
func (c *comparison) replayWhole(from value, order []*event, side int) value {
	entries := make([]*timeline.Entry, len(order))
	for i, e := range order {
		if entries[i] = c.entry(e.steps[side], e.steps[side].At); entries[i] == nil {
			return value{}
		}
	}
	after, err := c.Replayer.ApplyWhole(c.load(history.WholeKey, from), entries...)
	c.fail(err)
	return made(history.WholeKey, &after)
}

func pick(state map[*key]value, keys []*key) []value {
	values := make([]value, len(keys))
	for i, k := range keys {
		values[i] = state[k]
	}
	return values
}
