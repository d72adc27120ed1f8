package truth

import (
	"bytes"
	"maps"
	"math/big"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// events is a set of a room's events, by their numbers.
type events struct{ bits big.Int }

func (s *events) has(e int) bool { return e != none && s.bits.Bit(e) == 1 }
func (s *events) add(e int)      { s.bits.SetBit(&s.bits, e, 1) }

func (s *events) join(other *events) *events {
	s.bits.Or(&s.bits, &other.bits)
	return s
}

func (s *events) clone() *events { return new(events).join(s) }

func (s *events) without(other *events) *events {
	rest := new(events)
	rest.bits.AndNot(&s.bits, &other.bits)
	return rest
}

func (s *events) empty() bool               { return s.bits.Sign() == 0 }
func (s *events) covers(other *events) bool { return other.without(s).empty() }
func (s *events) meets(other *events) bool  { return !s.without(other).covers(s) }
func (s *events) equal(other *events) bool  { return s.bits.Cmp(&other.bits) == 0 }

func (s *events) list() (list []int) {
	for e := range s.bits.BitLen() {
		if s.has(e) {
			list = append(list, e)
		}
	}
	return list
}

// event is what all the logs together say of one id.
type event struct {
	id        history.ID
	moments   []*sim.Moment // each of its records
	ancestors *events
}

// ancestors leaves out those that no log holds.
func (j *Judge) ancestors(e int) *events {
	x := j.events[e]
	if x.ancestors == nil {
		x.ancestors = new(events)
		for _, m := range x.moments {
			for _, id := range append(slices.Clip(m.Record.Parents), history.ID{Origin: x.id.Origin, Seq: x.id.Seq - 1}) {
				parent, known := j.numbers[id]
				for ; !known && id.Seq > 1; parent, known = j.numbers[id] { // it follows its origin's earlier ones
					id.Seq--
				}
				if known && !x.ancestors.has(parent) {
					x.ancestors.join(j.ancestors(parent)).add(parent)
				}
			}
		}
	}
	return x.ancestors
}

// lineage is the moments that really led to a log's end, or to a state that a restore abandoned.
type lineage struct {
	replica string
	steps   []step
	at      map[int]int // each event's step: its first application, or where it was skipped
	held    *events
	counted *events // held or skipped
	faults  []*fault
	state   sim.State // the real one, at the end
	logged  sim.State // the same, without the drifts that no record has shown

	hidesDrift bool
	continued  bool // a restore may continue from its last record, and no members line says more

	heirs []*sim.Moment // the restores whose "from" names its last record, if no members line says more

	// A restore with no "from" may or may not be said to continue from another replica's last record.
	inUse, mayBeInUse bool
}

// step is a moment of a lineage, or with none an event that was skipped.
type step struct {
	*sim.Moment
	event int // none unless this is the event's place
}

const none = -1

// fault is a planted fault, as one lineage's records show it. Only a skip or other content may have had no effect there, and so no keys.
type fault struct {
	kind    report.Kind
	lineage *lineage
	step    int
	event   int // none for a drift
	keys    []string
	planted *sim.Moment // for a skip, its first descendant
	held    *events     // by then
	// moot is a skip that matters only after a drift which nothing has shown yet. Had that come later, the records would be the same.
	moot bool
	// comes is a skip only as of a page's state, or of one that was left: the replica goes on to apply the event.
	// With mayCome alone, the view may not show that.
	comes, mayCome bool
	// overdue is such a skip that its lineage kept for the whole grace, until a rollback ended it. It needn't be named, but rules out `agree`.
	overdue bool

	// The rest is for drifts.
	shown    *sim.Moment
	carriers []*sim.Moment // restores that took it over before any record had shown it
	atStart  bool          // no earlier record says what the key was, so its own log can't show it
}

// newLineage follows the real state from the empty one to a tip.
func (j *Judge) newLineage(tip *sim.Moment) *lineage {
	l := &lineage{replica: tip.Replica, at: map[int]int{}, held: new(events), counted: new(events), state: sim.State{}, logged: sim.State{}}
	var moments []*sim.Moment
	for m := tip; m != nil; m = m.Prev {
		if moments = append(moments, m); isEvent(m) {
			l.held.add(j.numbers[m.Record.ID])
		}
	}
	var unshown []*fault
	first := moments[len(moments)-1]
	beginsBlind := isRestore(first) && len(first.Writes) > 0 && !first.Record.Extra.Listed // a stored state, of which only the hash is given
	known, allKnown := map[string]bool{}, false
	for _, m := range slices.Backward(moments) {
		e, first := none, none
		if isEvent(m) {
			if e = j.numbers[m.Record.ID]; !l.counted.has(e) {
				j.noteSkips(l, e, m)
				first, l.at[e] = e, len(l.steps)
				l.counted.add(e)
			}
		}
		l.steps = append(l.steps, step{m, first})
		if m.Fault == sim.Drift {
			unshown = append(unshown, &fault{kind: report.Drift, lineage: l, event: none, keys: m.Wrong, planted: m})
		} else if m.Fault != "" {
			l.faults = append(l.faults, &fault{kind: report.Kind(m.Fault), lineage: l, step: len(l.steps) - 1, event: e, keys: m.Wrong, planted: m, held: l.counted.clone()})
		}
		if !isEvent(m) {
			l.state.Write(m.Writes)
		}
		if m.Record == nil {
			continue
		}
		all := m.Record.Kind != history.Event && !m.Record.Whole()
		unshown = slices.DeleteFunc(unshown, func(f *fault) bool {
			key := f.keys[0]
			if m.Record.Kind == history.Restore {
				f.carriers = append(f.carriers, m)
			}
			if key == sim.Unrecorded || !all && m.Record.Change(key) == nil {
				return false
			}
			if f.atStart = !allKnown && !known[key] && m.Record.Kind != history.Restore; f.atStart || !bytes.Equal(l.state[key], l.logged[key]) {
				f.shown, f.step, f.held, l.faults = m, len(l.steps)-1, l.counted.clone(), append(l.faults, f)
			}
			return true
		})
		if l.state.Write(m.Writes); all {
			l.logged, allKnown = maps.Clone(l.state), m.Record.Extra.Listed || !beginsBlind
			delete(l.logged, sim.Unrecorded)
		}
		l.logged.Write(m.Record.Changes)
		for _, c := range m.Record.Changes {
			known[c.Key] = true
		}
	}
	l.hidesDrift = len(unshown) > 0
	return l
}

// noteSkips places the ancestors that a lineage never applies just before their first descendant.
func (j *Judge) noteSkips(l *lineage, e int, descendant *sim.Moment) {
	skipped := j.ancestors(e).without(l.counted).without(l.held).list()
	slices.SortStableFunc(skipped, func(x, y int) int { return len(j.ancestors(x).list()) - len(j.ancestors(y).list()) })
	for _, e := range skipped {
		l.at[e], l.steps = len(l.steps), append(l.steps, step{nil, e})
		l.counted.add(e)
		f := &fault{kind: report.Skipped, lineage: l, step: l.at[e], event: e, planted: descendant, held: l.counted.clone()}
		r := j.events[e].moments[0].Record
		if f.keys = sim.Differences(l.state, sim.Effect(j.room.Product, r.ID, r.Payload, l.state), nil); len(f.keys) > 0 && j.room.Whole > 0 {
			f.keys = []string{history.WholeKey}
		}
		f.moot = len(sim.Differences(l.logged, sim.Effect(j.room.Product, r.ID, r.Payload, l.logged), nil)) == 0 && j.room.Whole == 0
		l.faults = append(l.faults, f)
	}
}

func isEvent(m *sim.Moment) bool {
	return m != nil && m.Record != nil && m.Record.Kind == history.Event
}

func isRestore(m *sim.Moment) bool { return m.Record != nil && m.Record.Kind == history.Restore }

// lastRecord passes over drifts.
func lastRecord(m *sim.Moment) *sim.Moment {
	for m != nil && m.Record == nil {
		m = m.Prev
	}
	return m
}

// hashed reports whether a drift was first shown by a hash alone.
func (f *fault) hashed() bool {
	return f.kind == report.Drift && !isEvent(f.shown) && !f.shown.Record.Extra.Listed
}

// masks reports whether a drift makes the hash at a step say nothing of another: no record gives the value that it left there.
func (f *fault) masks(at int) bool {
	if !f.hashed() || at < f.step {
		return false
	}
	for i, s := range f.lineage.steps[f.step+1:] {
		switch {
		case s.Moment == nil:
		case s.Fault == sim.Drift && s.Wrong[0] == f.keys[0] && f.step+i >= at:
			return true
		case s.Record != nil && (s.Record.Change(f.keys[0]) != nil || !isEvent(s.Moment) && s.Record.Extra.Listed):
			return false
		}
	}
	return true
}

// mingled reports whether a drift's hash holds another drift too, which the hash that shows it in a second lineage lacks.
func (f *fault) mingled(twin *fault, seesAll bool) bool {
	return twin.hashed() && f.hashed() && slices.ContainsFunc(f.lineage.faults, func(g *fault) bool {
		return g.shown == f.shown && g.keys[0] != f.keys[0] && (!seesAll || g.masks(f.step)) &&
			!slices.ContainsFunc(twin.lineage.faults, func(t *fault) bool { return t.shown == twin.shown && t.planted == g.planted })
	})
}

// unstated reports whether a lineage of whole records ends in a restore that gives neither its hash nor its source.
func (l *lineage) unstated() bool {
	return isHashless(l.tip()) && l.tip().Record.Extra.From.Pos == 0
}

func (l *lineage) tip() *sim.Moment { return l.steps[len(l.steps)-1].Moment }

// isHashless reports whether a moment is a restore of a whole state that doesn't give its hash.
func isHashless(m *sim.Moment) bool {
	return isRestore(m) && m.Record.Whole() && len(m.Record.Changes) == 0
}

// record returns the lineage's first record of an event, or nil.
func (l *lineage) record(e int) *history.Record {
	if !l.held.has(e) {
		return nil
	}
	return l.steps[l.at[e]].Record
}

// has reports whether the lineage holds this very fault, though its own records may not show it.
func (l *lineage) has(f *fault) bool {
	if f.kind == report.Skipped {
		return l.hasLike(f)
	}
	return l.passes(f.planted)
}

func (l *lineage) passes(m *sim.Moment) bool {
	return slices.ContainsFunc(l.steps, func(s step) bool { return s.Moment == m })
}

// find returns the fault as this lineage has it, if the same record shows it.
func (l *lineage) find(f *fault) *fault {
	for _, g := range l.faults {
		if g.kind == f.kind && g.event == f.event && g.planted == f.planted && g.shown == f.shown {
			return g
		}
	}
	return nil
}

// hasLike reports whether the lineage's records show a fault of that kind, on the same event or, for a drift, key.
// An earlier drift that both show says nothing of a later one.
func (l *lineage) hasLike(f *fault) bool {
	return slices.ContainsFunc(l.faults, func(g *fault) bool {
		return g.kind == f.kind && g.event == f.event && (f.event != none || g.keys[0] == f.keys[0] && (g.planted == f.planted || f.lineage.find(g) == nil))
	})
}

// findLineages makes one for each log's end, and for each state that a restore didn't go on from.
func (j *Judge) findLineages() {
	var restores []*sim.Moment
	ends := map[*lineage]*sim.Moment{}
	for _, replica := range j.room.Replicas {
		var last *sim.Moment
		for _, m := range j.room.Moments[replica] {
			if isRestore(m) {
				if restores = append(restores, m); last != nil && lastRecord(m.Prev) != last {
					j.lineages = append(j.lineages, j.newLineage(last))
				}
			}
			if m.Record != nil {
				last = m
			}
		}
		l := j.newLineage(last)
		j.lineages, ends[l] = append(j.lineages, l), last
	}
	for l, last := range ends {
		if j.room.Members != nil {
			l.mayBeInUse = slices.Contains(j.room.Members, l.replica)
			l.inUse = l.mayBeInUse && !l.unstated()
			continue
		}
		l.inUse, l.mayBeInUse = true, true
		for _, m := range restores {
			if from := m.Record.Extra.From; from == (history.Place{Replica: l.replica, Pos: last.Record.Pos}) {
				l.inUse, l.mayBeInUse, l.heirs = false, false, append(l.heirs, m)
			} else if m.Replica != l.replica && (from.Pos == 0 && j.cut(m).equal(l.counted) || j.loadsLastState(m, l.replica)) {
				l.inUse = false
			}
		}
		l.continued, l.inUse = !l.inUse, l.inUse && !l.unstated()
	}
}

// loadsLastState reports whether a restore's snapshot is a replica's, whose log then has only checks, and none that shows a later drift.
func (j *Judge) loadsLastState(restore *sim.Moment, replica string) bool {
	taken, moments := lastRecord(restore.Prev), j.room.Moments[replica]
	if taken == nil || taken.Replica != replica {
		return false
	}
	drifted := false
	for _, m := range moments[slices.Index(moments, restore.Prev)+1:] {
		if m.Record == nil {
			drifted = true
		} else if m.Record.Kind != history.Check || drifted && m.Record.Extra.State != restore.Record.Extra.State {
			return false
		}
	}
	return true
}

// cut returns the events that a moment's state holds, and their ancestors.
func (j *Judge) cut(m *sim.Moment) *events {
	cut := new(events)
	for ; m != nil; m = m.Prev {
		if isEvent(m) {
			e := j.numbers[m.Record.ID]
			cut.join(j.ancestors(e)).add(e)
		}
	}
	return cut
}
