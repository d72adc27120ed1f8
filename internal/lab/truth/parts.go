package truth

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

func (j *Judge) hidesADrift() bool {
	return slices.ContainsFunc(j.lineages, func(l *lineage) bool { return l.hidesDrift })
}

func (j *Judge) hasASnapshotWithTwoSources(lineages []*lineage) bool {
	return slices.ContainsFunc(lineages, func(l *lineage) bool { return j.lastWithTwoSources(l) != none })
}

// lastWithTwoSources returns a lineage's last step that is a restore with no "from", which some record off that lineage fits too.
func (j *Judge) lastWithTwoSources(l *lineage) int {
	for i, s := range slices.Backward(l.steps) {
		if s.Moment == nil || !isRestore(s.Moment) || s.Prev == nil || s.Record.Extra.From.Pos > 0 {
			continue
		}
		cut := j.cut(s.Moment)
		fits := func(m *sim.Moment) bool {
			return m.Record != nil && !l.passes(m) && j.cut(m).equal(cut) && j.mayHoldOneState(m, s.Moment)
		}
		for _, moments := range j.room.Moments {
			if slices.ContainsFunc(moments, fits) {
				return i
			}
		}
	}
	return none
}

// mayHoldOneState reports whether two moments have the same state, or a drift keeps the records from saying.
func (j *Judge) mayHoldOneState(x, y *sim.Moment) bool {
	a, b := j.newLineage(x), j.newLineage(y)
	drifts := func(s step) bool { return s.Moment != nil && s.Fault == sim.Drift }
	return a.state.Equal(b.state) || isHashless(x) || isHashless(y) || slices.ContainsFunc(slices.Concat(a.steps, b.steps), drifts)
}

// checkAgainst judges a report on a part of a room, which may rightly rest on records off that part's real lineages. What it names
// must still be real, and on the replica that did it. Something must last if the part ends unequal, and nothing may if it is sound.
// A fault that no other source takes away must give a split, and be no ancestor of the culprit.
func (h *hearing) checkAgainst(whole *Judge) *Mistake {
	everyLog := h.View
	everyLog.Replicas = nil
	room := whole.hear(h.report, everyLog)
	room.ofAPage, h.sources = h.whole != nil, whole
	m := worst(h.checkForm(), room.checkLead(), room.checkSuspect())
	if h.report.Outcome == report.Refused {
		return worst(m, h.checkRefusal())
	}
	sure := slices.DeleteFunc(h.visible(), func(s split) bool { return !h.showsWhateverTheSources(s.fault, whole) })
	if h.report.Outcome == report.Agree && len(sure) > 0 {
		return mistake("agree despite "+sure[0].class(), "%s", h.describe(sure[0]))
	}
	for _, c := range []*report.Culprit{h.report.Culprit, h.report.Lasting} {
		if c == nil {
			continue
		}
		meant, wrong := room.recognize(c)
		if c == h.report.Culprit && wrong == nil && !slices.ContainsFunc(meant, func(s split) bool { return room.checkEarliest(s, room.asInTheRoom(sure)) == nil }) {
			wrong = room.checkEarliest(meant[0], room.asInTheRoom(sure))
		}
		if m = worst(m, wrong); c.Healed == report.Unhealed && h.provablySound() {
			m = worst(m, mistake("a split lasts among sound replicas", "%s", c.Kind))
		}
	}
	if !slices.ContainsFunc(whole.lineages, whole.hadAHole) {
		m = worst(m, h.checkBehind())
	}
	return worst(m, h.checkNothingIsMissing(), h.checkEnds(), h.checkStatedHashes(), h.checkStarts())
}

// showsWhateverTheSources reports whether a misapplied event, and another lineage's right record of it, both follow each snapshot that has two sources.
func (h *hearing) showsWhateverTheSources(f *fault, whole *Judge) bool {
	if f == nil || f.kind != report.Misapplied || f.step < whole.lastWithTwoSources(f.lineage) {
		return false
	}
	return slices.ContainsFunc(h.compared, func(other *lineage) bool {
		return other.replica != f.lineage.replica && h.shows(f, other) && other.at[f.event] > whole.lastWithTwoSources(other)
	})
}

// asInTheRoom returns a part's misapplied events by the whole room's numbers.
func (h *hearing) asInTheRoom(part []split) (found []split) {
	for _, s := range part {
		for _, f := range h.faults(func(f *fault) bool { return f.planted == s.fault.planted && f.kind == s.fault.kind }) {
			found = append(found, split{fault: f, span: h.span(f)})
		}
	}
	return found
}

// recordsOf returns those of an event that the report may rest on.
func (h *hearing) recordsOf(id history.ID) []*sim.Moment {
	j := cmp.Or(h.sources, h.Judge)
	return j.events[j.numbers[id]].moments
}

// hadAHole reports whether a lineage went on without some event. Two sources at one cut may then hold different ones.
func (j *Judge) hadAHole(l *lineage) bool {
	applied := new(events)
	return slices.ContainsFunc(l.steps, func(s step) bool {
		if s.event == none {
			return false
		}
		applied.add(s.event)
		return s.Moment == nil || !applied.covers(j.ancestors(s.event))
	})
}
