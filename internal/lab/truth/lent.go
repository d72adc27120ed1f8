package truth

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// A hole may be lent in a snapshot. The skip is then that of the first replica in the lineage for which the event was more
// than late: it never came, or only once a rollback had taken a state in which that replica had kept the hole for its grace.

// arrival is what one log makes of an event that it lacks at some moment.
type arrival struct {
	comes bool // before any snapshot that brings it
	// kept is how long it had the hole until the last state that it lost, by its records.
	kept time.Duration
	// mayBeKept also counts the pause before each restore, in which the replica may have been down.
	mayBeKept time.Duration
	// keptUntilSetBack is kept, but for states that a copy of themselves replaced. With no `from` that passes for a restart.
	keptUntilSetBack time.Duration
	// pauses are those that make up kept.
	pauses []time.Duration
}

func (a arrival) late() bool { return a.comes && a.kept < grace }

// arrivalAfter follows a log on from one of its moments. It times the states that descend from a hole's first record.
func (j *Judge) arrivalAfter(from, shown *sim.Moment, id history.ID) (a arrival) {
	descends := func(m *sim.Moment, from func(*sim.Moment) bool) bool {
		for m != nil && !from(m) {
			m = m.Prev
		}
		return m != nil
	}
	isTheEvent := func(m *sim.Moment) bool { return isEvent(m) && m.Record.ID == id }
	var sum arrival
	moments, last := j.room.Moments[from.Replica], from
	for _, m := range moments[slices.Index(moments, from)+1:] {
		if m.Record == nil {
			continue
		} else if descends(m, isTheEvent) {
			a.comes = isTheEvent(m)
			break
		}
		if descends(last, func(m *sim.Moment) bool { return m == shown }) {
			pause := time.Duration(m.Record.Time - last.Record.Time)
			if sum.mayBeKept += pause; !isRestore(m) {
				sum.kept, sum.pauses = sum.kept+pause, append(sum.pauses, pause)
			} else if lastRecord(m.Prev) != last {
				if !j.cut(m).equal(j.cut(last)) {
					sum.keptUntilSetBack = sum.kept
				}
				a = sum
			}
		}
		last = m
	}
	return a
}

// loadedTheHole reports whether a replica skipped an event that was only late on the one whose snapshot it loaded.
// A lender whose log doesn't apply it may have moved to one that does.
func (h *hearing) loadedTheHole(f *fault, replica string) bool {
	if f.kind != report.Skipped {
		return false
	}
	id, room := h.events[f.event].id, cmp.Or(h.whole, h.Judge)
	lender := room.arrivalAfter(f.planted, f.planted, id)
	comesToAnHeir := !lender.comes && slices.ContainsFunc(room.onward(history.Place{Replica: f.planted.Replica, Pos: f.planted.Record.Pos}, id), func(m *sim.Moment) bool {
		return isEvent(m) && m.Record.ID == id
	})
	passesForLate := lender.late() || lender.comes && !h.room.From && lender.keptUntilSetBack < grace
	return (passesForLate || comesToAnHeir) && slices.ContainsFunc(f.lineage.steps[f.step:], func(s step) bool {
		return s.Moment != nil && s.Replica == replica && isRestore(s.Moment) && (h.awaitsAlone(s.Moment, f.planted, id) || !room.arrivalAfter(s.Moment, f.planted, id).late())
	})
}

// awaitsAlone reports whether, of two logs that are still growing, a lender's has sent its record of a late event and its loader's hasn't.
func (h *hearing) awaitsAlone(load, lent *sim.Moment, id history.ID) bool {
	if !h.growing() || lent == nil || !isSent(load, h.sent) || !isSent(lent, h.sent) {
		return false
	}
	sentAfter := func(m *sim.Moment) bool {
		return slices.ContainsFunc(h.room.Log(m.Replica)[m.Record.Pos:h.sent[m.Replica]], func(r history.Record) bool { return r.Kind == history.Event && r.ID == id })
	}
	return sentAfter(lent) && !sentAfter(load)
}

// onlyLentTheHole reports whether a culprit's log shows that the event which it is said to have skipped was only late.
func (h *hearing) onlyLentTheHole(f *fault, c *report.Culprit) bool {
	return f.kind == report.Skipped && c != h.report.Suspect && !h.growing() && len(h.Gaps)+len(h.Expired) == 0 && !h.hidesAGap &&
		cmp.Or(h.whole, h.Judge).arrivalAfter(f.planted, f.planted, *c.ID).late()
}

// holeHasNoSureAge reports whether a lost state may have had a hole for its grace, and may not if its clock stepped or its replica was down.
func (h *hearing) holeHasNoSureAge() bool {
	room := cmp.Or(h.whole, h.Judge)
	return slices.ContainsFunc(room.lineages, func(l *lineage) bool {
		return slices.ContainsFunc(l.faults, func(f *fault) bool {
			return f.kind == report.Skipped && slices.ContainsFunc(l.steps[f.step:], func(s step) bool {
				if s.Moment != f.planted && (s.Moment == nil || !isRestore(s.Moment)) {
					return false
				}
				a := room.arrivalAfter(s.Moment, f.planted, room.events[f.event].id)
				steady := slices.DeleteFunc(a.pauses, func(pause time.Duration) bool { return pause > grace/4 })
				var sure time.Duration
				for _, pause := range steady {
					sure += pause
				}
				return a.comes && a.mayBeKept >= grace && sure < grace+grace/4
			})
		})
	})
}
