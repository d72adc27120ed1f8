package judge

import "slices"

// confined says which differences are known not to have spread in a stretch, by their places among its earlier incidents and its splits.
type confined struct{ incidents, splits map[int]bool }

// findConfined clears those differences that replay shows to have stayed on their own keys.
// Some difference must answer for a key that has come to differ, so it never clears them all.
func (c *comparison) findConfined(s *stretch, earlier []*Incident, splits []*Split) confined {
	suspects := len(earlier) + len(splits)
	if suspects < 2 || !s.onlyCommonEvents() || slices.ContainsFunc(earlier, (*Incident).faint) {
		return confined{}
	}
	cleared := confined{map[int]bool{}, map[int]bool{}}
	for i, incident := range earlier {
		if c.staysOn(s, incident.Damage) {
			cleared.incidents[i] = true
		}
	}
	for i, split := range splits {
		if c.namesAllItsKeys(split) && c.staysOn(s, split.Keys) {
			cleared.splits[i] = true
		}
	}
	if len(cleared.incidents)+len(cleared.splits) == suspects {
		return confined{}
	}
	return cleared
}

// onlyCommonEvents reports whether each side applied each of a stretch's events once, and did nothing else.
func (s *stretch) onlyCommonEvents() bool {
	for side, steps := range s.steps {
		if len(steps) != len(s.events) || slices.ContainsFunc(s.events, func(e *event) bool { return !e.applied(side) }) {
			return false
		}
	}
	return !s.blind
}

// namesAllItsKeys reports whether a split is a wrong outcome on each key of its event, by both records. A cascade may have missed more.
func (c *comparison) namesAllItsKeys(split *Split) bool {
	if split.Kind != Misapplied || len(split.Unlisted[0])+len(split.Unlisted[1]) > 0 {
		return false
	}
	return len(split.Keys) == len(c.byDot[c.Origins.Dot(split.ID)].keys)
}

// staysOn reports whether no event of a stretch carries a difference in some keys to another key.
func (c *comparison) staysOn(s *stretch, keys []string) bool {
	damaged := map[*key]bool{}
	for _, name := range keys {
		damaged[c.keys[name]] = true
	}
	return !slices.ContainsFunc(s.events, func(e *event) bool { return c.carries(e, 0, damaged) || c.carries(e, 1, damaged) })
}

// carries reports whether a side's event may leave an undamaged key otherwise, if it finds the other side's values in the damaged ones.
func (c *comparison) carries(e *event, side int, damaged map[*key]bool) bool {
	swapped, swaps := slices.Clone(e.inputs[side]), 0
	for i, k := range e.keys {
		if damaged[k] {
			swapped[i] = e.inputs[1-side][i]
			swaps++
		}
	}
	if swaps == 0 || swaps == len(e.keys) {
		return false
	}
	own, other := c.replay(e.steps[side], e.keys, e.inputs[side]), c.replay(e.steps[side], e.keys, swapped)
	for i, k := range e.keys {
		if !damaged[k] && !own[i].equals(other[i]) {
			return true
		}
	}
	return false
}
