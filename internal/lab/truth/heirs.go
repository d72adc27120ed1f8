package truth

import (
	"slices"

	"example.com/splitpoint/internal/debug/report"
)

// checkHealedWithHeirs is checkHealed. But a named replica's state lives on where it has moved,
// so a split has healed only if it has both with the replicas that it moved to and without them.
func (h *hearing) checkHealedWithHeirs(c *report.Culprit, s split) *Mistake {
	wider := h.withHeirs()
	m := h.checkHealed(c, s)
	if wider == nil || (c.Healed == report.Healed) == (m != nil) {
		return m
	}
	return wider.checkHealed(c, s)
}

// withHeirs also compares the replicas that go on from the last state of one that the members lines have dropped. It is nil if there are none.
func (h *hearing) withHeirs() *hearing {
	if len(h.Replicas) == 0 || h.room.Members == nil {
		return nil
	}
	wider := &hearing{Judge: h.Judge, View: h.View, report: h.report}
	wider.Replicas = slices.Clone(h.Replicas)
	for i := 0; i < len(wider.Replicas); i++ {
		if slices.Contains(h.room.Members, wider.Replicas[i]) {
			continue
		}
		for _, heir := range h.room.Replicas {
			for _, m := range h.room.Moments[heir] {
				if isRestore(m) && h.loadsLastState(m, wider.Replicas[i]) && !slices.Contains(wider.Replicas, heir) {
					wider.Replicas = append(wider.Replicas, heir)
				}
			}
		}
	}
	if len(wider.Replicas) == len(h.Replicas) {
		return nil
	}
	wider.compared = slices.DeleteFunc(slices.Clone(h.lineages), func(l *lineage) bool { return !slices.Contains(wider.Replicas, l.replica) })
	return wider
}
