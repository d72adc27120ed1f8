package truth

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// A room has a twin if one of its restores could have loaded another snapshot, and left the same records. An answer may be
// withheld only where such a twin has other faults behind that restore. sources_test.go enacts a pair for each way that can be.

// hasATwin reports whether a split may have come by another way, in a room with the same records. With none, it asks that of any fault.
func (h *hearing) hasATwin(c *report.Culprit) bool {
	room := h
	if h.whole != nil { // a page's sources may be anywhere
		room = h.whole.hear(h.report, h.View)
	}
	if room.flawless() {
		return false
	}
	return slices.ContainsFunc(room.untraced(), func(restore *sim.Moment) bool {
		return room.mayFollow(restore, c) && (room.hasARival(restore) || room.mayComeFromOutside(restore, c))
	})
}

// untraced returns the moments that are recorded as a restore of some events, with no "from" that leads to a record.
func (h *hearing) untraced() (restores []*sim.Moment) {
	for _, replica := range h.room.Replicas {
		for _, m := range h.room.Moments[replica] {
			if m.Record == nil {
				continue
			}
			unnamed := isRestore(m) && h.kept(step{m, none}) && m.Record.Extra.From.Pos == 0 && (m.Record.Pos > 1 || !h.cut(m).empty())
			if unnamed || h.hasUnrecordedPast(m) {
				restores = append(restores, m)
			}
		}
	}
	return restores
}

// hasUnrecordedPast reports whether a moment is recorded as a restore, and no log says by which events its snapshot came about.
func (h *hearing) hasUnrecordedPast(m *sim.Moment) bool {
	return h.standsForEvents(m) || h.Unplaced && isRestore(m) && h.kept(step{m, none}) && m.Prev != nil
}

// mayFollow reports whether a snapshot has a split's event. A drift has none, and may be older than its records show.
// But no snapshot bears on whether there is one, unless it led to a record that shows it, and none between was sound.
func (h *hearing) mayFollow(restore *sim.Moment, c *report.Culprit) bool {
	if c == nil || c.ID == nil && c != h.report.Suspect {
		return true
	} else if c.ID == nil {
		for replica, pos := range c.Positions {
			if pos == 0 {
				continue
			}
			shown := h.room.At(history.Place{Replica: replica, Pos: pos})
			soundSince := c.Replica == replica && c.Between != nil && c.Between[0] > h.lastLoad(shown)
			mayBringItIn := !h.Until.IsZero() && len(h.Replicas) > 0 && !slices.Contains(h.Replicas, replica) // as a named replica's past
			if descends(shown, restore) && !soundSince || mayBringItIn {
				return true
			}
		}
		return false
	}
	cut := h.cut(restore)
	return slices.ContainsFunc([]*history.ID{c.ID, c.With}, func(id *history.ID) bool {
		e, known := h.number(id)
		return known && cut.has(e)
	})
}

// lastLoad returns the position of the last restore in a moment's log by then, or zero.
func (h *hearing) lastLoad(at *sim.Moment) history.Pos {
	for m := at; m != nil && m.Replica == at.Replica; m = m.Prev {
		if isRestore(m) || h.standsForEvents(m) {
			return m.Record.Pos
		}
	}
	return 0
}

// hasARival reports whether a record that doesn't come of a restore has its events, may have its state, and has another past than its source.
// A snapshot that no record gives may be any such record's, spoiled on the way.
func (h *hearing) hasARival(restore *sim.Moment) bool {
	cut, source := h.cut(restore), restore.Prev
	if !isRestore(restore) {
		source = restore
	}
	spoiled := h.isUnrecorded(restore)
	for _, replica := range h.room.Replicas {
		for _, m := range h.room.Moments[replica] {
			if m.Record == nil || m == lastRecord(source) || descends(m, restore) || !h.cut(m).equal(cut) {
				continue
			} else if (spoiled || h.mayHoldOneState(m, restore)) && h.pastsDiffer(m, source) {
				return true
			}
		}
	}
	return false
}

// pastsDiffer reports whether two moments have other faults behind them, or other orders of events where that matters. The second may be the empty state.
func (h *hearing) pastsDiffer(x, y *sim.Moment) bool {
	wrongs := func(l *lineage) map[*sim.Moment]bool {
		found := map[*sim.Moment]bool{}
		for _, s := range l.steps {
			if s.Moment != nil && s.Fault != "" {
				found[s.Moment] = true
			}
		}
		for _, f := range l.faults {
			found[f.planted] = true
		}
		return found
	}
	a := h.newLineage(x)
	if y == nil {
		return len(wrongs(a)) > 0
	}
	b := h.newLineage(y)
	return !maps.Equal(wrongs(a), wrongs(b)) || h.orderMatters(h.newPair([2]*lineage{a, b}, func(step) bool { return true }))
}

// isUnrecorded reports whether a restore's state is one that its source's records don't lead to.
func (h *hearing) isUnrecorded(restore *sim.Moment) bool {
	for m := restore; m != nil; m = m.Prev {
		if m.Fault == sim.Drift {
			return true
		} else if m != restore && m.Record != nil && !isEvent(m) && !isHashless(m) {
			return false
		}
	}
	return false
}

// mayComeFromOutside reports whether a snapshot's real past is in no record, or might have been, with other faults than any that is.
func (h *hearing) mayComeFromOutside(restore *sim.Moment, c *report.Culprit) bool {
	if h.hasUnrecordedPast(restore) || restore.Record.Pos == 1 && h.isUnrecorded(restore) { // its replica may have made it before its log
		return true
	}
	mayBeAMerge := restore.Record.Pos > 1 && !h.cut(restore).equal(h.cutBefore(restore)) && h.cut(restore).covers(h.cutBefore(restore))
	if !mayBeAMerge && !h.lostRecordsReach(h.cut(restore)) {
		return false
	}
	// One with the source's recorded state differs only in what own hashes cover, and in whether that source has left.
	source := lastRecord(restore.Prev)
	seemsToMove := h.room.Members == nil && source != nil && source.Replica != restore.Replica && h.loadsLastState(restore, source.Replica)
	return c == nil || len(c.Keys) == 0 || seemsToMove || h.isUnrecorded(restore) || isHashless(restore) || source != nil && !h.kept(step{source, none})
}

// lostRecordsReach reports whether some replica had all of some events at a record that the view lacks, or may have had them before its log.
func (h *hearing) lostRecordsReach(cut *events) bool {
	return h.Unplaced || slices.ContainsFunc(h.room.Replicas, func(replica string) bool {
		return slices.ContainsFunc(h.room.Moments[replica], func(m *sim.Moment) bool {
			return m.Record != nil && !h.kept(step{m, none}) && h.cut(m).covers(cut)
		})
	})
}

// cutBefore returns the events that a record's log had just before it.
func (h *hearing) cutBefore(m *sim.Moment) *events {
	return h.cut(h.room.At(history.Place{Replica: m.Replica, Pos: m.Record.Pos - 1}))
}
