package sim

import (
	"maps"
	"slices"
)

// miscount is one split's error in one counter.
type miscount struct {
	split *Split
	key   string
	by    int64
}

// counters holds the errors, in order, of each counter in which some may cancel.
type counters struct {
	splits int // how many it is made from
	errors map[string][]miscount
}

// update leaves out a counter whose errors all lean one way, as the million of one bug do.
func (c *counters) update(splits []*Split) {
	if c.splits == len(splits) {
		return
	}
	c.splits, c.errors = len(splits), map[string][]miscount{}
	for _, s := range splits {
		for i, by := range s.Miscounts {
			if by != 0 {
				c.errors[s.Keys[i]] = append(c.errors[s.Keys[i]], miscount{s, s.Keys[i], by})
			}
		}
	}
	maps.DeleteFunc(c.errors, func(_ string, errors []miscount) bool {
		first := errors[0]
		return !slices.ContainsFunc(errors, func(e miscount) bool { return e.split.Replica != first.split.Replica || e.by < 0 != (first.by < 0) })
	})
}

// healedBy returns a test of whether a split has healed between some replicas by a moment.
//
// A miscount heals between two replicas once their counts are equal again: by an
// opposite error on the same one, or by the same error on the other.
func (t *Truth) healedBy(m moment, replicas []string) func(*Split) bool {
	if len(replicas) == 0 {
		replicas = t.Replicas
	}
	t.counters.update(t.Splits)
	cancelled := map[miscount]bool{}
	for _, errors := range t.counters.errors {
		errors = slices.DeleteFunc(slices.Clone(errors), func(e miscount) bool { return !m.follows(e.split) })
		for _, e := range errors {
			cancelled[e] = true
		}
		for i, a := range replicas {
			for _, b := range replicas[:i] {
				for _, e := range t.uncancelled(errors, a, b) {
					delete(cancelled, e)
				}
			}
		}
	}
	return func(s *Split) bool {
		overwritable := len(s.Miscounts) == 0
		for i, by := range s.Miscounts {
			if overwritable = overwritable || by == 0; by != 0 && !cancelled[miscount{s, s.Keys[i], by}] {
				return false
			}
		}
		return !overwritable || s.HealedAt(m.cut)
	}
}

// uncancelled returns the errors in a counter since two replicas last had the same count.
func (t *Truth) uncancelled(errors []miscount, a, b string) (open []miscount) {
	off := map[string]int64{}
	for _, e := range errors {
		if t.divides(e.split, []string{a, b}) {
			off[e.split.Replica] += e.by
			if open = append(open, e); off[a] == off[b] {
				open = nil
			}
		}
	}
	return open
}
