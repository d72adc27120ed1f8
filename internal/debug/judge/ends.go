package judge

import (
	"slices"

	"example.com/splitpoint/history"
)

// Before the rules are applied, each of a stretch's keys gets its values at the start and at the end, on both sides.
// Afterwards the ends become the next stretch's starts.

// walkBoth finds the starts and the ends, and returns each side's drifts on the way.
func (c *comparison) walkBoth(s *stretch) [2][]drift {
	for _, k := range s.keys {
		c.begin(s, k)
		c.assume(s, k)
	}
	moved := c.moved
	onAllKeys := c.wide && s.last && s.blind
	s.narrow = !c.varies(s) && !onAllKeys
	drifts := [2][]drift{c.walk(s, 0), c.walk(s, 1)}
	if s.lacked && s.widen() {
		c.moved = moved
		drifts = [2][]drift{c.walk(s, 0), c.walk(s, 1)}
	}
	for side := range drifts {
		drifts[side] = slices.DeleteFunc(drifts[side], func(d drift) bool {
			if !c.beginsAlike(s, side, d) {
				return false
			}
			c.addToSum(s, side, d)
			d.key.start[side] = found(d.step, d.step.Use(d.key.name))
			return true
		})
		for _, d := range drifts[side] {
			c.countDrift(s, side, d)
		}
	}
	return drifts
}

// beginsAlike reports whether a drift leads from a key's start to what a blind side's first record of it finds.
// Then the two begin alike, whatever led to that.
func (c *comparison) beginsAlike(s *stretch, side int, d drift) bool {
	k := d.key
	if c.unmatched || !c.blind() || s.loses(k) {
		return false
	}
	start, held := k.start[1-side], k.now[1-side]
	findsTheirStart := start.Known && !start.assumed && start.Hash == d.found
	if !findsTheirStart || d.left != k.start[side].Hash {
		return false
	}
	return !held.Known || held.assumed || c.firstListed(1-side, k.name, held.At)
}

// firstListed reports whether a record is the root of a side, or the check by which it first knows a key.
func (c *comparison) firstListed(side int, key string, at history.Place) bool {
	if at == c.sides[side].Root.At || at.Replica == "" || !c.sides[side].blind() {
		return at == c.sides[side].Root.At
	}
	e := c.entry(nil, at)
	return e != nil && e.Kind != history.Event && !c.recall(key, at).Known
}

// countDrift notes what a drift has added to a side's state.
func (c *comparison) countDrift(s *stretch, side int, d drift) {
	c.drifted[side] = true
	c.trace(side, d)
	// earlyDrifts counts those that a lost event shows, since the pass may have gone by them before the other lane began.
	switch early := c.shownByLost(s, side, d); {
	case early && s.last:
		c.moved[side] -= d.found - d.left
	case !early && !s.last:
		c.pair.Drifted[side] += d.found - d.left
	}
}

// shownByLost reports whether a drift belongs with an event that the other side applied before its records begin.
func (c *comparison) shownByLost(s *stretch, side int, d drift) bool {
	lost := c.sides[1-side].Lost
	if lost == nil {
		return false
	}
	precedesLost := func(e *event) bool { return e.lost[1-side] && slices.Contains(e.floats[side], d.step) }
	return lost.Has(d.step.Dot) && d.step.Kind == Applied || slices.ContainsFunc(s.events, precedesLost)
}

func (s *stretch) unequal() bool {
	return slices.ContainsFunc(s.keys, func(k *key) bool { return k.end[0].differs(k.end[1]) })
}

// novel reports whether a stretch leaves a key unequal that no incident has.
func (c *comparison) novel(k *key) bool {
	return k.end[0].differs(k.end[1]) && len(c.pair.on(k.name)) == 0
}

// forgetAssumedEnds makes unknown each end that was only assumed, unless a split rests on its key.
func (c *comparison) forgetAssumedEnds(s *stretch, v *verdicts) {
	if len(s.events) == 0 {
		return
	}
	for _, k := range s.keys {
		shown := func(split *Split) bool { return slices.Contains(split.Keys, k.name) }
		for side, end := range k.end {
			if end.assumed && !slices.ContainsFunc(v.splits, shown) && len(c.pair.on(k.name)) == 0 {
				k.end[side] = value{}
			}
		}
	}
}

// forgetHypotheticalEnds makes unknown the ends that differ only by what would have happened on inputs that no replica had.
func (s *stretch) forgetHypotheticalEnds(v *verdicts) {
	disputed := func(split *Split) bool { return split.Kind == Disputed }
	if !v.hypothetical || len(v.splits) > 0 || slices.ContainsFunc(v.shared, disputed) {
		return
	}
	for _, k := range s.keys {
		k.end[0].Known = k.end[0].equals(k.end[1])
	}
}

// leave moves a stretch's keys to their ends, and notes what it has added to each side's state hash.
func (c *comparison) leave(s *stretch) {
	for _, k := range s.keys {
		k.now = k.end
	}
	if s.last {
		c.leaveLast(s)
		return
	}
	for side, steps := range s.steps {
		c.moved[side] += change(steps)
	}
	if c.blind() {
		for _, k := range s.keys {
			k.pass(s)
		}
	}
}

// leaveLast goes by the keys' ends, since the steps include those out of range.
func (c *comparison) leaveLast(s *stretch) {
	if s.narrow && s.blind && len(s.keys) > 1 {
		c.skimped = true
	}
	for _, k := range s.keys {
		for side, start := range k.start {
			switch end := k.end[side]; {
			case start.Known && end.Known:
				c.moved[side] += end.Hash - start.Hash
			case start.Known && !start.assumed:
				c.unsure = true
			}
		}
	}
}
