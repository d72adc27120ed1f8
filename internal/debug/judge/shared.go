package judge

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
)

// Rule 4: faults that both sides have count only where a key ends unequal, and nothing else explains that.

// harm sorts the keys that have come to differ in a stretch, and that its splits don't name.
type harm struct {
	spread      []string // through those splits, or earlier ones
	unexplained []string // otherwise
	resorts     []*Split // what answers for the unexplained
}

// assess appends to earlier the incidents that had left some of a stretch's keys different.
// It also returns the keys that have come to differ, with no split of their own.
func (c *comparison) assess(s *stretch, v *verdicts, earlier []*Incident) (_ []*Incident, spread []string) {
	c.explainStarts(s, v)
	touched := map[*Incident]bool{}
	for _, k := range s.keys {
		for _, incident := range c.pair.on(k.name) {
			if !touched[incident] {
				touched[incident], earlier = true, append(earlier, incident)
			}
		}
	}
	for _, k := range c.unclaimed(s, v) {
		spread = append(spread, strings.Clone(k.name))
	}
	// A difference with no cause went on to this stretch. Its splits or earlier ones now answer for that, or its events out of range may.
	answered := len(v.splits) > 0 || slices.ContainsFunc(earlier, func(i *Incident) bool { return !i.faint() })
	earlier = slices.DeleteFunc(earlier, func(incident *Incident) bool {
		mayBeAnswered := len(v.splits) > 0
		if !mayBeAnswered && (s.ragged() || answered) {
			mayBeAnswered = incident.Splits[0].Kind == Unexplained
		}
		if !mayBeAnswered || !incident.faint() {
			return false
		}
		c.unsure = true
		if answered {
			spread = append(spread, incident.Damage...)
			c.dismiss(incident)
		} else {
			c.moot = append(c.moot, incident)
		}
		return true
	})
	return earlier, spread
}

// unclaimed returns the keys that have come to differ in a stretch, and that none of its splits names.
func (c *comparison) unclaimed(s *stretch, v *verdicts) (keys []*key) {
	claimed := map[string]bool{}
	for _, split := range v.splits {
		for _, key := range split.Keys {
			claimed[key] = true
		}
	}
	for _, k := range s.keys {
		if c.novel(k) && !claimed[k.name] {
			keys = append(keys, k)
		}
	}
	return keys
}

// ragged reports whether a last stretch has steps beyond the events that both sides have.
func (s *stretch) ragged() bool { return s.last && len(s.steps[0])+len(s.steps[1]) > 2*len(s.events) }

// judgeShared takes from the spread the keys that no split can have reached, and finds what answers for them.
func (c *comparison) judgeShared(s *stretch, v *verdicts, earlier []*Incident, spread []string) harm {
	h := harm{spread: spread}
	switch {
	case len(h.spread) == 0 || c.sight() == Gapped || c.unmatched:
	case len(earlier)+len(v.splits) == 0:
		h.unexplained, h.spread = h.spread, nil
	case len(v.shared) > 0 && !s.blind:
		reached := c.reached(s, v.splits)
		h.unexplained = slices.DeleteFunc(slices.Clone(h.spread), func(key string) bool { return reached[key] })
		h.spread = slices.DeleteFunc(h.spread, func(key string) bool { return !reached[key] })
	}
	if len(h.unexplained) > 0 {
		h.resorts = c.lastResort(s, v, h.unexplained)
	}
	return h
}

// lastResort explains an unequal end that no split does: by the shared faults on its keys, or else by all of them.
// Only their rank can tell which came first.
func (c *comparison) lastResort(s *stretch, v *verdicts, keys []string) []*Split {
	if len(v.shared) > 0 && !s.blind {
		slices.Sort(keys)
		splits := slices.DeleteFunc(slices.Clone(v.shared), func(split *Split) bool {
			return !slices.ContainsFunc(split.Keys, func(key string) bool { _, found := slices.BinarySearch(keys, key); return found })
		})
		if len(splits) == 0 {
			splits = v.shared
		}
		for _, split := range splits {
			split.Shared = true
			if len(split.Keys) == 0 {
				split.Keys = slices.Clone(keys)
			}
		}
		return splits
	}
	split := &Split{Kind: Unexplained, Side: Neither, At: [2]history.Place{c.sides[0].At, c.sides[1].At}, Keys: keys}
	if len(s.events) > 0 {
		split = c.about(s.events[0], Unexplained, Neither, keys)
	}
	if s.blind || c.sight() == Attached {
		split.Kind = Earlier
	}
	// An event that ties keys may depend on one that it doesn't list, and then this is no true match.
	split.Tied = len(s.keys) > 1
	split.Shared = split.Kind == Earlier || split.Tied
	return []*Split{split}
}

// unexplained returns the keys that have come to differ, and that no split so far can have spread to.
func (c *comparison) unexplained(s *stretch, v *verdicts) []*key {
	keys := slices.DeleteFunc(slices.Clone(s.keys), func(k *key) bool { return !c.novel(k) })
	if len(v.splits) == 0 || len(keys) == 0 {
		return keys
	}
	reached := c.reached(s, v.splits)
	return slices.DeleteFunc(keys, func(k *key) bool { return reached[k.name] })
}

// reached returns the keys to which a stretch's splits, and the differences that it began with, can have spread.
func (c *comparison) reached(s *stretch, splits []*Split) map[string]bool {
	reached := map[string]bool{}
	for side, steps := range s.steps {
		tainted, begins := map[string]bool{}, map[history.Place][]string{}
		for _, k := range s.keys {
			tainted[k.name] = len(c.pair.on(k.name)) > 0
		}
		for _, split := range splits {
			for _, at := range []history.Place{split.At[side], split.WithAt[side]} {
				begins[at] = append(begins[at], split.Keys...)
			}
			for _, key := range split.Keys {
				tainted[key], reached[key] = tainted[key] || split.ID.Seq == 0, true
			}
		}
		for _, step := range steps {
			for _, key := range begins[step.At] {
				tainted[key] = true
			}
			delete(begins, step.At) // a restore is a step for each of its keys
			if e := c.byDot[step.Dot]; e != nil && slices.ContainsFunc(e.keys, func(k *key) bool { return tainted[k.name] }) {
				for _, k := range e.keys {
					tainted[k.name], reached[k.name] = true, true
				}
			}
		}
	}
	return reached
}
