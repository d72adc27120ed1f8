package truth

import (
	"maps"
	"slices"

	"example.com/splitpoint/internal/lab/sim"
)

// pair is two lineages, cut into stretches at each of their matches.
//
// An event needs those that either side applied before it on a shared key. A
// stretch is events that all need each other. An event that needs one which the
// other side lacks is in none: only a replay can say what it leaves at the last match.
type pair struct {
	sides     [2]*lineage
	stretches []*stretch // each after those that it needs
	of        map[int]*stretch
	cells     map[string][]*cell // each key's, from before its first use
	unmatched map[string]bool    // keys whose value at the last match takes a replay: a shared event, a repeat or a drift lies past their stretches
}

type stretch struct {
	events events
	cells  []*cell
}

// cell is one key at the end of a stretch.
type cell struct {
	key    string
	step   [2]int      // of its last use, on each side
	values [2][]string // all that it really held from then until its next use: drifts and repeats may fall on either side of a match
	next   [2]int      // the step of that next use, or none
	prev   *cell
	// passing says that it may differ in a healthy room. An event of the stretch may have missed the
	// key on one side only because a later use, which is outside the match, had taken it out of reach.
	passing bool
}

// differs and clean are both false where a drift or a repeat may or may not count.
func (c *cell) differs() bool {
	return !c.passing && !slices.ContainsFunc(c.values[0], func(v string) bool { return slices.Contains(c.values[1], v) })
}

func (c *cell) alike() bool { return slices.Equal(c.values[0], c.values[1]) }
func (c *cell) clean() bool { return c.alike() && len(c.values[0]) == 1 }

func (s *stretch) differs() bool { return slices.ContainsFunc(s.cells, (*cell).differs) }
func (s *stretch) alike() bool   { return all(s.cells, (*cell).alike) }

func (s *stretch) beginsClean() bool {
	return all(s.cells, func(c *cell) bool { return c.prev.clean() })
}

func all[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(x T) bool { return !test(x) })
}

func (j *Judge) pair(a, b *lineage) *pair {
	sides := [2]*lineage{a, b}
	if j.pairs[sides] == nil {
		j.pairs[sides] = j.newPair(sides, func(step) bool { return true })
	}
	return j.pairs[sides]
}

// newPair finds more matches if events needn't wait for some of the steps before them.
func (j *Judge) newPair(sides [2]*lineage, holdsUp func(step) bool) *pair {
	p := &pair{sides: sides, of: map[int]*stretch{}, cells: map[string][]*cell{}, unmatched: map[string]bool{}}
	p.findStretches(len(j.events), holdsUp)
	p.readValues(0)
	p.readValues(1)
	if j.room.Product == (sim.Board{}) {
		p.markPassing()
	}
	j.markPreceding(p)
	return p
}

// keys returns those that either side recorded for an event.
func (p *pair) keys(e int) (keys []string) {
	for _, l := range p.sides {
		if r := l.record(e); r != nil {
			for _, c := range r.Changes {
				if !slices.Contains(keys, c.Key) {
					keys = append(keys, c.Key)
				}
			}
		}
	}
	return keys
}

// findStretches is Tarjan's search for strongly connected components.
func (p *pair) findStretches(count int, holdsUp func(step) bool) {
	needs, keys := make([][]int, count), make([][]string, count)
	for _, l := range p.sides {
		last := map[string]int{}
		for _, s := range l.steps {
			if s.event == none {
				continue
			}
			keys[s.event] = p.keys(s.event)
			for _, key := range keys[s.event] {
				if before, used := last[key]; used {
					needs[s.event] = append(needs[s.event], before)
				}
				if p.cells[key] = []*cell{{key: key, step: [2]int{none, none}}}; holdsUp(s) {
					last[key] = s.event
				}
			}
		}
	}
	var stack []int
	low, done := make([]int, count), make([]bool, count)
	var visit func(e int)
	visit = func(e int) {
		stack = append(stack, e)
		depth := len(stack)
		low[e] = depth
		for _, other := range needs[e] {
			if low[other] == 0 {
				visit(other)
			}
			if !done[other] {
				low[e] = min(low[e], low[other])
			}
		}
		if low[e] == depth {
			for _, member := range stack[depth-1:] {
				done[member] = true
			}
			p.addStretch(stack[depth-1:], needs, keys)
			stack = stack[:depth-1]
		}
	}
	for e := range count {
		if low[e] == 0 && len(keys[e]) > 0 {
			visit(e)
		}
	}
}

func (p *pair) common(e int) bool { return p.sides[0].counted.has(e) && p.sides[1].counted.has(e) }

func (p *pair) addStretch(members []int, needs [][]int, keys [][]string) {
	s := new(stretch)
	for _, e := range members {
		s.events.add(e)
	}
	matched := all(members, func(e int) bool {
		return p.common(e) && all(needs[e], func(other int) bool { return s.events.has(other) || p.of[other] != nil })
	})
	for _, e := range members {
		for _, key := range keys[e] {
			if !matched {
				p.unmatched[key] = p.unmatched[key] || p.common(e)
				continue
			}
			c := p.last(key)
			if !slices.Contains(s.cells, c) {
				c = &cell{key: key, prev: c}
				s.cells, p.cells[key] = append(s.cells, c), append(p.cells[key], c)
			}
			for side, l := range p.sides {
				c.step[side] = max(c.step[side], c.prev.step[side], l.at[e])
			}
			p.of[e] = s
		}
	}
	if matched {
		p.stretches = append(p.stretches, s)
	}
}

// last returns a key's last cell, or nil if no event uses it.
func (p *pair) last(key string) *cell {
	if cells := p.cells[key]; len(cells) > 0 {
		return cells[len(cells)-1]
	}
	return nil
}

// readValues gives each cell the values from the last event that wrote its key on a side, up to the next.
func (p *pair) readValues(side int) {
	type run struct {
		from   int
		values []string
	}
	runs := map[string][]*run{}
	for i, s := range p.sides[side].steps {
		if s.Moment == nil {
			continue
		}
		for _, c := range s.Writes {
			if runs[c.Key] == nil {
				runs[c.Key] = []*run{{none, []string{string(c.Before)}}}
			}
			if last := runs[c.Key][len(runs[c.Key])-1]; s.event != none {
				runs[c.Key] = append(runs[c.Key], &run{i, []string{string(c.After)}})
			} else {
				last.values = slices.Compact(append(last.values, string(c.After)))
			}
		}
	}
	for key, cells := range p.cells {
		rest := runs[key]
		if rest == nil {
			rest = []*run{{none, []string{""}}}
		}
		for _, c := range cells {
			for len(rest) > 1 && rest[1].from <= c.step[side] {
				rest = rest[1:]
			}
			if c.values[side], c.next[side] = rest[0].values, none; len(rest) > 1 {
				c.next[side] = rest[1].from
			}
		}
		if slices.ContainsFunc(rest[1:], func(r *run) bool { return len(r.values) > 1 }) {
			p.unmatched[key] = true
		}
	}
}

func (p *pair) markPassing() {
	for _, s := range p.stretches {
		passing := slices.ContainsFunc(s.cells, func(c *cell) bool {
			return c.prev.passing || slices.ContainsFunc(s.cells, func(other *cell) bool {
				return c.next[0] != none && c.next[0] < other.step[0] || c.next[1] != none && c.next[1] < other.step[1]
			})
		})
		for _, c := range s.cells {
			c.passing = passing && !c.alike()
		}
	}
}

// level reports whether the two sides end with the same events.
func (p *pair) level() bool { return p.sides[0].counted.equal(p.sides[1].counted) }

// endsEqual reports whether the two sides end with the same events and with states that really are equal and are shown to be.
func (p *pair) endsEqual() bool {
	return p.level() && p.sides[0].state.Equal(p.sides[1].state) && p.sides[0].logged.Equal(p.sides[1].logged)
}

// endsApart reports whether the two sides end with the same events, and with states that really differ and are shown to.
func (p *pair) endsApart() bool {
	a, b := p.sides[0], p.sides[1]
	x, y := a.tip().Record.Extra, b.tip().Record.Extra
	ownHashes := x != nil && y != nil && x.OwnHash != "" && y.OwnHash != "" && a.held.equal(b.held)
	return p.level() && p.differ(a.state, b.state) && (ownHashes || p.differ(a.logged, b.logged))
}

// differ compares the two sides' last states, but for the keys of a parent that one has and the other is yet to apply.
func (p *pair) differ(x, y sim.State) bool {
	x, y = maps.Clone(x), maps.Clone(y)
	for side, l := range p.sides {
		for _, f := range l.faults {
			if f.comes && p.sides[1-side].held.has(f.event) {
				for _, key := range p.keys(f.event) {
					delete(x, key)
					delete(y, key)
				}
			}
		}
	}
	return !x.Equal(y)
}

// endsUnequal is endsApart, or a key that differs after its last use on both sides.
func (p *pair) endsUnequal() bool {
	for key := range p.cells {
		if c := p.last(key); c.prev != nil && c.differs() && c.next == [2]int{none, none} {
			return true
		}
	}
	return p.endsApart()
}
