package heal

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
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
	findings  []*finding.Finding
}

// failuresOf returns nil if there are none.
func (h *Healer) failuresOf(a attempt) *failures {
	if h.failures == nil {
		h.failures = indexFailures(h.All)
	}
	return h.failures[a]
}

func indexFailures(all []*finding.Finding) map[attempt]*failures {
	index := map[attempt]*failures{}
	for _, found := range all {
		for _, at := range wrongOutcomes(found) {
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
func wrongOutcomes(found *finding.Finding) (places []history.Place) {
	ofAnOutcome := found.Kind == judge.Misapplied || found.Kind == judge.Disputed || found.Kind == judge.Content
	if !ofAnOutcome || found.Cause != nil {
		return nil
	}
	for _, s := range found.Sightings {
		for side, at := range s.At {
			if s.MayBeWrong(side) && at.Pos > 0 && !slices.Contains(places, at) {
				places = append(places, at)
			}
		}
	}
	return places
}

// LeavesOneStuck reports whether a replica in use has failed a split's event more than once, and has yet to get past it.
func (h *Healer) LeavesOneStuck(found *finding.Finding) bool {
	return slices.ContainsFunc(wrongOutcomes(found), func(at history.Place) bool {
		a := attempt{at.Replica, found.ID}
		return facts.Remembered(&h.stuck, a, func() bool { return h.isStuck(a) })
	})
}

func (h *Healer) isStuck(a attempt) bool {
	failed := h.failuresOf(a)
	repeated := failed != nil && len(failed.positions) > 1
	return repeated && slices.ContainsFunc(h.InUse, func(e *facts.End) bool { return e.Life.Begins.Replica == a.replica && !h.gotPast(e, failed) })
}

// gotPast reports whether a lineage has an event that its replica has failed, and is rid of the damage of each failure.
func (h *Healer) gotPast(e *facts.End, failed *failures) bool {
	stillHeld := func(found *finding.Finding) bool {
		return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return h.endsDamaged(e, found, s) && h.Damage.StillHeld(found, s) })
	}
	return !h.LacksEvent(e, failed.findings[0].ID) && !slices.ContainsFunc(failed.findings, stillHeld)
}

// FailureBehind returns the first of the events that a replica is behind by which it has applied wrongly and rolled back, or nil.
func (h *Healer) FailureBehind(replica string) (first *report.Failure) {
	i := slices.IndexFunc(h.InUse, func(e *facts.End) bool { return e.Life.Begins.Replica == replica })
	for _, found := range h.All {
		if i < 0 || found.Kind != judge.Misapplied || found.Cause != nil || found.Blamed.Replica != replica {
			continue
		}
		positions := h.failuresOf(attempt{replica, found.ID}).positions
		if first != nil && first.Positions[0] <= positions[0] || !h.LacksEvent(h.InUse[i], found.ID) {
			continue
		}
		if doubt, err := h.gate.Doubt(found); doubt == nil && err == nil { // only a sure fault is told
			first = &report.Failure{ID: found.ID, Positions: positions}
		}
	}
	return first
}
