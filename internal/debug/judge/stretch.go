package judge

import (
	"cmp"
	"slices"
	"strings"

	"example.com/splitpoint/history"
)

// An event's keys are those that either side recorded, and one that a side didn't list was left unchanged
// there. If it is next found changed, that is a `drift`. A replay on other inputs than the recorded ones gets
// the event's own keys, or all those of its stretch if they are seen to depend on the state. Any other key
// reads as absent, and if the event writes to one, that end is unknown. An event may also depend on a key
// that it doesn't list, so a match can be unequal with no cause. That is no split if the difference goes
// away.

// comparison is one call of the judge.
type comparison struct {
	*Judge
	pair  *Pair
	sides [2]Side
	final bool
	ends  [2]uint64 // if so, what reach returns
	// unmatched says that one side has lost an event which the other lacks, so that no match is sure.
	unmatched bool
	// wide has the last stretches that are blind replayed on all their keys, and skimped says that one wasn't.
	wide, skimped bool

	events   []*event
	byDot    map[history.Dot]*event
	byStep   [2][]*event // for each of a side's steps; nil for a float
	keys     map[string]*key
	trailing []*key               // with floats that no event follows
	repeated [2]map[string]uint64 // the N of each key's first repeat that waits, once that has been asked
	cuts     map[history.Place]*history.Cut
	healed   []*Incident
	moot     []*Incident // to be dismissed once the other last stretches have seen them
	moved    [2]uint64   // what the stretches added to each side's state hash
	// provisional has the faults that a blind side may share. Only the state hashes can tell.
	provisional map[*Split]bool
	alleged     uint64    // what those would add to the difference between the hashes
	hidden      [2]uint64 // what each side's checks have shown, in range
	drifted     [2]bool
	unsure      bool // some end couldn't be worked out
}

// event is one id on both sides.
type event struct {
	dot    history.Dot
	steps  [2]*Step   // nil where a side lacks it, or holds it from before its root
	floats [2][]*Step // those that it is the next to follow on their key
	keys   []*key     // that either side listed, in order
	needs  []*event   // came before it on a shared key, on either side
	lost   [2]bool
	open   bool // it is in no match short of the end
	// altered says that its two payloads have different effects.
	altered bool

	order, low int // for finding stretches
	placed     bool
	inputs     [2][]value // for each of keys
}

type key struct {
	name   string
	first  [2]*Step   // the first to list it
	uses   [2][]*Step // all that do, where a side is blind
	last   [2]*event
	floats [2][]*Step // that no event follows yet
	group  *key       // for joining the last stretches

	// idle says that only events out of range touch it. So one side's use stands for both, though the last may lie days back.
	idle bool

	begun, forgotten bool
	now              [2]value // at the last match
	start, end       [2]value // of the stretch at hand
	real             [2]value // as the records have it, during that
	counted          [2]*Step // the last that is in range
	stretch          *stretch
}

// stretch is the steps from one match to the next.
type stretch struct {
	events  []*event   // in both lineages, and in range
	steps   [2][]*Step // in order; the last stretches have those out of range too
	keys    []*key
	outside map[*Step]bool // the floats that are out of range, and the steps past it
	last    bool
	blind   bool
	novel   bool       // it ends unequal on a key that no incident has
	asides  [2][]drift // shown only out of range

	narrow      bool // nothing has shown that its events' keys depend on the state
	constructed bool // no replica held its end
	lacked      bool // a replay wrote to a key that it wasn't given
	lost        map[*key]bool
	swaps       map[[2]history.ID]*Split
	lacking     *[2]bool
}

func compareKeys(x, y *key) int { return strings.Compare(x.name, y.name) }

func newComparison(j *Judge, pair *Pair, sides [2]Side) *comparison {
	c := &comparison{Judge: j, pair: pair, sides: sides, keys: map[string]*key{}, provisional: map[*Split]bool{}}
	events := max(len(sides[0].Steps), len(sides[1].Steps))
	c.events, c.byDot = make([]*event, 0, events), make(map[history.Dot]*event, events)
	for side := range sides {
		c.byStep[side] = make([]*event, len(sides[side].Steps))
		for i, step := range sides[side].Steps {
			c.byStep[side][i] = c.take(side, step)
		}
	}
	return c
}

// take returns a step's event, or nil for a float.
func (c *comparison) take(side int, step *Step) (e *event) {
	if !step.Floats() {
		e = c.byDot[step.Dot]
		if e == nil {
			e = &event{dot: step.Dot}
			c.byDot[step.Dot], c.events = e, append(c.events, e)
		}
		e.lost[side] = step.Kind == Lost
		if !e.lost[side] {
			e.steps[side] = step
		}
	}
	merge := e != nil && len(e.keys) > 0
	for _, use := range step.Uses {
		if use.Unlisted {
			continue
		}
		k := c.keys[use.Key]
		if k == nil {
			k = &key{name: use.Key}
			c.keys[use.Key] = k
		}
		if c.blind() {
			k.uses[side] = append(k.uses[side], step)
		}
		k.first[side] = cmp.Or(k.first[side], step)
		if e == nil {
			k.floats[side], c.trailing = append(k.floats[side], step), append(c.trailing, k)
		} else {
			e.keys, e.floats[side], k.floats[side] = append(e.keys, k), append(e.floats[side], k.floats[side]...), nil
		}
	}
	if merge {
		slices.SortFunc(e.keys, compareKeys)
		e.keys = slices.Compact(e.keys)
	}
	return e
}

func (e *event) has(side int) bool { return e.steps[side] != nil || e.lost[side] }

func (e *event) applied(side int) bool { return e.steps[side] != nil && e.steps[side].Kind == Applied }

func (c *comparison) inRange(e *event) bool {
	if !e.has(0) || !e.has(1) {
		return false
	}
	return c.Limit == nil || c.Limit.Has(e.dot)
}

// tie works out which events each one needs.
func (c *comparison) tie() {
	for side, s := range c.sides {
		for i, step := range c.sides[1-side].Steps {
			if e := c.byStep[1-side][i]; s.Lost != nil && step.Kind == Applied && e.steps[side] == nil && s.Lost.Has(e.dot) {
				e.lost[side] = true
				for _, k := range e.keys {
					k.last[side] = e // all its records follow all that it has lost
				}
			}
		}
		for i, step := range s.Steps {
			if step.Kind > Skipped {
				continue
			}
			e := c.byStep[side][i]
			for _, k := range e.keys {
				if k.last[side] != nil {
					e.needs = append(e.needs, k.last[side])
					if step.Thinned != nil {
						k.last[side].needs = append(k.last[side].needs, e)
					}
				}
				// A skip has no place of its own, so nothing waits for it.
				if step.Kind == Applied {
					k.last[side] = e
				}
			}
		}
		if s.Lost != nil {
			c.unmatched = c.unmatched || !c.sides[1-side].Cut.Filled().Contains(s.Lost)
		}
	}
}

// judgeStretches takes the strongly connected events, by Tarjan's method, so that each stretch follows those that it needs.
func (c *comparison) judgeStretches() {
	c.tie()
	var path, stack, open []*event
	visited := 0
	for _, root := range c.events {
		for path = append(path, root); len(path) > 0 && c.err == nil; {
			e := path[len(path)-1]
			if e.order == 0 {
				visited++
				e.order, e.low, e.open, stack = visited, visited, !c.inRange(e), append(stack, e)
			}
			if len(e.needs) > 0 {
				if need := e.needs[0]; need.order == 0 {
					path = append(path, need)
				} else {
					e.needs, e.open = e.needs[1:], e.open || need.open
					if !need.placed {
						e.low = min(e.low, need.low)
					}
				}
				continue
			}
			path = path[:len(path)-1]
			if e.placed || e.low < e.order {
				continue
			}
			at := len(stack) - 1
			for stack[at] != e {
				at--
			}
			members := stack[at:]
			isOpen := slices.ContainsFunc(members, func(m *event) bool { return m.open })
			for _, m := range members {
				m.placed, m.open = true, isOpen
			}
			stack = stack[:at]
			if isOpen {
				open = append(open, members...)
			} else {
				c.judge(c.gather(new(stretch), members))
			}
		}
	}
	if c.final {
		c.judgeLast(open)
	}
}

func (c *comparison) gather(s *stretch, events []*event) *stretch {
	for _, e := range events {
		if c.inRange(e) {
			s.events, s.blind = append(s.events, e), s.blind || e.lost[0] || e.lost[1]
		}
		for side, step := range e.steps {
			s.steps[side] = append(s.steps[side], e.floats[side]...)
			if step != nil {
				s.steps[side] = append(s.steps[side], step)
			}
		}
		for _, k := range e.keys {
			s.add(k)
		}
	}
	for _, steps := range s.steps {
		slices.SortStableFunc(steps, CompareSteps)
	}
	slices.SortFunc(s.keys, compareKeys)
	s.blind = s.blind || c.unmatched
	return s
}

func (s *stretch) add(k *key) {
	if k.stretch != s {
		k.stretch, s.keys = s, append(s.keys, k)
	}
}

// loses reports whether one side has lost an event of the stretch on a key.
func (s *stretch) loses(k *key) bool {
	if s.blind && s.lost == nil {
		s.lost = map[*key]bool{}
		for _, e := range s.events {
			for i := 0; i < len(e.keys) && (e.lost[0] || e.lost[1]); i++ {
				s.lost[e.keys[i]] = true
			}
		}
	}
	return s.lost[k]
}

func (s *stretch) has(side int, step *Step) bool {
	i, found := slices.BinarySearchFunc(s.steps[side], step, CompareSteps)
	return found && slices.Contains(s.steps[side][i:], step)
}

// CompareSteps orders one lineage's steps. A skip comes before the record that shows it.
func CompareSteps(x, y *Step) int {
	rank := [...]int{Lost: 0, Skipped: 0, Seen: 1, Repeated: 2, Applied: 2}
	return cmp.Or(cmp.Compare(x.N, y.N), rank[x.Kind]-rank[y.Kind])
}

// judgeLast ends one stretch for each group of keys that the remaining events tie together.
func (c *comparison) judgeLast(open []*event) {
	c.ends = c.reach()
	for _, e := range open {
		c.untie(e)
		for _, k := range e.keys {
			if root, first := k.root(), e.keys[0].root(); root != first {
				root.group = first
			}
		}
	}
	type group struct {
		stretch
		members []*event
	}
	var groups []*group
	byRoot := map[*key]*group{}
	groupOf := func(k *key) *group {
		if byRoot[k.root()] == nil {
			byRoot[k.root()] = &group{stretch: stretch{last: true, outside: map[*Step]bool{}}}
			groups = append(groups, byRoot[k.root()])
		}
		return byRoot[k.root()]
	}
	for _, e := range open {
		if len(e.keys) > 0 {
			g := groupOf(e.keys[0])
			g.members = append(g.members, e)
		}
	}
	for _, k := range c.trailing {
		for side, floats := range k.floats {
			k.floats[side] = nil
			if len(floats) > 0 {
				g := groupOf(k)
				g.add(k)
				g.steps[side] = append(g.steps[side], floats...)
			}
		}
	}
	hasty := c.Hasty && len(c.sides[0].Hidden)+len(c.sides[1].Hidden) == 0 // or only the sum of all can show that a split has healed
	c.unsure = hasty
	for _, g := range groups {
		s := c.gather(&g.stretch, g.members)
		floats := false
		for side, steps := range s.steps {
			for _, step := range steps {
				if step.Floats() {
					s.outside[step] = s.outside[step] || !c.holds(side, step)
					floats = floats || !s.outside[step]
				} else if step.N >= c.ends[side] && step.Kind == Applied && !c.inRange(c.byDot[step.Dot]) {
					s.outside[step] = true
				}
			}
		}
		c.findIdle(s)
		eventsMatter := len(s.events) > 0 && (!hasty || len(c.pair.on(stateKey)) > 0)
		damaged := func(k *key) bool { return len(c.pair.on(k.name)) > 0 }
		if floats || eventsMatter || slices.ContainsFunc(s.keys, damaged) {
			c.judge(s)
		}
	}
	for _, incident := range c.moot {
		if incident.faint() {
			c.dismiss(incident)
		}
	}
}

// untie parts a step that follows all of its side's range into one for each key. How many
// of those have been read depends on the pass, so they must not tie the last stretches together.
func (c *comparison) untie(e *event) {
	for side, step := range e.steps {
		if !e.applied(side) || step.N < c.ends[side] || c.inRange(e) {
			continue
		}
		parts := e.floats[side]
		for i, use := range step.Uses {
			if part := *step; !use.Unlisted {
				part.Uses, parts = step.Uses[i:i+1], append(parts, &part)
				if c.keys[use.Key].first[side] == step {
					c.keys[use.Key].first[side] = &part
				}
			}
		}
		for _, part := range parts {
			k := c.keys[part.Uses[0].Key]
			k.floats[side], c.trailing = append(k.floats[side], part), append(c.trailing, k)
		}
		e.steps[side], e.floats[side] = nil, nil
		e.keys = slices.DeleteFunc(e.keys, func(k *key) bool { return e.steps[1-side] == nil || e.steps[1-side].Use(k.name) == nil })
	}
}

func (c *comparison) findIdle(s *stretch) {
	if c.sides[0].Lost != nil || c.sides[1].Lost != nil || c.pair.Unsettled() || len(c.sides[0].Hidden)+len(c.sides[1].Hidden) > 0 {
		return
	}
	for _, k := range s.keys {
		k.idle = len(c.pair.on(k.name)) == 0
	}
	for _, e := range s.events {
		for _, k := range e.keys {
			k.idle = false
		}
	}
	for _, steps := range s.steps {
		for _, step := range steps {
			if step.Floats() {
				c.keys[step.Uses[0].Key].idle = false
			}
		}
	}
}

// pass moves a key past a stretch of blind lineages. If a value is unknown then, it drops all that it knew, as package pass does.
func (k *key) pass(s *stretch) {
	lost := slices.ContainsFunc(k.end[:], func(v value) bool { return !v.Known || v.assumed })
	for side := range k.uses {
		for len(k.uses[side]) > 0 && s.has(side, k.uses[side][0]) {
			k.uses[side] = k.uses[side][1:]
		}
		if lost {
			k.begun, k.forgotten, k.now[side], k.first[side] = false, true, value{}, FirstUse(k.uses[side], k.name)
		}
	}
}

func (k *key) root() *key {
	root := k
	for root.group != nil {
		root = root.group
	}
	for k != root {
		k, k.group = k.group, root
	}
	return root
}

// reach returns for each side the N before which a repeat or a check is in range: it
// comes before an event that is, or before all that aren't.
func (c *comparison) reach() (reach [2]uint64) {
	for side, s := range c.sides {
		lastIn, firstOut := s.Matched, ^uint64(0)
		for i, step := range s.Steps {
			if step.Kind <= Skipped && c.inRange(c.byStep[side][i]) {
				lastIn = max(lastIn, step.N)
			} else if step.Kind == Applied {
				firstOut = min(firstOut, step.N)
			}
		}
		reach[side] = max(lastIn, firstOut)
	}
	return reach
}

func (c *comparison) holds(side int, float *Step) bool {
	known := float.Kind == Seen
	if !known && c.sides[1-side].Cut.Reaches(float.Dot) {
		known = c.Limit == nil || c.Limit.Has(float.Dot)
	}
	if e := c.byDot[float.Dot]; float.Kind == Repeated && e != nil {
		known = c.inRange(e)
	}
	return known && float.N < c.ends[side]
}
