package judge

import (
	"cmp"
	"slices"
	"strings"
)

// An event's keys may depend on the state, so a fault may lie in a key that its record doesn't list.

// recallUnlisted mends the inputs that an event's record doesn't list. A repeat may have changed one, and wait for the key's next use.
func (c *comparison) recallUnlisted(e *event) {
	for side, step := range e.steps {
		for i, listed := 0, e.lists(side); i < len(e.keys) && !listed; i++ {
			if key := e.keys[i].name; step.Use(key) == nil && c.repeats(side, key, step) {
				e.inputs[side][i] = value{Value: c.recall(key, step.At)}
			}
		}
	}
}

func (c *comparison) repeats(side int, key string, before *Step) bool {
	if c.repeated[side] == nil {
		c.repeated[side] = map[string]uint64{}
		for _, step := range slices.Concat(c.sides[side].Steps, c.sides[side].Later) {
			if step.Kind == Repeated {
				key := step.Uses[0].Key
				c.repeated[side][key] = min(cmp.Or(c.repeated[side][key], step.N), step.N)
			}
		}
	}
	first, any := c.repeated[side][key]
	return any && first < before.N
}

// judgeUnlisted looks for an event that should have touched a key, though neither side's record of it lists
// that. It tries the keys that have come to differ and then, if nothing else explains those, all the stretch's.
func (c *comparison) judgeUnlisted(s *stretch, v *verdicts) {
	unexplained, known := c.unexplained(s, v), len(v.splits)
	c.judgeOn(s, unexplained, v)
	if len(unexplained) > 0 && len(unexplained) < len(s.keys) && len(v.splits) == known && len(v.shared) == 0 {
		c.judgeOn(s, s.keys, v)
	}
	if known > 0 {
		c.judgeWithinReach(s, v)
	}
}

// judgeOn judges a stretch's events again, as if their records had left some more keys unchanged.
func (c *comparison) judgeOn(s *stretch, more []*key, v *verdicts) {
	c.withKeys(s, more, func(e *event, _ []*key) bool {
		known := len(v.splits)
		c.judgeEvent(s, e, true, v)
		return len(v.splits) > known
	})
}

// judgeWithinReach tries the keys that a split may have spread to, since an event may have missed those all the same.
// What an event did to its own keys has been judged.
func (c *comparison) judgeWithinReach(s *stretch, v *verdicts) {
	c.withKeys(s, c.unclaimed(s, v), func(e *event, own []*key) bool {
		isAdded := func(name string) bool { return !slices.Contains(own, c.keys[name]) }
		judged := func(split *Split) bool { return !slices.ContainsFunc(split.Keys, isAdded) }
		var wider verdicts
		c.judgeEvent(s, e, true, &wider)
		missed := slices.DeleteFunc(wider.splits, judged)
		v.splits, v.shared = append(v.splits, missed...), append(v.shared, slices.DeleteFunc(wider.shared, judged)...)
		return len(missed) > 0
	})
}

// withKeys gives each of a stretch's events some more keys, and calls splits with those that it had. It keeps them if that finds a split.
func (c *comparison) withKeys(s *stretch, more []*key, splits func(e *event, own []*key) bool) {
	for _, e := range s.events {
		if len(more) == 0 || !e.applied(0) || !e.applied(1) {
			continue
		}
		narrow, inputs := e.keys, e.inputs
		e.keys = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(narrow, more)), compareKeys))
		for side, step := range e.steps {
			e.inputs[side] = make([]value, len(e.keys))
			for i, k := range e.keys {
				if at, listed := slices.BinarySearchFunc(narrow, k, compareKeys); listed {
					e.inputs[side][i] = inputs[side][at]
				} else {
					e.inputs[side][i] = value{Value: c.recall(k.name, step.At)}
				}
			}
		}
		if len(e.keys) == len(narrow) || !splits(e, narrow) { // or the keys would seem tied
			e.keys, e.inputs = narrow, inputs
		}
	}
}

// unlisted notes in a split the keys that a record of its event doesn't list, and the values that they were taken to have.
func (c *comparison) unlisted(split *Split, e *event, inputs int) {
	for _, k := range e.keys {
		for side, step := range e.steps {
			if step.Use(k.name) == nil {
				split.Unlisted[side] = append(split.Unlisted[side], strings.Clone(k.name))
			}
		}
	}
	if len(split.Unlisted[0])+len(split.Unlisted[1]) > 0 {
		split.From = c.given(e.keys, e.inputs[inputs])
	}
}
