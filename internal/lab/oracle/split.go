package oracle

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// split is one split, as one pair of replicas sees it.
type split struct {
	*step
	pair     *pair
	side     int
	kind     verdict.Kind
	real     answer
	events   []history.ID // that rank it; none for a drift that a check or a repeat found
	wounds   []wound
	unranked bool        // a restore may have shown it first, so it is no split's ancestor
	shared   bool        // it is no split only because the other side went wrong alike
	twin     *touch      // where it did
	from     history.Pos // inheriting: the replica's own position that it rolled back to, if it did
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
				if s != nil && (s.real != no || s.shared) {
					splits = append(splits, s)
				}
			}
		}
		splits = append(splits, p.inheritedDamage(i)...)
	}
	return splits
}

// inheritedDamage lists the restores that brought in a peer's snapshot in which
// a key differs from the other side's, or a check had shown a change. They are the
// first sign of it in this log, and so may stand for a culprit that the compared
// logs don't show. So may a rollback into a life that has wholly expired.
func (p *pair) inheritedDamage(side int) (splits []*split) {
	own := p.sides[side]
	for i, e := range own.entries {
		if e.Kind != history.Restore || e.replica != own.replica || i == 0 {
			continue
		}
		snapshot := &bound{events: events{}, replica: e.replica, pos: e.Pos}
		for _, inherited := range own.entries[:i] {
			snapshot.events[inherited.ID] = true
		}
		for _, o := range own.steps { // and what the snapshot's source had skipped
			if o.what == skipping && snapshot.events[o.witness] {
				snapshot.events[o.ID] = true
			}
		}
		s := &split{step: &step{entry: e, what: inheriting}, pair: p, side: side, kind: verdict.Drift, real: maybe}
		if source := own.entries[i-1]; source.replica == own.replica {
			s.from = source.Pos
		}
		s.hidden = own.unexplained[e]
		at := p.cutAt(snapshot)
		for _, key := range p.keys {
			// A sound snapshot doesn't stand for a fault that the other side's own log shows.
			spoils := func(t *touch) bool { return t.faulty() || t.what == skipping }
			shown := func(t *touch) bool {
				return t.faulty() && t.what != skipping && p.recorded(1-side, t.step) && t.Kind == history.Event
			}
			innocent := !slices.ContainsFunc(own.keys[key], spoils) && slices.ContainsFunc(p.sides[1-side].keys[key], shown)
			if p.matchAt(at, key).differs() != no && !innocent {
				s.wounds = append(s.wounds, wound{side: side, at: &touch{key: key}})
			}
		}
		if len(s.wounds) > 0 || s.hidden != (history.StateHash{}) {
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
	if at.Kind == history.Event && (at.what != drifting || !at.floats && !p.checkedFirst(side, at)) {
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
	if at.what == drifting && slices.ContainsFunc(p.sides[side].steps[:at.index], func(check *step) bool {
		return check.what == hiding && check.Pos > at.since && p.base.holds(side, check) != no
	}) {
		s.real = min(s.real, maybe) // a check before the range may have shown it already
	}
	// Only a peer's snapshot says what the key should hold, and the other side never comes to its cut.
	if at.what == drifting && at.since == 0 && !p.recorded(side, p.sides[side].steps[0]) && p.adrift() {
		s.real = min(s.real, maybe)
	}
	// A snapshot since the key's last use held some change, and this may be it. It then ranks
	// with the restore, and may go unreported only if the restore may.
	for _, o := range p.sides[side].steps[:at.index] {
		if at.what == drifting && o.what == hiding && o.Kind == history.Restore && o.replica == at.replica && o.Pos > at.since {
			if s.unranked = true; p.restoresBehind(side, o) && s.healed() != no {
				s.real = min(s.real, maybe)
			}
		}
	}
	// goesOn reports whether the side goes on to an event that the other has in its own log, or else in its snapshot.
	goesOn := func(inLog bool) bool {
		return slices.ContainsFunc(p.sides[side].steps[at.index:], func(o *step) bool {
			twin := p.sides[1-side].event[o.ID]
			return o.what == applying && twin != nil && p.recorded(1-side, twin) == inLog
		})
	}
	if at.Kind == history.Check && goesOn(false) && (s.healed() != no || !p.sides[side].last && !goesOn(true)) {
		s.real = min(s.real, maybe) // it may have healed, or been rolled back, before the other side's log begins
	}
	if at.what == hiding && at.Kind == history.Restore && p.restoresBehind(side, at) && s.healed() != no {
		s.real = min(s.real, maybe)
	}
	if at.what == skipping {
		s.real = min(s.real, p.skipMatters(side, at))
		if p.base.holds(side, at) == maybe {
			s.real = min(maybe, p.skipMatters(side, at))
		}
	} else if s.real != no {
		s.real = min(s.real, s.alike().not())
		s.shared = s.real == no
	}
	if twin := p.sides[1-side].event[at.ID]; s.real == yes && (!p.recorded(side, at) || twin != nil && !p.recorded(1-side, twin)) {
		s.real = maybe
	}
	return s
}

// restoresAfter reports whether a step's replica restores at it or later.
func (p *pair) restoresAfter(side int, at *step) bool {
	return p.recorded(side, at) && slices.ContainsFunc(p.sides[side].log[at.Pos-1:], isRestore)
}

// restoresBehind reports whether the other side began a new life while it lacked some event that precedes a step.
func (p *pair) restoresBehind(side int, at *step) bool {
	other, had := p.sides[1-side], events{}
	for i, e := range other.entries {
		goesOn := i > 0 && other.entries[i-1].replica == e.replica && other.entries[i-1].Pos == e.Pos-1
		lacked := func(s *step) bool { return s.what == applying && !had[s.ID] }
		if had[e.ID] = true; e.Kind == history.Restore && i > 0 && !goesOn && slices.ContainsFunc(p.sides[side].steps[:at.index], lacked) {
			return true
		}
	}
	return false
}

// checkedFirst reports whether a check had caught just this drift before the event that names its key.
func (p *pair) checkedFirst(side int, drift *step) bool {
	t := drift.touches[0]
	share := history.StateHash{}.Replace(t.key, []byte(t.before), []byte(t.after))
	return slices.ContainsFunc(p.sides[side].steps[:drift.index], func(check *step) bool {
		return check.what == hiding && check.Pos > drift.since && check.hidden == share
	})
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
		// The other may have gone wrong too: in another key, by skipping what this side ignored, or in hiding.
		twin := other.event[s.ID]
		if s.what == applying {
			return min(maybe, answerOf(twin.what == applying && slices.ContainsFunc(twin.touches, (*touch).faulty) || twin.what == skipping && !s.Changed()))
		}
		return min(maybe, answerOf(s.what == drifting && slices.ContainsFunc(other.steps, func(o *step) bool { return o.what == hiding })))
	}
	alike := yes
	for i, w := range s.wounds {
		twin, next := twins[i], p.matchAfter(s.side, w.at)
		s.twin = cmp.Or(s.twin, twin)
		before, after := p.matches[w.at.key][next-1], p.matches[w.at.key][next]
		fields := differingFields(w.have, w.want)
		switch {
		case twin != nil && (twin.entry == s.entry || twin.Kind == history.Restore && equalIn(fields, twin.after, w.have)) && s.what == drifting && p.restoresAfter(s.side, s.step):
			alike = min(alike, maybe) // the other side has it from a snapshot, and a restore of its own may show it or undo it
		case twin == nil || p.matchAfter(1-s.side, twin) != next || s.what == repeating && p.end.holds(1-s.side, twin.step) == no:
			alike = min(alike, maybe)
		case twin.before == w.at.before && s.what == applying:
			alike = min(alike, answerOf(twin.after == w.have))
		case before.differs() == no && after.known && !equalIn(fields, after.values[0], after.values[1]) && p.faults(w.at.key, next) == 2 && len(p.orderSplits(w.at.key, next)) == 0:
			alike = no
		case after.differs() != no || s.what == drifting && equalIn(fields, twin.before, twin.after) || (s.what == drifting || p.erased(w, after)) && !equalIn(fields, twin.after, w.have):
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

func (s *split) keys() (keys []string) {
	for _, w := range s.wounds {
		keys = append(keys, w.at.key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
