package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
)

// A rollback takes a wrong outcome away, and leaves the replica to apply the event again. Once that has gone wrong too,
// the fault is known to outlive a rollback. Then only a right outcome of the event, or a later match, shows that it is gone.

// attempt is one replica's dealings with one event.
type attempt struct {
	replica string
	id      history.ID
}

// failures are the records in which a replica got an event wrong, or may have. A disputed event has them on both sides.
type failures struct {
	positions []history.Pos // in order
	findings  []*finding
}

// failuresOf returns nil if there are none.
func (h *healer) failuresOf(a attempt) *failures {
	if h.failures == nil {
		h.failures = indexFailures(h.all)
	}
	return h.failures[a]
}

func indexFailures(all []*finding) map[attempt]*failures {
	index := map[attempt]*failures{}
	for _, found := range all {
		for _, at := range found.wrongOutcomes() {
			a := attempt{at.Replica, found.ID}
			f := cmp.Or(index[a], &failures{})
			f.positions, f.findings, index[a] = append(f.positions, at.Pos), append(f.findings, found), f
		}
	}
	for _, f := range index {
		slices.Sort(f.positions)
		f.positions = slices.Compact(f.positions)
	}
	return index
}

// wrongOutcomes returns the records of a split's event whose outcome may be the wrong one.
func (found *finding) wrongOutcomes() (places []history.Place) {
	ofAnOutcome := found.Kind == judge.Misapplied || found.Kind == judge.Disputed || found.Kind == judge.Content
	if !ofAnOutcome || found.cause != nil {
		return nil
	}
	for _, s := range found.sightings {
		for side, at := range s.At {
			if s.mayBeWrong(side) && at.Pos > 0 && !slices.Contains(places, at) {
				places = append(places, at)
			}
		}
	}
	return places
}

// leavesOneStuck reports whether a replica in use has failed a split's event more than once, and has yet to get past it.
func (h *healer) leavesOneStuck(found *finding) bool {
	return slices.ContainsFunc(found.wrongOutcomes(), func(at history.Place) bool {
		a := attempt{at.Replica, found.ID}
		return remembered(&h.stuck, a, func() bool { return h.isStuck(a) })
	})
}

func (h *healer) isStuck(a attempt) bool {
	failed := h.failuresOf(a)
	repeated := failed != nil && len(failed.positions) > 1
	return repeated && slices.ContainsFunc(h.inUse, func(e *end) bool { return e.life.Begins.Replica == a.replica && !h.gotPast(e, failed) })
}

// gotPast reports whether a lineage has an event that its replica has failed, and is rid of the damage of each failure.
func (h *healer) gotPast(e *end, failed *failures) bool {
	stillHeld := func(found *finding) bool {
		return slices.ContainsFunc(found.sightings, func(s sighting) bool { return h.endsDamaged(e, found, s) && h.damage.stillHeld(found, s) })
	}
	return !h.lacksEvent(e, failed.findings[0].ID) && !slices.ContainsFunc(failed.findings, stillHeld)
}

// lacksEvent reports whether a lineage isn't known to have come as far as an event.
func (f *facts) lacksEvent(e *end, id history.ID) bool {
	cut, err := f.cutOf(e)
	return err != nil || !cut.Reaches(f.origins.Dot(id)) // nothing unread heals
}

// failureBehind returns the first of the events that a replica is behind by which it has applied wrongly and rolled back, or nil.
func (h *healer) failureBehind(replica string) (first *report.Failure) {
	i := slices.IndexFunc(h.inUse, func(e *end) bool { return e.life.Begins.Replica == replica })
	for _, found := range h.all {
		if i < 0 || found.Kind != judge.Misapplied || found.cause != nil || found.blamed.Replica != replica {
			continue
		}
		positions := h.failuresOf(attempt{replica, found.ID}).positions
		if first != nil && first.Positions[0] <= positions[0] || !h.lacksEvent(h.inUse[i], found.ID) {
			continue
		}
		if doubt, err := h.gate.doubt(found); doubt == nil && err == nil { // only a sure fault is told
			first = &report.Failure{ID: found.ID, Positions: positions}
		}
	}
	return first
}
