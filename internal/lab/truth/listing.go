package truth

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// CheckListing returns the first mistake in what a sweeper lists once it has read all of a view, or nil.
// It demands no split: which of them the records decide is for the verdict to say.
func (j *Judge) CheckListing(listing verdict.Listing, view View) (m *Mistake) {
	h := j.hear(new(report.Report), view)
	if listing.WrongReducer {
		h.report.Reason = "reducer"
		if !h.mayRefuse() {
			return mistake("listing: the right reducer is called wrong", "")
		}
	}
	for _, c := range listing.Splits {
		m = worst(m, h.checkNamed(c, nil))
	}
	if listing.Unexplained != "" && h.allEndEqual() && !h.anyPair(h.equalOnlyByAnUnseenDrift) {
		m = worst(m, mistake("equal replicas are said to differ", "%s", listing.Unexplained))
	}
	return m.about("listing")
}

// CheckListingPastALoss is CheckListing for a view whose verdict is refused as expired, or for a gap. No record that is left may show
// a healing there, so a split that was listed may stay as not known to have healed. It may not be said to last.
func (j *Judge) CheckListingPastALoss(listing verdict.Listing, view View) *Mistake {
	claimsNoDifference := strings.Contains(listing.Unexplained, "nothing shows that it has healed")
	if claimsNoDifference && len(listing.Unsettled) > 0 && !j.hear(new(report.Report), View{}).flawless() {
		listing.Unexplained = ""
	}
	return j.CheckListing(listing, view)
}

// equalOnlyByAnUnseenDrift reports whether an opening or a merge shows one side's drift, and no record shows the other's on that key.
// Without the second, the same records would be those of replicas that differ.
func (h *hearing) equalOnlyByAnUnseenDrift(p *pair) bool {
	if h.Unplaced || !h.Late && !h.Merged || !h.bothInUse(p) {
		return false
	}
	ours, theirs := h.driftsSeen(p.sides[0]), h.driftsSeen(p.sides[1])
	for key, seen := range ours {
		if alsoSeen, drifted := theirs[key]; drifted && seen != alsoSeen {
			return true
		}
	}
	return false
}

// driftsSeen says of each key that drifted whether a record follows that gives it or a hash. A restore stands for those that aren't kept.
func (h *hearing) driftsSeen(l *lineage) map[string]bool {
	seen := map[string]bool{}
	for _, s := range l.steps {
		if s.Moment == nil {
			continue
		} else if s.Fault == sim.Drift {
			seen[s.Wrong[0]] = false
		}
		if s.Record == nil {
			continue
		}
		hashed := !h.kept(s) || !isEvent(s.Moment) || h.room.OwnHash
		for key := range seen {
			if hashed || s.Record.Change(key) != nil {
				seen[key] = true
			}
		}
	}
	return seen
}

// CheckEarlyListing is CheckListing for logs that have sent only so many records. Each split is then a lead: real, as of some earlier end.
func (j *Judge) CheckEarlyListing(listing verdict.Listing, view View, sent map[string]int) (m *Mistake) {
	for _, c := range listing.Splits {
		h := j.hear(&report.Report{Lead: c}, view)
		h.sent = sent
		if listing.WrongReducer {
			h.report.Reason = "reducer"
		}
		_, wrong := h.recognize(c)
		m = worst(m, wrong)
	}
	if !j.hear(new(report.Report), view).flawless() {
		return m.about("early listing")
	}
	holes := j.lackedParents(sent)
	if listing.Unexplained != "" && len(holes) == 0 {
		m = worst(m, mistake("equal replicas are said to differ", "%s", listing.Unexplained))
	}
	if listing.Suspect != nil && !skipsOneOf(listing.Suspect.Split, holes) {
		m = worst(m, mistake("a healthy room is posted", "as %s", listing.Suspect.Reason))
	}
	return m.about("early listing")
}

func skipsOneOf(c *report.Culprit, events []history.ID) bool {
	return c.Kind == report.Skipped && slices.Contains(events, *c.ID)
}

func (h *hearing) growing() bool { return h.sent != nil }

func isSent(m *sim.Moment, sent map[string]int) bool { return int(m.Record.Pos) <= sent[m.Replica] }

// loadedAnUnsentHole reports whether a replica's snapshot lacks an event, and its source has yet to
// send that state. Those are the records of a snapshot whose source was never captured, and there the skip is the loader's.
func (h *hearing) loadedAnUnsentHole(f *fault, replica string) bool {
	if !h.growing() || f.kind != report.Skipped {
		return false
	}
	return slices.ContainsFunc(f.lineage.steps[f.step:], func(s step) bool {
		return s.Moment != nil && s.Replica == replica && isRestore(s.Moment) && !isSent(lastRecord(s.Prev), h.sent)
	})
}

// loadedAnUnsentFault reports whether a drift on no replica lies at a restore with no "from", whose source went wrong on its keys
// in a record that it has yet to send. Those are the records of a snapshot that was spoiled on the way.
func (h *hearing) loadedAnUnsentFault(c *report.Culprit) bool {
	for replica, pos := range c.Positions {
		if c.Replica != "" || pos == 0 {
			continue
		}
		restore := h.room.At(history.Place{Replica: replica, Pos: pos})
		if !h.loadsUnsent(restore) || restore.Record.Extra.From.Pos != 0 {
			continue
		}
		for m := restore.Prev; m != nil && (m.Record == nil || !isSent(m, h.sent)); m = m.Prev {
			if len(m.Wrong) > 0 && all(c.Keys, func(key string) bool { return slices.Contains(m.Wrong, key) }) {
				return true
			}
		}
	}
	return false
}

// awaitsEarlierValue reports whether a drift's lineage has unsent records, and none since has given the key.
// Those are the records of a log that opens in a running room, where the key's first value shows nothing.
func (h *hearing) awaitsEarlierValue(f *fault) bool {
	if !h.growing() || !isSent(f.shown, h.sent) {
		return false
	}
	before := f.lineage.steps[:f.step]
	for i, s := range slices.Backward(before) {
		if s.Moment != nil && s.Record != nil && !isSent(s.Moment, h.sent) {
			return !h.gives(before[i+1:], f.keys[0])
		}
	}
	return false
}

// lackedParents lists the parents without which some log so far ends, and which have changed another's state.
// The two then really differ, and once the hole has lasted they leave the records of a skip.
func (j *Judge) lackedParents(sent map[string]int) (parents []history.ID) {
	changed := func(e int) bool {
		return slices.ContainsFunc(j.events[e].moments, func(m *sim.Moment) bool { return isSent(m, sent) && m.Record.Changed() })
	}
	for replica, records := range sent {
		tip := j.room.At(history.Place{Replica: replica, Pos: history.Pos(records)})
		for _, e := range j.cut(tip).without(j.newLineage(tip).held).list() {
			if changed(e) {
				parents = append(parents, j.events[e].id)
			}
		}
	}
	return parents
}
