package truth

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// checkHealing judges all three answers. "Unknown" is a miss where the states allow only one of the others, and the records show that.
func (h *hearing) checkHealing(c *report.Culprit, s split) *Mistake {
	if c.Healed != report.HealingUnknown {
		return h.checkHealedWithHeirs(c, s)
	}
	passes := func(answer report.Healing) bool {
		sure := *c
		sure.Healed = answer
		return h.checkHealedWithHeirs(&sure, s) == nil
	}
	healed := passes(report.Healed)
	if healed == passes(report.Unhealed) || h.hidesHealing(c, s) || h.hasATwin(c) {
		return nil
	}
	return miss("a needless doubt of healing", "healed is %v", healed)
}

// hidesHealing reports whether the records may fail to show what became of a split.
func (h *hearing) hidesHealing(c *report.Culprit, s split) bool {
	switch {
	case !h.seesStart() && h.hasRestores(), h.Late:
		return true // its wrong side may go on in a log whose start is lost
	case len(h.Gaps) > 0 && !h.Merged:
		return true // no record past a gap has a known cut
	case h.Merged && (h.mergeHides(c.Keys) || h.mergeWrites(c.Keys)):
		return true
	case s.fault != nil && !s.fault.lineage.inUse && h.hasABlankMember():
		return true // its wrong side may go on there
	case s.fault != nil && h.stuck(s.fault):
		return true // this attempt's damage is gone, and its fault isn't
	case c.Kind == report.Drift && len(c.Keys) == 0:
		return h.planted() > 1 // only hashes show it, and another fault moves those too
	}
	// A restore that is wrong on the same key proves no healing.
	return len(h.faults(func(f *fault) bool {
		another := s.fault == nil || s.fault.planted != f.planted
		return another && len(f.carriers) > 0 && (f.hashed() || slices.Contains(c.Keys, f.keys[0]))
	})) > 0
}

// mergeHides reports whether nothing says what a merge left of some keys: no record gives
// them from there on, and a hash can't, since something else went wrong too, or no other lineage has its events.
func (h *hearing) mergeHides(keys []string) bool {
	given := slices.ContainsFunc(h.compared, func(l *lineage) bool {
		merge := slices.IndexFunc(l.steps, func(s step) bool { return s.Moment != nil && s.Record != nil && !h.kept(s) })
		return merge >= 0 && slices.ContainsFunc(keys, func(key string) bool { return h.room.Listed || h.gives(l.steps[merge:], key) })
	})
	merged := h.cutAt(verdict.Bound{Replica: h.Gaps[0].Replica, Pos: h.Gaps[0].To})
	unmatched := all(h.compared, func(l *lineage) bool { return h.merges(l) || !l.held.covers(merged) })
	return !given && (unmatched || h.room.Whole > 0 || h.planted() > 1 || h.anyPair(h.orderMatters))
}

// mergeWrites reports whether a merged event changed one of some keys. No record then ties the snapshot's value to the one before it.
func (h *hearing) mergeWrites(keys []string) bool {
	merge := h.Gaps[0]
	return slices.ContainsFunc(h.room.Log(merge.Replica)[merge.From-1:merge.To], func(r history.Record) bool {
		return slices.ContainsFunc(r.Changes, func(c history.Change) bool { return slices.Contains(keys, c.Key) && !bytes.Equal(c.Before, c.After) })
	})
}

func (h *hearing) hasABlankMember() bool {
	return h.room.Members != nil && slices.ContainsFunc(h.room.Blank, func(blank sim.Part) bool { return !blank.Left })
}

func (h *hearing) hasRestores() bool {
	return slices.ContainsFunc(h.lineages, func(l *lineage) bool {
		return slices.ContainsFunc(l.steps, func(s step) bool { return s.Moment != nil && isRestore(s.Moment) && s.Prev != nil })
	})
}

// planted counts the room's faults: those that some moment has, and the skips.
func (h *hearing) planted() int {
	count := len(h.faults(func(f *fault) bool { return f.kind == report.Skipped }))
	for _, moments := range h.room.Moments {
		for _, m := range moments {
			if m.Fault != "" {
				count++
			}
		}
	}
	return count
}
