package truth

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// No log holds the state of a merged snapshot, so its restore is held against another lineage at that cut, if any passed through it.

// flawless reports whether no fault was planted, and no order matters.
func (h *hearing) flawless() bool {
	return all(h.lineages, func(l *lineage) bool { return len(l.faults) == 0 && !l.hidesDrift }) && !h.anyPair(h.orderMatters)
}

// merges reports whether a lineage passes through the merge.
func (h *hearing) merges(l *lineage) bool {
	return h.Merged && slices.ContainsFunc(l.steps, func(s step) bool { return s.Moment != nil && s.Record != nil && !h.kept(s) })
}

// mergedApart reports whether a drift may be how a merge's restore shows an earlier difference. It names
// the replica that merged only if something had gone wrong there, or on two others.
func (h *hearing) mergedApart(c *report.Culprit) bool {
	merge := h.Gaps[0]
	restore := h.room.At(history.Place{Replica: merge.Replica, Pos: merge.To})
	if !h.fitsDamage(c, h.cut(restore)) {
		return false
	}
	if c.Replica == "" && !h.flawless() && h.showsAtACopyOf(restore, c) {
		return true
	}
	if c.Between == nil || c.Between[0] > merge.To || c.Positions[merge.Replica] < merge.To || h.flawless() {
		return false
	} else if c.Replica == "" || h.anyPair(h.orderMatters) {
		return true
	}
	for m := restore; m != nil; m = m.Prev {
		if m.Fault != "" {
			return c.Replica == merge.Replica
		}
	}
	wrong := map[string]bool{}
	for _, l := range h.lineages {
		if len(l.faults) > 0 {
			wrong[l.replica] = true
		}
	}
	skipped := slices.ContainsFunc(h.faults(func(f *fault) bool { return f.kind == report.Skipped }), func(f *fault) bool {
		return slices.ContainsFunc(f.lineage.steps[f.step:], func(s step) bool { return s.Moment == restore })
	})
	return c.Replica == merge.Replica && (skipped || len(wrong) >= 2)
}

// showsAtACopyOf reports whether a drift shows where a replica loads the merged state over another at the same cut, with no "from".
// It may as well have spoiled its own snapshot, and passed that on, so neither can be named.
func (h *hearing) showsAtACopyOf(merged *sim.Moment, c *report.Culprit) bool {
	for replica, pos := range c.Positions {
		if pos == 0 || c.Between == nil || pos != c.Between[1] {
			continue
		}
		shown := h.room.At(history.Place{Replica: replica, Pos: pos})
		if replica == merged.Replica || !isRestore(shown) || lastRecord(shown.Prev) != merged {
			continue
		}
		if own := h.mayRestart(shown); own != nil && !h.newLineage(own).state.Equal(h.newLineage(shown).state) {
			return true
		}
	}
	return false
}

// behindTheMerge reports whether a lineage lacks some of the merged snapshot's events. No record says what the state was without those.
func (h *hearing) behindTheMerge() bool {
	merged := h.cutAt(verdict.Bound{Replica: h.Gaps[0].Replica, Pos: h.Gaps[0].To})
	return slices.ContainsFunc(h.compared, func(l *lineage) bool { return h.mayUse(l) && !l.held.covers(merged) })
}

// mayEndInAHashlessMerge reports whether no split shows, and a log ends in a restore that adds events to its own, with neither
// a "from" nor a hash. A merge that left the replica unequal to its peer has the same records.
func (h *hearing) mayEndInAHashlessMerge() bool {
	return len(h.visible()) == 0 && slices.ContainsFunc(h.compared, func(l *lineage) bool {
		end := history.Pos(len(h.room.Log(l.replica)))
		if !h.mayUse(l) || end < 2 || !h.Until.IsZero() {
			return false
		}
		last := h.room.At(history.Place{Replica: l.replica, Pos: end})
		if !isRestore(last) || !isHashless(last) || last.Record.Extra.From.Pos != 0 {
			return false
		}
		had, has := h.cutAt(verdict.Bound{Replica: l.replica, Pos: end - 1}), h.cut(last)
		return has.covers(had) && !had.covers(has)
	})
}
