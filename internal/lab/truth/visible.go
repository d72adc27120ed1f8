package truth

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// split is a real one: a planted fault, or else some events after which two lineages differ.
type split struct {
	fault *fault
	past  *events // of one that is named: the events that rank before it, or nil if nothing says
	span  *events // of one that is visible: the events that it ranks no later than, or nil if nothing says
}

func (s split) class() string {
	if s.fault == nil {
		return "an unequal match"
	}
	return "a " + string(s.fault.kind) + " fault"
}

func (h *hearing) describe(s split) string {
	switch f := s.fault; {
	case f == nil && s.span == nil:
		return "two lineages differ at a match"
	case f == nil:
		return fmt.Sprint("two lineages differ at the match after ", h.events[s.span.list()[0]].id)
	case f.event == none:
		return fmt.Sprintf("%v drifted on %s after position %d", f.keys, f.planted.Replica, f.planted.After)
	default:
		return fmt.Sprintf("%s %s on %s", f.kind, h.events[f.event].id, f.planted.Replica)
	}
}

// visible lists the splits that the view's records show beyond doubt.
func (h *hearing) visible() (found []split) {
	for _, l := range h.compared {
		for _, f := range l.faults {
			if slices.ContainsFunc(h.compared, func(other *lineage) bool { return other.replica != l.replica && h.shows(f, other) }) {
				found = append(found, split{fault: f, span: h.span(f)})
			}
		}
	}
	h.anyPair(func(p *pair) bool {
		for _, s := range h.stretchesInView(p) {
			if s.differs() && !h.awaitsEvent(p, s) && !h.passesForLag(p, s) {
				if found = append(found, split{}); s.beginsClean() && p.plain(s) {
					found[len(found)-1].span = &s.events
					found = append(found, h.keyByKey(p, s)...)
				}
			}
		}
		return false
	})
	return found
}

// passesForLag reports whether a stretch is one skipped event, which only a log that is left out links to its descendant.
// The compared records are then those of a replica that is behind by it.
func (h *hearing) passesForLag(p *pair, s *stretch) bool {
	events := s.events.list()
	if h.seesEveryLog() || len(events) != 1 {
		return false
	}
	id := h.events[events[0]].id
	reaches := func(other history.ID) bool { return other.Origin == id.Origin && other.Seq >= id.Seq }
	follows := func(s step) bool {
		return isEvent(s.Moment) && s.Record.ID != id && (reaches(s.Record.ID) || slices.ContainsFunc(s.Record.Parents, reaches))
	}
	linked := slices.ContainsFunc(h.compared, func(l *lineage) bool { return slices.ContainsFunc(l.steps, follows) })
	return !linked && p.sides[0].held.has(events[0]) != p.sides[1].held.has(events[0])
}

// keyByKey ranks an unequal stretch by the events on each key that differs, where no key depends on another.
func (h *hearing) keyByKey(p *pair, s *stretch) (found []split) {
	if h.room.Product != (sim.KV{}) || h.room.Whole > 0 {
		return nil
	}
	for _, c := range s.cells {
		span := new(events)
		for _, e := range s.events.list() {
			if c.differs() && slices.Contains(p.keys(e), c.key) {
				span.add(e)
			}
		}
		if !span.empty() {
			found = append(found, split{span: span})
		}
	}
	return found
}

// plain reports whether neither side drifted or repeated an event while it went through a stretch. Those rank elsewhere.
func (p *pair) plain(s *stretch) bool {
	for side, l := range p.sides {
		end := slices.MaxFunc(s.cells, func(x, y *cell) int { return x.step[side] - y.step[side] }).step[side]
		for _, c := range s.cells {
			if slices.ContainsFunc(l.steps[c.prev.step[side]+1:end], func(x step) bool { return x.Moment != nil && x.event == none && slices.Contains(x.Wrong, c.key) }) {
				return false
			}
		}
	}
	return true
}

// shows reports whether another lineage has come far enough to be compared with a fault, and doesn't share it.
func (h *hearing) shows(f *fault, other *lineage) bool {
	if !h.seesAll() && (f.kind != report.Misapplied && !h.wellInside(f, other) || h.room.Whole > 0) || other.has(f) || f.comes || f.mayCome || h.mayPrecede(f) {
		return false
	}
	if f.kind == report.Drift && h.driftsAlone(f, other) {
		return true
	} else if other.hasLike(f) {
		return false
	}
	if f.kind == report.Drift {
		if slices.ContainsFunc(f.carriers, func(m *sim.Moment) bool { return h.mayRestart(m) == other.tip() }) || h.mayRestartWithItsLike(f, other) {
			return false
		}
		drifted := slices.ContainsFunc(other.steps, func(s step) bool { return s.Moment != nil && s.Fault == sim.Drift })
		if e := f.lineage.steps[f.step].event; e != none {
			return !drifted && other.counted.has(e) && (!f.atStart || other.held.has(e) && other.record(e).Change(f.keys[0]) != nil)
		}
		return !drifted && !f.atStart && other.counted.covers(f.held)
	}
	theirs := other.record(f.event)
	if theirs == nil {
		return false
	}
	twin := other.steps[other.at[f.event]].Moment
	switch ours := f.planted.Record; f.kind {
	case report.Duplicate:
		// A copy that says nothing but its cut may as well have been taken after the repeat.
		blank := other.unstated() && other.counted.equal(f.held) && twin.Replica != other.replica
		return (other.counted.covers(f.held) || other.inUse || h.aloneRepeats(f, twin)) && !blank
	case report.Skipped:
		// With some replicas left out, the compared logs may lack the events that link it to a farther descendant.
		linked := h.seesEveryLog() || ours.ID.Origin == theirs.ID.Origin || slices.Contains(ours.Parents, theirs.ID)
		linked = linked && !h.linkHasExpired(f)
		return linked && len(f.keys) > 0 && !f.moot && theirs.Changed() && twin.Fault == ""
	case report.Content:
		return len(f.keys) > 0 && !bytes.Equal(ours.Payload, theirs.Payload)
	default:
		listed := slices.ContainsFunc(f.keys, func(key string) bool { return ours.Change(key) != nil || theirs.Change(key) != nil && h.seesStart() })
		return listed && (sameInputs(ours, theirs) || !h.room.TwoBuilds) && h.inView(f.planted) && h.inView(twin)
	}
}

// aloneRepeats reports whether no other replica repeats an event, and one of them recorded it once. That one needn't have come as far.
func (h *hearing) aloneRepeats(f *fault, once *sim.Moment) bool {
	return h.seesAll() && once.Replica != f.planted.Replica && !f.lineage.passes(once) &&
		len(h.faults(func(g *fault) bool { return g.kind == f.kind && g.event == f.event && g.planted != f.planted })) == 0
}

// linkHasExpired reports whether only expired records make a skipped event an ancestor of any that its lineage applied.
// Those that are left are then the records of a replica that is behind by it.
func (h *hearing) linkHasExpired(skip *fault) bool {
	if len(h.Expired) == 0 {
		return false
	}
	heard, grown := map[string]uint64{}, false // the last number of each origin
	hear := func(r *history.Record) {
		for _, id := range append(slices.Clip(r.Parents), r.ID) {
			if id.Seq > heard[id.Origin] {
				heard[id.Origin], grown = id.Seq, true
			}
		}
	}
	for _, s := range skip.lineage.steps {
		if isEvent(s.Moment) {
			hear(s.Record)
		}
	}
	for grown {
		grown = false
		for _, e := range h.events {
			for _, m := range e.moments {
				if e.id.Seq <= heard[e.id.Origin] && h.kept(step{Moment: m}) {
					hear(m.Record)
				}
			}
		}
	}
	id := h.events[skip.event].id
	return id.Seq > heard[id.Origin]
}

// lastUse returns the step before a drift's that gave its key, and the events that its lineage had by then.
func (f *fault) lastUse() (last step, held *events) {
	so := new(events)
	for _, s := range f.lineage.steps[:f.step] {
		if s.event != none {
			so.add(s.event)
		}
		if s.Moment != nil && s.Record != nil && (!isEvent(s.Moment) || s.Record.Change(f.keys[0]) != nil) {
			last, held = s, so.clone()
		}
	}
	return last, held
}

// plainly reports whether two events of one log, each a first delivery, show a drift between them.
func (f *fault) plainly() bool {
	last, _ := f.lastUse()
	return f.kind == report.Drift && len(f.carriers) == 0 && f.lineage.steps[f.step].event != none && last.Moment != nil && last.event != none
}

// driftsAlone reports whether another lineage has the event that showed a drift, and drifted on that key only well before or after.
func (h *hearing) driftsAlone(f *fault, other *lineage) bool {
	if h.room.Product != (sim.KV{}) || !f.plainly() || !other.held.has(f.lineage.steps[f.step].event) {
		return false
	}
	_, sound := f.lastUse()
	return all(other.steps, func(s step) bool {
		return s.Moment == nil || s.Fault != sim.Drift || s.Wrong[0] != f.keys[0] || h.seesAll() && slices.ContainsFunc(other.faults, func(g *fault) bool {
			if g.planted != s.Moment || !g.plainly() {
				return false
			}
			_, theirs := g.lastUse()
			return sound.covers(g.held) || theirs.covers(f.held)
		})
	})
}

// wellInside reports whether nothing is lost but two lineages' first and last records, and a fault lies well between those.
func (h *hearing) wellInside(f *fault, other *lineage) bool {
	if !h.Since.IsZero() || !h.wellBeforeUntil(f) || len(h.Gaps) > 0 || h.Unplaced || h.room.Product != (sim.KV{}) {
		return false
	}
	lost := new(events)
	for _, l := range []*lineage{f.lineage, other} {
		for _, s := range l.steps {
			if s.Moment != nil && isRestore(s.Moment) {
				return false
			} else if s.Moment != nil && s.event != none && !h.kept(s) {
				lost.join(h.ancestors(s.event)).add(s.event)
			}
		}
	}
	if !f.lineage.held.covers(lost) || !other.held.covers(lost) {
		return false
	}
	if f.kind != report.Drift {
		return !lost.has(f.event) && all(f.keys, func(key string) bool { return h.gives(f.lineage.steps[:f.step], key) })
	}
	last, held := f.lastUse()
	return f.plainly() && held.covers(lost) && !lost.has(last.event)
}

// wellBeforeUntil reports whether a range has no early end, or every record of a lineage's events lies before it, through the first after a fault.
func (h *hearing) wellBeforeUntil(f *fault) bool {
	steps := f.lineage.steps
	next := slices.IndexFunc(steps[f.step+1:], func(s step) bool { return s.Moment != nil && s.event != none })
	return h.Until.IsZero() || next >= 0 && all(steps[:f.step+next+2], func(s step) bool {
		return (!isEvent(s.Moment) || h.precedesUntil(s.Moment)) && (s.event == none || all(h.events[s.event].moments, h.precedesUntil))
	})
}

// mayRestart returns the record before a restore that has no "from", if its log stood at the same cut there.
// Nothing then says whether the restore goes on from that record, or leaves a lineage behind.
func (h *hearing) mayRestart(restore *sim.Moment) *sim.Moment {
	if r := restore.Record; r.Extra.From.Pos == 0 && r.Pos > 1 {
		if last := h.room.At(history.Place{Replica: restore.Replica, Pos: r.Pos - 1}); h.cut(last).equal(h.cut(restore)) {
			return last
		}
	}
	return nil
}

// mayRestartWithItsLike reports whether a lineage was abandoned by a restore that went back over only checks, has no "from", and made
// a like change. Had that gone on from the last check, the records would be the same, and the replicas would have been wrong alike.
func (h *hearing) mayRestartWithItsLike(f *fault, other *lineage) bool {
	return slices.ContainsFunc(h.compared, func(l *lineage) bool {
		restore := l.changedOnLoad(f.keys[0])
		if restore == nil || !l.hasLike(f) || h.mayRestart(restore) != other.tip() {
			return false
		}
		taken := slices.IndexFunc(other.steps, func(s step) bool { return s.Moment == restore.Prev })
		isCheck := func(s step) bool { return s.Moment != nil && s.Record != nil && s.Record.Kind == history.Check }
		return taken >= 0 && all(other.steps[taken+1:], isCheck)
	})
}

func sameInputs(a, b *history.Record) bool {
	return slices.EqualFunc(a.Changes, b.Changes, func(x, y history.Change) bool { return x.Key == y.Key && bytes.Equal(x.Before, y.Before) })
}

// checkWitnessed demands that a misapplied event is said to be witnessed if another replica recorded another outcome from the same inputs.
func (h *hearing) checkWitnessed(c *report.Culprit, s split) *Mistake {
	if f := s.fault; !c.Witnessed && h.seesAll() && f != nil && f.kind == report.Misapplied && slices.ContainsFunc(h.compared, func(other *lineage) bool {
		return other.replica != f.lineage.replica && h.shows(f, other) && sameInputs(f.planted.Record, other.record(f.event))
	}) {
		return mistake("not witnessed, though the records show it", "%s", h.describe(s))
	}
	return nil
}

// inView reports whether an event's record is retained and in range, on a log with no gap.
func (h *hearing) inView(m *sim.Moment) bool {
	r := m.Record
	if len(h.Gaps) > 0 || r.Pos <= h.Expired[m.Replica] {
		return false
	}
	for p := m.Prev; p != nil && len(h.Expired) > 0; p = p.Prev {
		if isRestore(p) { // whether it is the first application may have expired elsewhere
			return false
		}
	}
	afterSince := h.Since.IsZero() || h.Since.Replica == "" && r.Time > h.Since.Time.UnixNano() || h.Since.Replica != "" && !h.cutAt(h.Since).has(h.numbers[r.ID])
	// A bound's own log may apply an event of that cut on the other side of it, after a rollback.
	return afterSince && (h.Since.Replica != m.Replica || r.Pos >= h.Since.Pos) && h.precedesUntil(m)
}

// precedesUntil reports whether an event's record is surely not past the range's end.
func (h *hearing) precedesUntil(m *sim.Moment) bool {
	r := m.Record
	if h.Until.Replica == "" {
		return h.Until.IsZero() || r.Time < h.Until.Time.UnixNano()
	}
	return h.cutAt(h.Until).has(h.numbers[r.ID]) && (h.Until.Replica != m.Replica || r.Pos <= h.Until.Pos)
}

func (h *hearing) cutAt(b verdict.Bound) *events {
	return h.cut(h.room.At(history.Place{Replica: b.Replica, Pos: b.Pos}))
}

func only(e int) *events {
	s := new(events)
	s.add(e)
	return s
}

// span says what a fault ranks by. An unequal start has no one rank, nor has a drift that a snapshot spread before anything showed it.
func (h *hearing) span(f *fault) *events {
	switch e := f.lineage.steps[f.step].event; {
	case f.kind != report.Drift:
		return only(f.event)
	case f.atStart || len(h.showings(f)) > 1 || e == none && (isEvent(f.shown) || f.held.empty()):
		return nil
	case e != none:
		return only(e)
	default:
		return f.held
	}
}

// showings returns a drift as each record that was the first of a lineage to show it.
func (h *hearing) showings(f *fault) (found []*fault) {
	for _, l := range h.lineages {
		for _, g := range l.faults {
			if g.kind == report.Drift && g.planted == f.planted && all(found, func(other *fault) bool { return other.shown != g.shown }) {
				found = append(found, g)
			}
		}
	}
	return found
}

func (h *hearing) checkEarliest(named split, rivals []split) *Mistake {
	if named.past == nil {
		return nil
	}
	drifted := named.fault != nil && named.fault.kind == report.Drift
	for _, s := range rivals {
		past := named.past
		if f := s.fault; f != nil && f.kind == report.Drift {
			switch {
			case drifted && (named.fault.planted == f.planted || !isEvent(f.shown)):
				continue // the same one, or one that may tie with it
			case !drifted && isEvent(f.shown) && named.fault != nil:
				past = past.clone().join(only(named.fault.event))
			}
		}
		if s.span != nil && past.covers(s.span) {
			return mistake("not the earliest, after "+s.class(), "%s", h.describe(s))
		}
	}
	return nil
}
