package truth

import (
	"bytes"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// A log with no opening restore began empty, unless some record of the room shows otherwise.
// Then it gets no agreement until it has given a hash of its whole state.

// records returns the steps that have a record, of those which the records show to be a lineage's.
func (h *hearing) records(l *lineage) []step {
	return slices.DeleteFunc(slices.Clone(h.linked(l)), func(s step) bool { return s.Moment == nil || s.Record == nil })
}

// opens reports whether a lineage's records begin with a restore that says which events it had.
// An empty cut doesn't, since a product that has no cut gives that too.
func (h *hearing) opens(l *lineage) bool {
	if !h.Unplaced && len(h.sinceCapture(l)) < len(l.steps) {
		return true
	}
	records := h.records(l)
	return len(records) > 0 && isRestore(records[0].Moment) && !h.cut(records[0].Moment).empty()
}

// showsALateStart reports whether any log's records show that capture began in a running room.
func (h *hearing) showsALateStart() bool { return slices.ContainsFunc(h.lineages, h.looksLate) }

// looksLate reports whether a lineage's own records show that it had events before them.
func (h *hearing) looksLate(l *lineage) bool {
	switch {
	case h.opens(l):
		return false
	case len(h.linked(l)) == len(l.steps):
		return h.passesForLate(l) || h.findsAValueBeforeAnyHash(l)
	}
	return h.findsAValue(h.records(l)) || h.followsAnUnheldEvent(l)
}

// findsAValueBeforeAnyHash reports whether a drift gave a value to a key that no record had given, nor any hash covered.
// An event from before the log leaves the same records.
func (h *hearing) findsAValueBeforeAnyHash(l *lineage) bool {
	records := h.records(l)
	if hash := slices.IndexFunc(records, func(s step) bool { return !isEvent(s.Moment) }); hash >= 0 {
		records = records[:hash]
	}
	return h.findsAValue(records)
}

// findsAValue reports whether the first of some records to give a key finds it written.
func (h *hearing) findsAValue(records []step) bool {
	given, empty := map[string]bool{}, sim.State{}
	if h.room.Whole > 0 {
		empty[history.WholeKey] = empty.WholeHash()
	}
	for _, s := range records {
		if !isEvent(s.Moment) {
			continue
		}
		for _, c := range s.Record.Changes {
			if !given[c.Key] && !bytes.Equal(c.Before, empty[c.Key]) {
				return true
			}
			given[c.Key] = true
		}
	}
	return false
}

// followsAnUnheldEvent reports whether a lineage hears of an origin whose first event was never captured.
func (h *hearing) followsAnUnheldEvent(l *lineage) bool {
	unheld := func(id history.ID) bool {
		first, known := h.numbers[history.ID{Origin: id.Origin, Seq: 1}]
		return !known || !slices.ContainsFunc(h.events[first].moments, func(m *sim.Moment) bool { return h.kept(step{m, first}) })
	}
	return slices.ContainsFunc(h.records(l), func(s step) bool {
		return isEvent(s.Moment) && (unheld(s.Record.ID) || slices.ContainsFunc(s.Record.Parents, unheld))
	})
}

// firstHash returns the first record in which a lineage gives a hash of its whole state, or nil.
func (h *hearing) firstHash(l *lineage) *sim.Moment {
	for _, s := range h.records(l) {
		if !isEvent(s.Moment) || s.Record.Whole() {
			return s.Moment
		}
	}
	return nil
}

func (h *hearing) checkStarts() *Mistake {
	if h.report.Outcome != report.Agree || !h.Unplaced && !h.seesAll() {
		return nil
	}
	if h.whole != nil && !h.whole.hear(h.report, View{}).showsALateStart() { // the page only ends before a late parent
		return nil
	}
	for _, l := range h.compared {
		if l.inUse && h.firstHash(l) == nil && h.looksLate(l) && !h.wasLoaded(l) {
			return mistake("agree on a late log with no hash", "%s", l.replica)
		}
	}
	return nil
}

// wasLoaded reports whether another lineage's restore gives the hash of a state that goes back to this one's first record.
// On a page, that snapshot may have been taken past this lineage's end.
func (h *hearing) wasLoaded(l *lineage) bool {
	first := h.records(l)[0].Moment
	return slices.ContainsFunc(h.lineages, func(other *lineage) bool {
		records := h.records(other)
		return slices.ContainsFunc(records, func(load step) bool { return isRestore(load.Moment) && records[0].Moment == first })
	})
}

// lacksAHash reports whether a lineage with no opening restore has given no hash at events that all those in use have.
func (h *hearing) lacksAHash(l *lineage) bool {
	if h.opens(l) {
		return false
	}
	hash := h.firstHash(l)
	return hash == nil || slices.ContainsFunc(h.compared, func(other *lineage) bool { return h.mayUse(other) && !other.counted.covers(h.cut(hash)) })
}

// isSuspectOnAnEmptyStart reports whether the report suspects a fault which leaves
// the records of a sound replica that had one more event before its log began.
func (h *hearing) isSuspectOnAnEmptyStart(f *fault) bool {
	l, suspect := f.lineage, h.report.Suspect
	if suspect == nil || suspect.Kind != f.kind {
		return false
	}
	switch f.kind {
	case report.Skipped: // unless it gives the event's keys, or a hash that its events explain
		hash := h.firstHash(l)
		explained := hash != nil && !slices.ContainsFunc(l.faults, func(drift *fault) bool { return drift.shown == hash })
		shown := explained || slices.ContainsFunc(f.keys, func(key string) bool { return h.gives(l.steps, key) })
		return *suspect.ID == h.events[f.event].id && h.mayHaveHad(l, f.event) && !shown
	case report.Drift: // if that event would explain the first that is seen of the key
		if seenFirst := f.atStart || f.shown == h.firstHash(l); seenFirst && suspect.Positions[f.shown.Replica] == f.shown.Record.Pos && !l.opensWithARestore() && !h.statesItsEvents(l) {
			return true // one that no log mentions would
		}
		return slices.ContainsFunc(h.events, func(e *event) bool {
			if h.statesItsEvents(l) && h.ancestors(h.numbers[e.id]).meets(l.held) { // a cut rules out that it came ahead of its parent
				return false
			}
			explains := f.atStart && e.moments[0].Record.Change(f.keys[0]) != nil || f.hashed() && f.shown == h.firstHash(l)
			return explains && h.mayHaveHad(l, h.numbers[e.id])
		})
	default:
		return false
	}
}

// opensUnequal reports whether a drift came just after one log's opening restore, and another opens with it and no "from".
// Those are the records of two replicas that start unequal.
func (h *hearing) opensUnequal(f *fault) bool {
	before := lastRecord(f.planted.Prev)
	opening := before != nil && isRestore(before) && h.cut(before).empty()
	return opening && slices.ContainsFunc(f.carriers, func(m *sim.Moment) bool { return m.Record.Extra.From.Pos == 0 && h.cut(m).empty() })
}

// mayHaveHad reports whether a lineage has no opening restore, and no record of an event. Any of its ancestors came soon enough to be a late parent.
func (h *hearing) mayHaveHad(l *lineage, e int) bool {
	return !l.opensWithARestore() && !l.held.has(e) && !h.ancestors(e).meets(l.held.without(h.earlyEvents(l)))
}

// earlyEvents returns those that a lineage applies until its records show that a parent's grace is surely over. A long pause may be a step of the clock.
func (h *hearing) earlyEvents(l *lineage) *events {
	const over, mostOfAPause = 12500 * time.Millisecond, 2500 * time.Millisecond
	early, records := new(events), h.records(l)
	for i, run := 0, time.Duration(0); i < len(records) && run < over; i++ {
		if records[i].event != none {
			early.add(records[i].event)
		}
		run += min(mostOfAPause, max(0, time.Duration(records[i].Record.Time-records[max(i, 1)-1].Record.Time)))
	}
	return early
}

// statesItsEvents reports whether a lineage's first check or restore gives a cut that is known to be its own. Any event from before its log would be there.
func (h *hearing) statesItsEvents(l *lineage) bool {
	hash := h.firstHash(l)
	if hash == nil || isEvent(hash) {
		return false
	} else if isRestore(hash) {
		return hash.Record.Extra.From.Pos > 0 && !h.cut(hash).empty()
	}
	return len(hash.Record.Extra.Cut) > 0
}

func (l *lineage) opensWithARestore() bool {
	return l.steps[0].Moment != nil && isRestore(l.steps[0].Moment)
}

// beginsApart reports whether a suspect is a drift against the start of a log with no opening restore:
// one that came before any event, or that the first own hashes since a log's start or a restore show.
func (h *hearing) beginsApart() bool {
	c := h.report.Suspect
	if c == nil || c.Kind != report.Drift || all(h.compared, (*lineage).opensWithARestore) {
		return false
	}
	beforeAnyEvent := func(f *fault) bool { return f.kind == report.Drift && h.cut(f.planted).empty() }
	return len(h.faults(beforeAnyEvent)) > 0 || h.room.OwnHash && h.goesBackToAStart(c) && !h.flawless()
}

// goesBackToAStart reports whether a drift's window begins where a log does, or at a restore.
func (h *hearing) goesBackToAStart(c *report.Culprit) bool {
	for replica, pos := range c.Positions {
		if from := c.Between[0]; from > 0 && pos == c.Between[1] && isRestore(h.room.At(history.Place{Replica: replica, Pos: from})) {
			return true
		}
	}
	return c.Between[0] == 0
}

// suspectCameLate reports whether a suspect is a parent that a log with no opening restore got only out of view.
func (h *hearing) suspectCameLate() bool {
	c := h.report.Suspect
	if c == nil || c.Kind != report.Skipped || all(h.compared, (*lineage).opensWithARestore) {
		return false
	}
	e, known := h.number(c.ID)
	return known && h.cameLate(c, e)
}

// outvotedAtItsOpening reports whether a drift names an opening restore that all the other logs, at least two, open against: with one
// other state at the empty cut, and no "from". Those are the records of one wrong start, though all the others may have changed its snapshot.
// It must give that reading too. A log that has sent nothing yet has no part in those records, and one that joins later no vote.
func (h *hearing) outvotedAtItsOpening(c *report.Culprit) bool {
	atOpening := slices.Contains(h.room.Replicas, c.Replica) && c.Between != nil && c.Between[1] == 1
	givesBoth := slices.Contains(c.Readings, report.OrSharedFault)
	if h.room.From || !h.seesStart() || !atOpening || !givesBoth {
		return false
	}
	own := h.room.At(history.Place{Replica: c.Replica, Pos: 1})
	var against []history.StateHash
	for _, replica := range h.room.Replicas {
		opening := h.room.At(history.Place{Replica: replica, Pos: 1})
		if h.growing() && h.sent[replica] == 0 {
			continue
		}
		joins := isRestore(opening) && !h.cut(opening).empty()
		if joins && opening != own {
			continue
		} else if joins || !isRestore(opening) {
			return false
		} else if opening != own {
			against = append(against, opening.Record.Extra.State)
		}
	}
	return len(against) >= 2 && against[0] != own.Record.Extra.State && len(slices.Compact(against)) == 1
}
