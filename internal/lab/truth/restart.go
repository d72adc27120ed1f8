package truth

import (
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// suspectMayBeShared reports whether the suspect is a real drift, and each lineage that shows it ends in what may be a restart with that drift.
// Replicas that drifted alike, and so never split, leave the same records.
func (h *hearing) suspectMayBeShared() bool {
	c := h.report.Suspect
	if c == nil || c.Kind != report.Drift {
		return false
	}
	return len(h.faults(func(f *fault) bool {
		if f.kind != report.Drift || c.Positions[f.shown.Replica] != f.shown.Record.Pos {
			return false
		}
		ends := h.endsThatMayShare(f)
		return len(ends) > 0 && all(h.compared, func(other *lineage) bool {
			return !h.shows(f, other) || slices.Contains(ends, other.tip()) && !other.usesKeyAfter(f)
		})
	})) > 0
}

// endsThatMayShare returns the last record before each restore that may be another replica's restart, and has a drift or its like.
func (h *hearing) endsThatMayShare(f *fault) (ends []*sim.Moment) {
	for _, l := range h.compared {
		if l.find(f) == nil && !l.hasLike(f) {
			continue
		}
		drifted := false
		for _, s := range l.steps {
			if s.Moment == nil {
				continue
			}
			drifted = drifted || s.Fault == sim.Drift && slices.Contains(s.Wrong, f.keys[0])
			if !drifted || !isRestore(s.Moment) || s.Replica == f.shown.Replica {
				continue
			}
			if last := h.mayRestart(s.Moment); last != nil {
				ends = append(ends, last)
			}
		}
	}
	return ends
}

// usesKeyAfter reports whether the lineage applied an event to a drift's key, which the drift's own lineage didn't have before it showed.
func (l *lineage) usesKeyAfter(f *fault) bool {
	return slices.ContainsFunc(l.steps, func(s step) bool {
		if s.event == none || !isEvent(s.Moment) || s.Record.Change(f.keys[0]) == nil {
			return false
		}
		return !f.lineage.counted.has(s.event) || f.lineage.at[s.event] >= f.step
	})
}
