package oracle

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/verdict"
)

// split is one split, as one pair of replicas sees it.
type split struct {
	*step
	pair   *pair
	side   int
	kind   verdict.Kind
	real   answer
	events []history.ID // that rank it; none for a drift that a check or a repeat found
	wounds []wound
}

// wound is one key's value just after a split, and the value without the split.
type wound struct {
	side       int
	at         *touch
	have, want string
}

func (s *split) String() string {
	return fmt.Sprintf("{%s %v on %s at %d, keys %q, real: %v}", s.kind, s.events, s.pair.sides[s.side].replica, s.Pos, s.keys(), s.real)
}

var kinds = map[happening]verdict.Kind{
	applying: verdict.Misapplied, repeating: verdict.Duplicate, skipping: verdict.Skipped, drifting: verdict.Drift, hiding: verdict.Drift,
}

// splits lists the pair's splits in the range, except those of order.
func (p *pair) splits() (splits []*split) {
	for i, side := range p.sides {
		for _, at := range side.steps {
			candidates := []*split{p.ownFault(i, at)}
			if i == 0 && at.what == applying {
				candidates = append(candidates, p.otherContent(at))
			}
			for _, s := range candidates {
				if s != nil && s.real != no {
					splits = append(splits, s)
				}
			}
		}
		splits = append(splits, p.inheritedDamage(i)...)
	}
	return splits
}

// inheritedDamage lists the restores that brought in a peer's snapshot in which
// a key differs from the other side's. They are the first sign of it in this
// log, and so may stand for a culprit that the compared logs don't show.
func (p *pair) inheritedDamage(side int) (splits []*split) {
	own := p.sides[side]
	for i, e := range own.entries {
		if e.Kind != history.Restore || e.replica != own.replica || i == 0 || own.entries[i-1].replica == own.replica {
			continue
		}
		snapshot := &bound{events: events{}, replica: e.replica, pos: e.Pos}
		for _, inherited := range own.entries[:i] {
			snapshot.events[inherited.ID] = true
		}
		s := &split{step: &step{entry: e, what: inheriting}, pair: p, side: side, kind: verdict.Drift, real: maybe}
		at := p.cutAt(snapshot)
		for _, key := range p.keys {
			if p.matchAt(at, key).differs() != no {
				s.wounds = append(s.wounds, wound{side: side, at: &touch{key: key}})
			}
		}
		if len(s.wounds) > 0 {
			splits = append(splits, s)
		}
	}
	return splits
}

// ownFault judges a step that left a value other than it should have.
func (p *pair) ownFault(side int, at *step) *split {
	if at.what != hiding && at.what != skipping && !slices.ContainsFunc(at.touches, (*touch).faulty) {
		return nil
	}
	s := &split{step: at, pair: p, side: side, kind: kinds[at.what], real: p.inRange(side, at)}
	if at.Kind == history.Event && (at.what != drifting || !at.floats) {
		s.events = []history.ID{at.ID}
	}
	for _, t := range at.touches {
		if t.faulty() || at.what == skipping {
			s.wounds = append(s.wounds, wound{side, t, t.after, t.proper})
		}
	}
	if at.what == drifting && p.end.holds(side, at) == no && at.index < p.end.lastIn[side] {
		s.real = maybe // an event outside the range found it, but it may have come inside
	}
	if at.what == skipping {
		s.real = min(s.real, p.skipMatters(side, at))
		if p.base.holds(side, at) == maybe {
			s.real = min(maybe, p.skipMatters(side, at))
		}
	} else if s.real != no {
		s.real = min(s.real, s.alike().not())
	}
	if twin := p.sides[1-side].event[at.ID]; s.real == yes && (!p.recorded(side, at) || twin != nil && !p.recorded(1-side, twin)) {
		s.real = maybe
	}
	return s
}

// recorded reports whether a step is in the side's own log, not in a snapshot from another's.
func (p *pair) recorded(side int, s *step) bool {
	if s.what == skipping {
		return p.recorded(side, p.sides[side].event[s.witness])
	}
	return s.replica == p.sides[side].replica
}

// skipMatters says whether a skipped event changes the state. A write that loses
// to a concurrent one changes it in some orders only.
func (p *pair) skipMatters(side int, skip *step) answer {
	here := slices.ContainsFunc(skip.touches, (*touch).faulty)
	there := slices.ContainsFunc(p.sides[1-side].event[skip.ID].touches, func(t *touch) bool { return t.before != t.after })
	atEnd := slices.ContainsFunc(skip.touches, func(t *touch) bool { return p.matchAt(p.end, t.key).differs() != no })
	return max(answerOf(here && there), min(maybe, answerOf(here || there || atEnd)))
}

// alike says whether the other side went wrong in just the same way.
func (s *split) alike() answer {
	p, other := s.pair, s.pair.sides[1-s.side]
	if s.what == hiding {
		return min(maybe, answerOf(slices.ContainsFunc(other.steps, func(o *step) bool { return o.hidden == s.hidden || o.what == drifting })))
	}
	twins := make([]*touch, len(s.wounds))
	for i, w := range s.wounds {
		for _, t := range other.keys[w.at.key] {
			if t.faulty() && t.what == s.what && (t.ID == s.ID || s.what == drifting && twins[i] == nil) {
				twins[i] = t
			}
		}
	}
	if !slices.ContainsFunc(twins, func(t *touch) bool { return t != nil }) {
		// The other may have gone wrong at this event too, in another key or in hiding.
		twin := other.event[s.ID]
		return min(maybe, answerOf(s.what == applying && twin.what == applying && slices.ContainsFunc(twin.touches, (*touch).faulty) ||
			s.what == drifting && slices.ContainsFunc(other.steps, func(o *step) bool { return o.what == hiding })))
	}
	alike := yes
	for i, w := range s.wounds {
		twin, next := twins[i], p.matchAfter(s.side, w.at)
		before, after := p.matches[w.at.key][next-1], p.matches[w.at.key][next]
		fields := differingFields(w.have, w.want)
		switch {
		case twin == nil || p.matchAfter(1-s.side, twin) != next:
			alike = min(alike, maybe)
		case twin.before == w.at.before && s.what == applying:
			alike = min(alike, answerOf(twin.after == w.have))
		case before.differs() == no && after.differs() == yes && p.faults(w.at.key, next) == 2 && len(p.orderSplits(w.at.key, next)) == 0:
			alike = no
		case after.differs() != no || (s.what == drifting || p.erased(w, after)) && !equalIn(fields, twin.after, w.have):
			alike = min(alike, maybe)
		}
	}
	return alike
}

// faults counts the touches in a burst that could explain a difference, order aside.
func (p *pair) faults(key string, burst int) (count int) {
	for side, touches := range p.burst(key, burst) {
		for _, t := range touches {
			twin := p.sides[1-side].event[t.ID]
			if t.faulty() || t.what == skipping || t.what == applying && string(twin.Payload) != string(t.Payload) {
				count++
			}
		}
	}
	return count
}

// otherContent judges an event that has two payloads.
func (p *pair) otherContent(at *step) *split {
	twin := p.sides[1].event[at.ID]
	if twin == nil || string(twin.Payload) == string(at.Payload) {
		return nil
	}
	s := &split{step: at, pair: p, kind: verdict.Content, events: []history.ID{at.ID}}
	changed := false
	for _, t := range at.touches {
		u := twin.touchOf(t.key)
		changed = changed || t.before != t.after || u.before != u.after
		if t.replay("") != u.replay("") || t.proper != u.replay(t.before) || u.proper != t.replay(u.before) {
			s.wounds = append(s.wounds, wound{0, t, t.proper, u.replay(t.before)}, wound{1, u, u.proper, t.replay(u.before)})
		}
	}
	shows := slices.ContainsFunc(s.wounds, func(w wound) bool { return w.have != w.want })
	s.real = min(p.inRange(0, at), answerOf(len(s.wounds) > 0), max(maybe, answerOf(changed && shows && p.recorded(0, at) && p.recorded(1, twin))))
	return s
}

// orderSplit returns the split between two events, if the sides applied them in
// different orders and they don't commute.
func (p *pair) orderSplit(x, y history.ID) *split {
	a, b := p.sides[0].event, p.sides[1].event
	if !p.end.events[x] || !p.end.events[y] || p.base.events[x] && p.base.events[y] {
		return nil
	}
	if a[x].index > a[y].index {
		x, y = y, x
	}
	if b[x].index <= b[y].index || slices.ContainsFunc([]*step{a[x], a[y], b[x], b[y]}, func(s *step) bool { return s.what != applying }) {
		return nil
	}
	s := &split{step: a[x], pair: p, kind: verdict.Order, real: maybe, events: []history.ID{x, y}}
	for side, steps := range [2][2]*step{{a[x], a[y]}, {b[y], b[x]}} {
		for _, first := range steps[0].touches {
			if second := steps[1].touchOf(first.key); second != nil {
				if have, want := second.replay(first.proper), first.replay(second.replay(first.before)); have != want {
					s.wounds = append(s.wounds, wound{side, second, have, want})
				}
			}
		}
	}
	if len(s.wounds) == 0 {
		return nil
	}
	return s
}

func (p *pair) orderSplits(key string, burst int) (splits []*split) {
	touches := p.burst(key, burst)[0]
	for i, first := range touches {
		for _, second := range touches[i+1:] {
			if first.what != applying || second.what != applying {
				continue
			}
			if s := p.orderSplit(first.ID, second.ID); s != nil && slices.Contains(s.keys(), key) {
				splits = append(splits, s)
			}
		}
	}
	return splits
}

// orderDuties lists the bursts in the range after which a key differs anew, with
// nothing but order to blame. Any other order split is faint.
func (p *pair) orderDuties() (duties [][]*split) {
	for _, key := range p.keys {
		for i, after := range p.matches[key] {
			if after.differs() != yes || !p.final() && i == len(p.matches[key])-1 { // a restore is not the range's end
				continue
			}
			before, burst := p.matches[key][i-1], p.burst(key, i)
			anew := equalIn(differingFields(after.values[0], after.values[1]), before.values[0], before.values[1])
			early := slices.ContainsFunc(burst[0], func(t *touch) bool { return p.base.events[t.ID] })
			if anew && !early && p.faults(key, i) == 0 && p.allRecorded(burst) {
				if splits := p.orderSplits(key, i); len(splits) > 0 {
					duties = append(duties, splits)
				}
			}
		}
	}
	return duties
}

// erased reports whether the events up to a match leave no trace of a wound.
func (p *pair) erased(w wound, by match) bool {
	touches := p.sides[w.side].keys[w.at.key]
	for _, t := range touches[slices.Index(touches, w.at)+1 : by.taken[w.side]] {
		if w.have != w.want && t.what == applying && p.end.events[t.ID] {
			w.have, w.want = t.replay(w.have), t.replay(w.want)
		}
	}
	return w.have == w.want
}

// healed says whether, by the end of the range, every field that the split
// damaged has been overwritten or has been equal at a match.
func (s *split) healed() answer {
	p := s.pair
	if s.what == inheriting {
		stillDiffer := func(key string) bool { return p.matchAt(p.end, key).differs() != no }
		return max(maybe, answerOf(!slices.ContainsFunc(s.keys(), stillDiffer)))
	}
	if s.what == hiding {
		return min(maybe, answerOf(slices.ContainsFunc(p.sides[s.side].steps[s.index:], func(o *step) bool { return o.what == drifting || o != s.step && o.what == hiding })))
	}
	healed := yes
	for _, key := range s.keys() {
		matches := p.matches[key]
		end := matches[len(matches)-1]
		var erased, stays, equal, masked bool
		for _, w := range s.wounds {
			if w.at.key != key {
				continue
			}
			gone := p.erased(w, end)
			erased, stays = erased || gone, stays || !gone
			// A write that lost to one from outside the range may still count inside it.
			masked = masked || w.have == w.want && end.differs() != no
			if twin := p.sides[1-w.side].event[s.ID]; s.what == skipping && end.differs() != no { // it may have come last there
				t := twin.touchOf(key)
				masked = masked || !p.erased(wound{1 - w.side, t, t.after, t.before}, end)
			}
			equal = equal || w.have != w.want && slices.ContainsFunc(matches[p.matchAfter(w.side, w.at):], func(m match) bool {
				return m.known && equalIn(differingFields(w.have, w.want), m.values[0], m.values[1])
			})
		}
		switch {
		case !stays && !masked, equal && p.end.holds(s.side, s.step) == yes:
		case erased || !end.known || p.end.holds(s.side, s.step) != yes:
			healed = min(healed, maybe)
		default:
			healed = no
		}
	}
	return healed
}

func (s *split) keys() (keys []string) {
	for _, w := range s.wounds {
		keys = append(keys, w.at.key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// hasKeys checks a report's keys. For a wrong record they are beyond doubt.
func (s *split) hasKeys(keys []string) bool {
	own := s.keys()
	switch s.kind {
	case verdict.Misapplied, verdict.Duplicate:
		return slices.Equal(keys, own)
	case verdict.Drift:
		return s.what == hiding || s.what == inheriting || slices.Contains(keys, own[0])
	}
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool { return !slices.Contains(own, key) })
}

// is reports whether a culprit stands for this split.
func (s *split) is(c *verdict.Culprit) bool {
	switch side := s.pair.sides[s.side]; {
	case c.Kind != s.kind:
		return false
	case s.kind == verdict.Content:
		return *c.ID == s.ID && c.Replica == ""
	case c.Replica != side.replica || !s.pair.recorded(s.side, s.step) && s.kind != verdict.Skipped:
		return false
	case s.kind != verdict.Drift:
		return *c.ID == s.ID
	case c.Between == nil || c.Between[1] != s.Pos || c.Between[0] >= s.Pos:
		return false
	default: // a check or a restore touches every key
		return s.Kind != history.Event || c.Between[0] == s.since || c.Between[0] > s.since && slices.ContainsFunc(side.entries, func(e entry) bool {
			return e.replica == side.replica && e.Pos == c.Between[0] && e.Kind != history.Event
		})
	}
}

// rank is the first event that ranks the split, if any does.
func (s *split) rank() (id history.ID) {
	if len(s.events) > 0 {
		id = s.events[0]
	}
	return id
}

// pasts returns the events that come before the split, for each way to rank it.
func (s *split) pasts(g graph) (pasts []events) {
	for _, id := range s.events {
		past := events{}
		g.addAncestors(past, id)
		pasts = append(pasts, past)
	}
	if len(pasts) > 0 {
		return pasts
	}
	// A check or a repeat found it, so it comes after what the replica had at the last check.
	past, sure := events{}, 0
	g.addAncestors(past, s.ID)
	entries := s.pair.sides[s.side].entries
	for i, e := range entries[:slices.Index(entries, s.entry)] {
		if e.Kind != history.Event || s.what == inheriting {
			sure = i + 1
		}
	}
	for _, e := range entries[:sure] {
		past[e.ID] = true
	}
	return []events{past}
}
