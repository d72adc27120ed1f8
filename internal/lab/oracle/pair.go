package oracle

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
)

// pair is two replicas' runs, compared over the events that both have.
type pair struct {
	sides     [2]*side
	base, end *cut // the range is end without base
	keys      []string
	matches   map[string][]match
}

// cut is a set of events that both sides have, and the steps that go with them.
type cut struct {
	events events
	bound  *bound // nil at the logs' ends
	// Each side's steps before firstOut are all in the cut, and those after lastIn all outside it.
	firstOut, lastIn [2]int
}

// match is a moment at which both sides have applied the same events to a key.
type match struct {
	taken  [2]int // how many of each side's touches lie before it
	values [2]string
	known  bool
}

func newPair(g graph, a, b *run, since, until *bound) *pair {
	p := &pair{sides: [2]*side{newSide(g, a, b), newSide(g, b, a)}, matches: map[string][]match{}}
	p.base, p.end = p.cutAt(since), p.cutAt(until)
	p.keys = slices.Concat(slices.Collect(maps.Keys(p.sides[0].keys)), slices.Collect(maps.Keys(p.sides[1].keys)))
	slices.Sort(p.keys)
	p.keys = slices.Compact(p.keys)
	for _, key := range p.keys {
		p.matches[key] = p.findMatches(key)
	}
	return p
}

func (p *pair) final() bool { return p.sides[0].last && p.sides[1].last }

// adrift reports whether a restore ends the pair before one side has all of the peer's snapshot
// that the other began with. Neither log says what the rest did, so it may explain any difference.
func (p *pair) adrift() bool {
	for _, side := range p.sides {
		behind := false
		for _, e := range side.entries {
			if e.Kind == history.Restore && behind {
				return !p.final()
			}
			behind = behind || e.Kind == history.Event && e.replica != side.replica && !p.end.events[e.ID]
		}
	}
	return false
}

func (p *pair) cutAt(b *bound) *cut {
	c := &cut{events: events{}, bound: b}
	for id := range p.sides[0].event {
		if p.sides[1].event[id] != nil && (b == nil || b.events[id]) {
			c.events[id] = true
		}
	}
	for i, side := range p.sides {
		c.firstOut[i], c.lastIn[i] = len(side.steps), -1
		for _, s := range side.steps {
			if s.what == applying && c.events[s.ID] {
				c.lastIn[i] = s.index
			} else if s.what == applying {
				c.firstOut[i] = min(c.firstOut[i], s.index)
			}
		}
	}
	return c
}

// holds says whether a step of one side belongs to the cut.
func (c *cut) holds(side int, s *step) answer {
	switch {
	case c.bound != nil && s.what == repeating && c.bound.late[s.ID] && c.bound.replica != s.replica:
		return maybe // the cut holds its event only if it is taken with all its ancestors
	case c.bound != nil && c.bound.replica == "", s.Kind == history.Event && !c.events[s.ID]:
		return no
	case s.what == skipping && c.bound != nil && !c.bound.events[s.witness]:
		return maybe // by the bound the replica is only behind
	case !s.floats:
		return yes
	case c.bound != nil && c.bound.replica == s.replica && s.Pos > c.bound.pos:
		return no
	case s.index < c.firstOut[side] && (s.index < c.lastIn[side] || c.bound == nil || c.bound.replica == s.replica):
		return yes
	case s.index > c.firstOut[side] && s.index > c.lastIn[side] && c.bound != nil && c.bound.replica != s.replica:
		return no
	}
	return maybe
}

func (p *pair) inRange(side int, s *step) answer {
	return min(p.end.holds(side, s), p.base.holds(side, s).not())
}

// valueAt returns a key's value had one side applied just the cut's events, in
// its own order. What a bug would have done from another input is unknown.
func (p *pair) valueAt(c *cut, side int, key string) (value string, known bool) {
	for _, t := range p.sides[side].keys[key] {
		switch held := c.holds(side, t.step); {
		case held == no && t.what == drifting && t.index < c.lastIn[side]:
			return "", false // an event outside the cut found it, but it may have come inside
		case held == no && t.what == drifting && c == p.base && c.bound.replica == t.replica && t.Pos <= c.bound.pos:
			return "", false // it came before --since on that very replica
		case held == no:
		case held == maybe && (t.faulty() || t.what == skipping):
			return "", false
		case t.before == value:
			value = t.after
		case t.what == skipping:
		case slices.ContainsFunc(t.touches, (*touch).faulty): // even if it got this key right, from this input
			return "", false
		default:
			value = t.replay(value)
		}
	}
	return value, true
}

func (p *pair) matchAt(c *cut, key string) match {
	a, knownA := p.valueAt(c, 0, key)
	b, knownB := p.valueAt(c, 1, key)
	return match{[2]int{len(p.sides[0].keys[key]), len(p.sides[1].keys[key])}, [2]string{a, b}, knownA && knownB}
}

// findMatches lists a key's matches: the empty state, those that both sides
// really passed through, and the end of the range.
func (p *pair) findMatches(key string) []match {
	matches := []match{{known: true}}
	var at match
	unpaired := events{}
	for {
		for side := range p.sides {
			touches := p.sides[side].keys[key]
			for {
				if at.taken[side] == len(touches) || p.end.holds(side, touches[at.taken[side]].step) != yes && !touches[at.taken[side]].harmlessRepeat() {
					return append(matches, p.matchAt(p.end, key))
				}
				t := touches[at.taken[side]]
				at.taken[side], at.values[side] = at.taken[side]+1, t.after
				if t.what == applying || t.what == skipping {
					if unpaired[t.ID] = !unpaired[t.ID]; !unpaired[t.ID] {
						delete(unpaired, t.ID)
					}
					break
				}
			}
		}
		if at.known = len(unpaired) == 0; at.known {
			matches = append(matches, at)
		}
	}
}

// burst returns each side's touches between a key's match i and the one before.
func (p *pair) burst(key string, i int) (touches [2][]*touch) {
	for side := range touches {
		for _, t := range p.sides[side].keys[key][p.matches[key][i-1].taken[side]:p.matches[key][i].taken[side]] {
			if p.end.holds(side, t.step) != no {
				touches[side] = append(touches[side], t)
			}
		}
	}
	return touches
}

// matchAfter returns the index of the first match after a touch.
func (p *pair) matchAfter(side int, t *touch) int {
	place := slices.Index(p.sides[side].keys[t.key], t)
	return slices.IndexFunc(p.matches[t.key], func(m match) bool { return m.taken[side] > place })
}

func (m match) differs() answer {
	if !m.known {
		return maybe
	}
	return answerOf(m.values[0] != m.values[1])
}

func (p *pair) differAt(c *cut) (differ answer) {
	for _, key := range p.keys {
		differs := p.matchAt(c, key).differs()
		if c.bound != nil && p.bothMeddle(key) && p.meddlesPast(c, key) { // the bound may fall between their moments
			differs = min(differs, maybe)
		}
		differ = max(differ, differs)
	}
	for i, side := range p.sides {
		for _, s := range side.steps {
			if s.what == hiding && c.holds(i, s) != no {
				differ = max(differ, maybe)
			}
		}
	}
	return differ
}

// differedInRange reports whether some key differs at a match that holds all the
// base. Repeats and drifts are left out: two replicas can be wrong alike in
// them, and yet at different moments.
func (p *pair) differedInRange() bool {
	for _, key := range p.keys {
		matches := p.matches[key]
		if p.bothMeddle(key) || p.adrift() {
			continue
		}
		for i := len(matches) - 1; i > 0; i-- {
			burst, atEnd := p.burst(key, i), i == len(matches)-1
			if matches[i].differs() == yes && (atEnd && p.final() || !atEnd && p.allRecorded(burst) && p.met(burst)) {
				return true
			}
			if slices.ContainsFunc(burst[0], func(t *touch) bool { return p.base.events[t.ID] }) {
				break
			}
		}
	}
	return false
}

// allRecorded reports whether a burst lies in the sides' own logs, with nothing from a peer's snapshot.
func (p *pair) allRecorded(burst [2][]*touch) bool {
	inherited := func(side int) bool {
		return slices.ContainsFunc(burst[side], func(t *touch) bool { return !p.recorded(side, t.step) })
	}
	return len(burst[0]) > 0 && !inherited(0) && !inherited(1)
}

func (t *touch) harmlessRepeat() bool { return t.what == repeating && !t.faulty() }

func (t *touch) meddles() bool { return t.faulty() && (t.what == repeating || t.what == drifting) }

func (p *pair) bothMeddle(key string) bool {
	return slices.ContainsFunc(p.sides[0].keys[key], (*touch).meddles) && slices.ContainsFunc(p.sides[1].keys[key], (*touch).meddles)
}

// meddlesPast reports whether a repeat or a drift of a key may lie outside a cut.
func (p *pair) meddlesPast(c *cut, key string) bool {
	for i, side := range p.sides {
		if slices.ContainsFunc(side.keys[key], func(t *touch) bool { return t.meddles() && c.holds(i, t.step) != yes }) {
			return true
		}
	}
	return false
}
