package pass

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// Redact takes a redactor through all of the state that holds keys or values. A State that shares its memory must be loaded again.
func (stored *Stored) Redact(r judge.Redactor) {
	for _, incident := range stored.Incidents() {
		r.Incident(incident)
	}
	for i := range stored.Lanes {
		l := &stored.Lanes[i]
		lastMatch := l.Lineage.At
		for j, step := range slices.Backward(l.Steps) {
			lastMatch = step.place()
			r.Uses(step.Uses, step.place())
			if step.Record != nil && r.Expired(step.place()) {
				l.Steps[j].Record = nil
				r.Dropped()
			}
		}
		l.Lineage.Held = renamed(r, l.Lineage.Held, func(v lineage.Value) history.Place { return v.At })
		l.Progress.Watched = renamed(r, l.Progress.Watched, func(watched) history.Place { return history.Place{} })
		l.Progress.Tied = renamed(r, l.Progress.Tied, func(uint64) history.Place { return lastMatch })
	}
}

func (s storedStep) place() history.Place { return history.Place{Replica: s.Replica, Pos: s.Pos} }

func renamed[V any](r judge.Redactor, byKey map[string]V, givenAt func(V) history.Place) map[string]V {
	if len(byKey) == 0 {
		return byKey
	}
	next := make(map[string]V, len(byKey))
	for key, value := range byKey {
		next[r.Rename(key, r.AgeAt(givenAt(value)))] = value
	}
	return next
}

// HoldsExpiredRecords reports whether thinning has left expired records, or values made from them, which the pass can't do without.
// It can do without that of a sound step in the cut. A hot key's stretch begins with one, and may never close.
func (stored *Stored) HoldsExpiredRecords(expired func(history.Place) bool) bool {
	isOne := func(step storedStep) bool {
		if step.Kind != judge.Applied || step.Thinned == nil || !expired(step.place()) {
			return false
		}
		return !step.Sound || step.Thinned.Value != nil
	}
	return slices.ContainsFunc(stored.Lanes, func(l storedLane) bool { return slices.ContainsFunc(l.Steps, isOne) })
}

// Stranded reports whether some lane's next record has expired, so that no pass can go on from the state.
func (stored *Stored) Stranded(expired func(history.Place) bool) bool {
	return stored.HasLaneAt(func(at history.Place) bool { return expired(history.Place{Replica: at.Replica, Pos: at.Pos + 1}) })
}

// HasLaneAt reports whether the last record of some lane passes a test.
func (stored *Stored) HasLaneAt(test func(history.Place) bool) bool {
	return slices.ContainsFunc(stored.Lanes, func(l storedLane) bool { return test(l.Lineage.At) })
}
