package truth

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

// kept reports whether a step has a record that has neither expired nor fallen in a gap.
func (h *hearing) kept(s step) bool {
	return s.Moment != nil && s.Record != nil && s.Record.Pos > h.Expired[s.Replica] && all(h.Gaps, func(gap source.Range) bool {
		return gap.Replica != s.Replica || s.Record.Pos < gap.From || gap.To < s.Record.Pos
	})
}

// gives reports whether a record that is kept, among some steps, gives a key's value.
func (h *hearing) gives(steps []step, key string) bool {
	return slices.ContainsFunc(steps, func(s step) bool {
		return h.kept(s) && (s.Record.Change(key) != nil || s.Record.Kind != history.Event && s.Record.Extra.Listed)
	})
}

// lostDrift reports whether only lost records showed a drift. The running hash misses it, since it adds up what events changed.
func (h *hearing) lostDrift(f *fault) bool {
	before := f.lineage.steps[:f.step]
	return isEvent(f.shown) && !h.gives(before, f.keys[0]) &&
		slices.ContainsFunc(f.lineage.steps[:f.step+1], func(s step) bool { return s.Moment != nil && s.Record != nil && !h.kept(s) })
}

// unwitnessed reports whether a view has lost what a drift's own log would show it by: the key's earlier value, the state beneath a hash, or a snapshot's source.
func (h *hearing) unwitnessed(f *fault) bool {
	unlinked := len(f.lineage.steps) - len(h.sinceCapture(f.lineage))
	return !h.seesStart() && (len(f.carriers) > 0 || !isEvent(f.shown) || !h.gives(f.lineage.steps[min(unlinked, f.step):f.step], f.keys[0]))
}

// keptAlone reports whether the records that are kept of some lineage share no event with another replica's.
func (h *hearing) keptAlone() bool {
	return slices.ContainsFunc(h.compared, func(l *lineage) bool {
		return !slices.ContainsFunc(h.linked(l), func(s step) bool {
			return s.event != none && h.kept(s) && slices.ContainsFunc(h.events[s.event].moments, func(m *sim.Moment) bool {
				return m.Replica != s.Replica && h.kept(step{m, s.event}) && slices.ContainsFunc(h.compared, func(other *lineage) bool { return other.replica == m.Replica })
			})
		})
	})
}

// mayGoOnUncaptured reports whether a lineage ends at the cut of another's restore of an uncaptured state, with no members line to say if it is still in use.
func (h *hearing) mayGoOnUncaptured(l *lineage) bool {
	if !h.Late || h.room.Members != nil {
		return false
	}
	for replica, pos := range h.Expired {
		if replica != l.replica && h.cutAt(verdict.Bound{Replica: replica, Pos: pos}).equal(l.counted) {
			return true
		}
	}
	return slices.ContainsFunc(h.room.Replicas, func(replica string) bool {
		return replica != l.replica && slices.ContainsFunc(h.room.Moments[replica], func(m *sim.Moment) bool {
			return h.loadsUncaptured(m) && h.cut(m).equal(l.counted)
		})
	})
}

// loadsUncaptured reports whether a moment is a captured restore of a state whose record isn't. It then has no "from".
func (h *hearing) loadsUncaptured(m *sim.Moment) bool {
	taken := lastRecord(m.Prev)
	return isRestore(m) && h.kept(step{m, none}) && taken != nil && !h.kept(step{taken, none})
}

// standsForEvents reports whether a moment is recorded as a restore of a state that no log holds: a merge, a late opening, or a load from before that.
func (h *hearing) standsForEvents(m *sim.Moment) bool {
	switch {
	case m == nil || m.Record == nil:
		return false
	case h.Merged:
		return m.Replica == h.Gaps[0].Replica && m.Record.Pos == h.Gaps[0].To
	case h.Late && !h.Unplaced && m.Record.Pos == h.Expired[m.Replica]:
		return true
	}
	return h.Late && h.loadsUncaptured(m)
}

// passesForALoadWithout reports whether such a restore has an event, and just the state that another replica recorded at that cut without it.
// It is then also the record of loading that one's snapshot, hole and all.
func (h *hearing) passesForALoadWithout(restore *sim.Moment, e int) bool {
	if !h.standsForEvents(restore) {
		return false
	}
	loaded := h.newLineage(restore)
	lends := func(m *sim.Moment) bool {
		if !h.kept(step{m, none}) {
			return false
		}
		lender := h.newLineage(m)
		return !lender.held.has(e) && lender.counted.equal(loaded.counted) && lender.state.RecordedHash() == loaded.state.RecordedHash()
	}
	return loaded.held.has(e) && slices.ContainsFunc(h.room.Replicas, func(other string) bool {
		return other != restore.Replica && slices.ContainsFunc(h.room.Moments[other], lends)
	})
}

// surelyHeld returns some of a lineage's events, without those that it lacks in another past with the same records.
func (h *hearing) surelyHeld(l *lineage, some *events) *events {
	held := new(events)
	for _, e := range some.list() {
		skippedElsewhere := slices.ContainsFunc(h.lineages, func(other *lineage) bool { return other.counted.has(e) && !other.held.has(e) })
		mayLackIt := func(s step) bool { return h.passesForALoadWithout(s.Moment, e) }
		if h.Unplaced && !h.kept(l.steps[l.at[e]]) { // no cut tells of it
			continue
		}
		if !skippedElsewhere || !slices.ContainsFunc(l.steps, mayLackIt) {
			held.add(e)
		}
	}
	return held
}

// twinIsLost reports whether a hash shows a drift that no kept record puts a key to, and only lost records showed another lineage's like it.
func (h *hearing) twinIsLost(f *fault) bool {
	before := f.lineage.steps[:f.step]
	// If the key was absent, its next value alone explains the hash.
	wasSet := slices.ContainsFunc(before, func(s step) bool { return s.Moment != nil && s.Record != nil && s.Record.Change(f.keys[0]) != nil })
	return f.hashed() && !h.gives(before, f.keys[0]) && (wasSet || f.masks(f.step)) && len(h.faults(func(g *fault) bool {
		return g.kind == f.kind && g.lineage != f.lineage && g.keys[0] == f.keys[0] && h.lostDrift(g)
	})) > 0
}

// carriers returns the restores that took a drift over before any record in view had shown it. With no
// "from", a spoiled restore may itself be the copy of one that follows it at the same cut.
func (h *hearing) carriers(f *fault) []*sim.Moment {
	if f.kind != report.Drift {
		return nil
	}
	carriers, lost, sameCut := slices.Clone(f.carriers), h.lostDrift(f), isRestore(f.shown) && f.shown.Record.Extra.From.Pos == 0
	for _, s := range f.lineage.steps[f.step+1:] {
		if sameCut = sameCut && s.event == none; s.Moment != nil && isRestore(s.Moment) && (lost || sameCut && s.Record.Extra.From.Pos == 0) {
			carriers = append(carriers, s.Moment)
		}
	}
	return carriers
}

// unsourced reports whether a drift came in a snapshot with no "from". No log then holds that state, so none says which lineage it continues.
func (h *hearing) unsourced(f *fault) bool {
	return slices.ContainsFunc(h.carriers(f), func(m *sim.Moment) bool { return m.Record.Extra.From.Pos == 0 })
}

// uncaptured returns the events that some late log had before it began.
func (h *hearing) uncaptured() *events {
	lost := new(events)
	for replica, pos := range h.Expired {
		lost.join(h.cutAt(verdict.Bound{Replica: replica, Pos: pos}))
	}
	return lost
}

// beganApart reports whether a drift may be how a snapshot from before the capture shows what had gone wrong by then.
// It names a replica only if that one's snapshot was wrong, or those of all the others were.
func (h *hearing) beganApart(c *report.Culprit) bool {
	lost := h.uncaptured()
	beganWrong := func(l *lineage) bool {
		before := l.steps[:len(l.steps)-len(h.sinceCapture(l))]
		return slices.ContainsFunc(before, func(s step) bool { return s.Moment == nil || s.Fault != "" }) ||
			c.Replica == "" && slices.ContainsFunc(l.faults, func(f *fault) bool { return lost.covers(f.held) || lost.has(f.event) })
	}
	switch {
	case !h.reachesAnOldSnapshot(c) || !h.fitsDamage(c, lost):
		return false
	case h.anyPair(h.orderMatters):
		return true
	case c.Replica == "":
		return slices.ContainsFunc(h.lineages, beganWrong)
	}
	wrong := map[string]bool{}
	for _, l := range h.lineages {
		wrong[l.replica] = wrong[l.replica] || beganWrong(l)
	}
	return wrong[c.Replica] || all(h.lineages, func(l *lineage) bool { return l.replica == c.Replica || wrong[l.replica] })
}

// reachesAnOldSnapshot reports whether a drift goes back to a log's opening, or lies at a restore of a state that wasn't captured.
func (h *hearing) reachesAnOldSnapshot(c *report.Culprit) bool {
	for replica, pos := range c.Positions {
		if pos == 0 {
			continue
		}
		shown := h.room.At(history.Place{Replica: replica, Pos: pos})
		if taken := lastRecord(shown.Prev); isRestore(shown) && taken != nil && !h.kept(step{taken, none}) {
			return true
		}
	}
	return c.Between != nil && c.Between[0] <= 1
}

// passesForBehind reports whether a lineage had an event before its records begin, of which they never hear, and that another's hold.
// They are then also the records of one that is behind by that event, and already differed.
func (h *hearing) passesForBehind() bool {
	captured := func(e int) bool {
		return slices.ContainsFunc(h.events[e].moments, func(m *sim.Moment) bool { return h.kept(step{m, e}) })
	}
	return slices.ContainsFunc(h.compared, func(l *lineage) bool { return slices.ContainsFunc(h.heldUnheard(l).list(), captured) })
}

// heldUnheard returns the events that a lineage holds, and that no kept record of its events names or follows.
func (h *hearing) heldUnheard(l *lineage) *events {
	heard, unheard := map[string]uint64{}, new(events)
	for _, s := range h.linked(l) {
		if h.kept(s) && isEvent(s.Moment) {
			for _, id := range append(slices.Clip(s.Record.Parents), s.Record.ID) {
				heard[id.Origin] = max(heard[id.Origin], id.Seq)
			}
		}
	}
	for _, e := range l.held.list() {
		if id := h.events[e].id; heard[id.Origin] < id.Seq {
			unheard.add(e)
		}
	}
	return unheard
}

// linked returns the steps that the records show to be a lineage's. Nothing ties a log that lacks its opening restore to its source.
func (h *hearing) linked(l *lineage) []step {
	if h.Unplaced {
		return h.sinceCapture(l)
	}
	return l.steps
}

// sinceCapture returns a lineage's steps after the last of its records that a late capture missed.
func (h *hearing) sinceCapture(l *lineage) []step {
	for i, s := range slices.Backward(l.steps) {
		if h.Late && s.Moment != nil && s.Record != nil && !h.kept(s) {
			return l.steps[i+1:]
		}
	}
	return l.steps
}

// partsPastExpiry reports whether two lineages come to differ in a stretch that each began with all that either has lost, and with equal keys.
func (h *hearing) partsPastExpiry(p *pair) bool {
	if len(h.Expired) == 0 || !h.Since.IsZero() || !h.seesEnd() || h.Late || h.room.Whole > 0 {
		return false
	}
	lost := new(events)
	for _, l := range p.sides {
		for _, s := range l.steps {
			if s.Moment == nil || s.Record == nil || h.kept(s) {
				continue
			} else if lost.join(h.cut(s.Moment)); isRestore(s.Moment) && s.Record.Pos > 1 {
				return false
			}
		}
	}
	followsTheLoss := func(e int) bool {
		return all(p.sides[:], func(l *lineage) bool {
			hasALink := l.held.has(e) || !slices.ContainsFunc(l.faults, func(f *fault) bool { return f.event == e && h.linkHasExpired(f) })
			return hasALink && l.held.covers(lost) && all(l.steps[l.at[e]:], func(s step) bool {
				return s.Moment == nil || s.Record == nil || h.kept(s) && !lost.has(s.event)
			})
		})
	}
	return slices.ContainsFunc(p.stretches, func(s *stretch) bool {
		return s.differs() && s.beginsClean() && all(s.events.list(), followsTheLoss) && !h.awaitsEvent(p, s) && !h.passesForLag(p, s)
	})
}

// lossHides reports whether two lineages differ only by lost drifts that no later hash takes in, on keys that one side never gives.
func (h *hearing) lossHides(p *pair) bool {
	hidden := func(key string) bool {
		compared := h.gives(h.linked(p.sides[0]), key) && h.gives(h.linked(p.sides[1]), key)
		return !compared && h.Unplaced && !h.showsALateStart() || !compared && slices.ContainsFunc(slices.Concat(p.sides[0].faults, p.sides[1].faults), func(f *fault) bool {
			return h.lostDrift(f) && f.keys[0] == key && !h.room.OwnHash && all(f.lineage.steps[f.step:], func(s step) bool {
				return s.Moment == nil || s.Record == nil || isEvent(s.Moment)
			})
		})
	}
	for side, l := range p.sides {
		for key, value := range l.logged {
			if !bytes.Equal(value, p.sides[1-side].logged[key]) && !hidden(key) {
				return false
			}
		}
	}
	return !p.sides[0].logged.Equal(p.sides[1].logged)
}
