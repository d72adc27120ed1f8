package truth

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

func (h *hearing) checkRefusal() *Mistake {
	r := h.report
	if gaps := h.gapsInRange(); len(gaps) > 0 {
		missing := slices.DeleteFunc(slices.Clone(r.Missing), func(m report.Missing) bool { return m.From <= h.Expired[m.Replica] })
		if r.Reason != source.Gap || !slices.EqualFunc(missing, gaps, func(m report.Missing, gap source.Range) bool {
			return m.Replica == gap.Replica && m.From == gap.From && m.To != nil && *m.To == gap.To
		}) {
			return mistake("a refusal with other ranges", "the gaps are %v", gaps)
		}
		return nil
	}
	for _, m := range r.Missing {
		if m.Reason == source.Expired && (m.To == nil || *m.To > h.Expired[m.Replica]) {
			return mistake("a refusal for records that haven't expired", "%s from %d", m.Replica, m.From)
		}
	}
	if !h.mayRefuse() {
		return miss("a needless refusal as "+string(r.Reason), "%s", r.Detail)
	}
	return nil
}

func (h *hearing) mayRefuse() bool {
	switch h.report.Reason {
	case source.Gap:
		return len(h.Gaps) > 0 && !h.Merged
	case source.Expired:
		return len(h.Expired) > 0 && !h.Late && h.mayHaveDifferedBefore()
	case source.Earlier:
		return h.mayHaveDifferedBefore() || h.startIsUnknown() || h.mayEndInAHashlessMerge()
	case source.Undecided:
		return h.sourceIsAGuess() || h.suspectMayBeShared() || h.snapshotShowsADriftThatAllTook() || h.crossedEndsMayBeLostToReplay() ||
			h.hasATwin(h.report.Suspect) || h.firstEventsMayHideAFault() || h.holeHasNoSureAge()
	case source.Disjoint:
		bounded := !h.Since.IsZero() || !h.Until.IsZero()
		return bounded || !h.seesAll() && h.keptAlone() || h.alone() != nil && len(h.visible()) == 0
	case source.Reducer:
		room := cmp.Or(h.whole, h.Judge).hear(h.report, h.View) // the reducer's trial may use records past a page
		return !h.room.TwoBuilds && len(room.faults(room.beliesReducer)) > 0
	default:
		return false
	}
}

// crossedEndsMayBeLostToReplay reports whether a whole state applied an event that another lacks before one that it has,
// while a fault or a lost snapshot may keep replay from comparing the two. That rules out `agree`, and withholds no split.
func (h *hearing) crossedEndsMayBeLostToReplay() bool {
	crosses := func(a, b *lineage) (crossed bool) {
		for _, s := range a.steps {
			if s.event == none || s.Moment == nil {
				continue
			} else if shared := a.counted.has(s.event) && b.counted.has(s.event) && b.held.has(s.event); !shared {
				crossed = true
			} else if crossed {
				return true
			}
		}
		return false
	}
	if h.room.Whole == 0 || h.report.Suspect != nil || len(h.visible()) > 0 || h.flawless() && h.seesStart() {
		return false
	}
	return h.anyPair(func(p *pair) bool { return crosses(p.sides[0], p.sides[1]) || crosses(p.sides[1], p.sides[0]) })
}

// firstEventsMayHideAFault reports whether no split is in view, and a late log of a whole state has an event before its first snapshot
// that a peer applied to another state. Nothing says what its hash stands for, so a fault that a later write hid leaves the same records.
func (h *hearing) firstEventsMayHideAFault() bool {
	if h.room.Whole == 0 || !h.Late || h.report.Suspect != nil || len(h.visible()) > 0 {
		return false
	}
	unvouched := func(l, peer *lineage) bool {
		for _, s := range h.sinceCapture(l) {
			if !isEvent(s.Moment) {
				continue
			} else if s.Record.Extra.Snapshot != nil {
				return false
			} else if theirs := peer.record(s.event); theirs != nil && !sameInputs(s.Record, theirs) {
				return true
			}
		}
		return false
	}
	return h.anyPair(func(p *pair) bool { return unvouched(p.sides[0], p.sides[1]) || unvouched(p.sides[1], p.sides[0]) })
}

// snapshotShowsADriftThatAllTook reports whether a restore is the first record to show a real drift, and no split is in view.
// Two hashes of one cut then differ, which rules out `agree`.
func (h *hearing) snapshotShowsADriftThatAllTook() bool {
	shownByARestore := func(f *fault) bool { return f.kind == report.Drift && f.shown != nil && isRestore(f.shown) }
	return h.report.Suspect == nil && len(h.visible()) == 0 && len(h.faults(shownByARestore)) > 0
}

// gapMayHoldAParent reports whether a page is refused only for real gaps, each on the way on from a state that lacks a parent which no record brings.
func (h *hearing) gapMayHoldAParent(page View) bool {
	var holders []source.Range
	for i, l := range h.lineages {
		for _, f := range l.faults {
			if f.kind != report.Skipped || f.comes {
				continue
			}
			onward := h.whole.onward(page.States[i], h.events[f.event].id)
			for _, gap := range page.Gaps {
				if slices.ContainsFunc(onward, func(m *sim.Moment) bool { // or leads into it, since a lost restore can't be seen
					return m.Record != nil && m.Replica == gap.Replica && gap.From <= m.Record.Pos+1 && m.Record.Pos <= gap.To
				}) || gap.Replica == page.States[i].Replica && gap.From == page.States[i].Pos+1 {
					holders = append(holders, gap)
				}
			}
		}
	}
	mayHoldOne := func(m report.Missing) bool {
		return m.To != nil && slices.Contains(holders, source.Range{Replica: m.Replica, From: m.From, To: *m.To})
	}
	return h.report.Reason == source.Gap && len(h.report.Missing) > 0 && all(h.report.Missing, mayHoldOne)
}

// mayHaveDifferedBefore reports whether a difference may go back to records that the view lacks.
func (h *hearing) mayHaveDifferedBefore() bool {
	switch {
	case h.seesStart():
		return false
	case len(h.Gaps) > 0 && (!h.Merged || h.behindTheMerge()):
		return true
	case h.mayHideALastingSplit(), h.openingClaimsTheSuspect():
		return true
	}
	return !h.provablySound() && !h.onlyFaultIsVisible() && !h.allFaultsAreVisible()
}

// mayHideALastingSplit reports whether a refusal gives a split that healed as its lead, while a replica in use lacks events whose records another has lost.
func (h *hearing) mayHideALastingSplit() bool {
	lacksLost := func(a, b *lineage) bool {
		return slices.ContainsFunc(b.steps, func(s step) bool { return s.Moment != nil && s.event != none && !h.kept(s) && !a.counted.has(s.event) })
	}
	lead := h.report.Lead
	return lead != nil && lead.Healed == report.Healed && h.anyPair(func(p *pair) bool {
		return h.bothInUse(p) && (lacksLost(p.sides[0], p.sides[1]) || lacksLost(p.sides[1], p.sides[0]))
	})
}

// openingClaimsTheSuspect reports whether only a late log's opening cut says that its replica had the event which it is suspected to repeat.
func (h *hearing) openingClaimsTheSuspect() bool {
	c := h.report.Suspect
	if c == nil || c.Kind != report.Duplicate || !h.Late || h.Expired[c.Replica] == 0 {
		return false
	}
	e, _ := h.number(c.ID)
	return h.cutAt(verdict.Bound{Replica: c.Replica, Pos: h.Expired[c.Replica]}).has(e)
}

// startIsUnknown reports whether the answer depends on what a log with no opening restore had before it began.
func (h *hearing) startIsUnknown() bool {
	switch {
	case len(h.faults(h.isSuspectOnAnEmptyStart)) > 0, h.beginsApart(), h.suspectCameLate(), h.suspectMayBeAStoredState():
		return true
	case !h.Unplaced && !h.showsALateStart():
		return false
	case h.Unplaced && h.passesForBehind():
		return true
	}
	if len(h.faults(restsOnTheStart)) > 0 || slices.ContainsFunc(h.compared, func(l *lineage) bool { return l.hidesDrift }) {
		return true
	}
	// It may doubt that nothing lasts, but not withhold a split.
	return slices.ContainsFunc(h.compared, h.lacksAHash) && (h.report.Lead != nil || len(h.visible()) == 0)
}

// restsOnTheStart reports whether a fault leaves the records of a sound replica that had other events before its log began.
func restsOnTheStart(f *fault) bool {
	switch f.kind {
	case report.Skipped:
		return true
	case report.Drift:
		return f.atStart || !isEvent(f.shown)
	case report.Misapplied:
		return !f.planted.Record.Changed() // as if it were delivered again
	default:
		return false
	}
}

// sourceIsAGuess reports whether a suspect rests on which lineage a restore with no "from" goes on from.
func (h *hearing) sourceIsAGuess() bool {
	suspect := h.report.Suspect
	if suspect == nil || suspect.Kind != report.Skipped && suspect.Kind != report.Duplicate {
		return false
	}
	return h.Merged || h.Late && !h.Unplaced || slices.ContainsFunc(h.lineages, func(l *lineage) bool {
		return slices.ContainsFunc(l.steps, func(s step) bool {
			if !h.kept(s) || !isRestore(s.Moment) || lastRecord(s.Prev) == nil {
				return false
			}
			return s.Record.Extra.From.Pos == 0 || h.Late && !h.kept(step{lastRecord(s.Prev), none})
		})
	})
}

func (h *hearing) checkLead() *Mistake {
	if h.report.Lead == nil {
		return nil
	}
	_, m := h.recognize(h.report.Lead)
	return m.about("lead")
}

// checkSuspect demands that a suspect fits the records. It needn't be real.
func (h *hearing) checkSuspect() *Mistake {
	c := h.report.Suspect
	if c == nil || c.Kind == report.Drift {
		return nil
	}
	e, known := h.number(c.ID)
	if !known {
		return mistake("suspect: malformed", "no event is %v", c.ID)
	}
	recorded := func(s step) bool { return h.kept(s) && s.Record.ID == *c.ID }
	fits := true
	switch c.Kind {
	case report.Skipped:
		lacked := slices.ContainsFunc(h.compared, func(l *lineage) bool { return !slices.ContainsFunc(h.linked(l), recorded) })
		mayHaveLoadedTheHole := slices.ContainsFunc(h.room.Moments[c.Replica], func(m *sim.Moment) bool { return h.passesForALoadWithout(m, e) })
		fits = h.endsEarly() || lacked || h.cameLate(c, e) || mayHaveLoadedTheHole
	case report.Duplicate:
		fits = slices.ContainsFunc(h.events[e].moments, func(m *sim.Moment) bool { return m.Replica == c.Replica && m.Record.Changed() })
	default:
	}
	if !fits {
		return mistake("suspect: against the records", "%s %s on %s", c.Kind, c.ID, c.Replica)
	}
	return h.checkPositions(c, e).about("suspect")
}

// about says which part of an answer has a mistake, if there is one.
func (m *Mistake) about(part string) *Mistake {
	if m != nil {
		m.Class = part + ": " + m.Class
	}
	return m
}
