package truth

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

// recognize returns the real splits that a culprit may stand for, or why there is none.
func (h *hearing) recognize(c *report.Culprit) ([]split, *Mistake) {
	if c.Kind == report.Drift {
		return h.recognizeDrift(c)
	}
	e, known := h.number(c.ID)
	if !known {
		return nil, mistake("malformed", "no event is %v", c.ID)
	}
	if m := h.checkPositions(c, e); m != nil {
		return nil, m
	}
	if h.Until.Replica != "" && !h.cutAt(h.Until).has(e) {
		return nil, mistake("a culprit past the range", "%s", c.ID)
	}
	if c.Kind == report.Order {
		return h.recognizeOrder(c, e)
	}
	faults := h.faults(func(f *fault) bool {
		isItsOtherReading := f.kind == report.Misapplied && h.mayBeDisputed(c, e)
		return f.event == e && (h.isKind(f, c.Kind) || isItsOtherReading) && (!f.comes || h.growing())
	})
	if h.Merged && c.Healed != report.Healed && h.flawless() { // a parent that a merge brings is also a skip that a resync mends
		return nil, mistake("not healed, though a merge brought it", "%s", c.ID)
	}
	if len(faults) == 0 && c.Kind == report.Misapplied && h.divertedCascade(c, e) || c.Kind == report.Skipped && h.cameLate(c, e) {
		return []split{{}}, nil
	}
	if len(faults) == 0 && c.Kind == report.Skipped {
		faults = h.faults(func(f *fault) bool { return f.event == e && h.ignoredBeforeItsLog(f) })
	}
	if len(faults) == 0 {
		return nil, mistake("a false "+string(c.Kind), "%s had no such fault", c.ID)
	}
	switch sided := c.Kind != report.Disputed && c.Kind != report.Content; {
	case c.Kind == report.Disputed && c.Replica != "":
		return nil, mistake("malformed", "a disputed event has no replica")
	case sided || c.Replica != "":
		if faults = slices.DeleteFunc(faults, func(f *fault) bool {
			inherited := h.inheritsSkip(f, c.Replica) || h.loadedTheHole(f, c.Replica) || h.loadedAnUnsentHole(f, c.Replica)
			return (f.planted.Replica != c.Replica || h.onlyLentTheHole(f, c)) && !inherited
		}); len(faults) == 0 {
			return nil, mistake("an innocent replica for "+string(c.Kind), "%q", c.Replica)
		}
	}
	if faults = slices.DeleteFunc(faults, func(f *fault) bool { return !h.divides(f) }); len(faults) == 0 {
		return nil, mistake("no split, though "+string(c.Kind), "%s parts no two lineages", c.ID)
	}
	var meant []split
	for _, f := range faults {
		exact := c.Kind == report.Misapplied || c.Kind == report.Duplicate
		if !exact || len(c.Keys) > 0 && all(c.Keys, func(key string) bool { return slices.Contains(f.keys, key) }) {
			meant = append(meant, split{fault: f, past: h.ancestors(e)})
		}
	}
	if len(meant) == 0 {
		return nil, mistake("wrong keys for "+string(c.Kind), "%v went wrong", faults[0].keys)
	}
	return meant, nil
}

// mayBeDisputed reports whether a culprit is a whole state's event that really has two payloads, and it gives the other reading too.
func (h *hearing) mayBeDisputed(c *report.Culprit, e int) bool {
	records := h.events[e].moments
	differs := func(m *sim.Moment) bool { return !bytes.Equal(m.Record.Payload, records[0].Record.Payload) }
	return c.Kind == report.Content && h.room.Whole > 0 && slices.Contains(c.Readings, report.OrDisputed) && slices.ContainsFunc(records, differs)
}

func (h *hearing) checkPositions(c *report.Culprit, e int) *Mistake {
	for replica, pos := range c.Positions {
		if !slices.ContainsFunc(h.events[e].moments, func(m *sim.Moment) bool { return m.Replica == replica && m.Record.Pos == pos }) {
			return mistake("a wrong position", "%s:%d is not %s", replica, pos, c.ID)
		}
	}
	return nil
}

// inheritsSkip reports whether a replica went on without an event from a snapshot whose lineage has lost records. Nothing
// then says that the snapshot had a descendant already, and the replica has applied descendants but not the event.
func (h *hearing) inheritsSkip(f *fault, replica string) bool {
	steps := f.lineage.steps
	return f.kind == report.Skipped && slices.ContainsFunc(steps[f.step:], func(s step) bool {
		return h.kept(s) && s.Replica == replica && s.event != none && h.ancestors(s.event).has(f.event) &&
			slices.ContainsFunc(steps[:f.lineage.at[s.event]], func(lost step) bool {
				return lost.Moment != nil && lost.Record != nil && !h.kept(lost) && (lost.Record.Pos > h.Expired[lost.Replica] || slices.Contains(steps[f.step:], lost))
			})
	})
}

// cameLate reports whether a replica applied an event after a descendant, and a merge began before it came. Until then it was skipped.
// The end of a range doesn't make it so, but may leave it a suspect.
func (h *hearing) cameLate(c *report.Culprit, e int) bool {
	unseen := h.growing() || c == h.report.Suspect && h.endsEarly()
	return slices.ContainsFunc(h.compared, func(l *lineage) bool {
		return l.held.has(e) && (unseen || h.merges(l) && !h.kept(l.steps[l.at[e]])) && slices.ContainsFunc(l.steps[:l.at[e]], func(s step) bool {
			if s.Moment == nil || s.Replica != c.Replica {
				return false
			}
			if h.loadsUnsent(s.Moment) {
				return h.cut(s.Moment).has(e) && !isSent(l.steps[l.at[e]].Moment, h.sent)
			}
			loadsTheHole := isRestore(s.Moment) && h.cut(s.Moment).has(e) && h.awaitsAlone(s.Moment, lastRecord(s.Prev), *c.ID)
			return loadsTheHole || s.event != none && h.ancestors(s.event).has(e)
		})
	})
}

// ignoredBeforeItsLog reports whether a replica wrongly ignored an event before its log began with no restore. Those are the records of a skip.
func (h *hearing) ignoredBeforeItsLog(f *fault) bool {
	ignored := f.kind == report.Misapplied && !f.planted.Record.Changed()
	hasEffect := slices.ContainsFunc(h.events[f.event].moments, func(m *sim.Moment) bool { return m.Record.Changed() })
	return h.Unplaced && ignored && hasEffect && !h.kept(step{f.planted, f.event})
}

// loadsUnsent reports whether a moment restores a state whose source has yet to send it. A hole in that is the loader's, as in loadedAnUnsentHole.
func (h *hearing) loadsUnsent(m *sim.Moment) bool {
	taken := lastRecord(m.Prev)
	return h.growing() && isRestore(m) && taken != nil && !isSent(taken, h.sent)
}

// divertedCascade reports whether a key drifted before an event that doesn't list it, and no record ever gives its value again.
// Those are also the records of a cascade that stopped short.
func (h *hearing) divertedCascade(c *report.Culprit, e int) bool {
	return h.room.Product == sim.Board{} && slices.ContainsFunc(h.compared, func(l *lineage) bool {
		if !l.held.has(e) || l.steps[l.at[e]].Replica != c.Replica {
			return false
		}
		for i, s := range l.steps[:l.at[e]] {
			if s.Moment != nil && s.Fault == sim.Drift && slices.Contains(c.Keys, s.Wrong[0]) {
				return all(l.steps[i:], func(later step) bool {
					return later.Moment == nil || later.Record == nil || later.Record.Change(s.Wrong[0]) == nil
				})
			}
		}
		return false
	})
}

func (h *hearing) number(id *history.ID) (int, bool) {
	if id == nil {
		return none, false
	}
	e, known := h.numbers[*id]
	return e, known
}

// faults returns those of the compared lineages that pass a test.
func (h *hearing) faults(test func(*fault) bool) (found []*fault) {
	for _, l := range h.compared {
		for _, f := range l.faults {
			if test(f) {
				found = append(found, f)
			}
		}
	}
	return found
}

// isKind reports whether a report may give a fault as one of a kind.
func (h *hearing) isKind(f *fault, kind report.Kind) bool {
	if f.kind != report.Misapplied || kind != report.Disputed {
		return f.kind == kind && (kind != report.Misapplied || !h.room.TwoBuilds)
	}
	lacksState := h.room.Whole > 0 && !h.seesStart()
	unlisted := !all(f.keys, func(key string) bool { return f.planted.Record.Change(key) != nil })
	return h.room.TwoBuilds || h.report.Reason == source.Reducer || lacksState || unlisted || h.beliesReducer(f)
}

// divides reports whether a fault sets its lineage apart from another: that has no like fault, or they aren't wrong alike.
func (h *hearing) divides(f *fault) bool {
	return slices.ContainsFunc(h.compared, func(other *lineage) bool {
		if other.find(f) != nil || f.kind == report.Skipped && other.hasLike(f) {
			return false
		}
		p := h.pair(f.lineage, other)
		s := p.of[f.event]
		switch theirs := other.record(f.event); {
		case f.kind == report.Skipped:
			return theirs != nil && (len(f.keys) > 0 || theirs.Changed() || s == nil || !s.alike())
		case f.kind == report.Content:
			return theirs != nil && h.differInEffect(f.planted.Record, theirs)
		case !other.hasLike(f) || h.endsEarly(f.lineage, other) || h.Unplaced: // a bound may fall between like faults, and a log's first record of an event may be its repeat
			return true
		case f.kind == report.Drift && h.changedOnLoadAtAnotherCut(f, other):
			return true
		case f.kind == report.Misapplied:
			return s == nil || !s.alike() || slices.ContainsFunc(f.planted.Record.Changes, func(c history.Change) bool {
				twin := theirs.Change(c.Key)
				return twin != nil && bytes.Equal(c.Before, twin.Before) && !bytes.Equal(c.After, twin.After)
			})
		default: // a drift or a repeat, which may lie in any of the key's stretches
			return slices.ContainsFunc(f.keys, func(key string) bool { return !p.alikeThroughout(key) })
		}
	})
}

// alikeThroughout reports whether both sides went through the same values of a key, between the same matches.
func (p *pair) alikeThroughout(key string) bool {
	for side, l := range p.sides {
		for i, s := range l.steps {
			if s.Moment == nil || s.event != none || !slices.Contains(s.Wrong, key) {
				continue
			}
			// It must come straight after a match, and not inside a stretch.
			at := i - 1
			for at > none && (l.steps[at].event == none || !slices.Contains(p.keys(l.steps[at].event), key)) {
				at--
			}
			if p.cells[key] != nil && !slices.ContainsFunc(p.cells[key], func(c *cell) bool { return c.step[side] == at }) {
				return false
			}
		}
	}
	return all(p.cells[key], (*cell).alike) && p.level() && bytes.Equal(p.sides[0].state[key], p.sides[1].state[key])
}

// states yields the empty state, and each that a lineage really held. They must not be changed or kept.
func (h *hearing) states() iter.Seq[sim.State] {
	return func(yield func(sim.State) bool) {
		for _, l := range h.lineages {
			state := sim.State{}
			for _, s := range l.steps {
				if s.Moment != nil && len(s.Writes) > 0 {
					if !yield(state) {
						return
					}
					state.Write(s.Writes)
				}
			}
			if !yield(state) {
				return
			}
		}
	}
}

// after returns a state with some records' events applied to it.
func (h *hearing) after(state sim.State, records ...*history.Record) sim.State {
	state = maps.Clone(state)
	for _, r := range records {
		state.Write(sim.Effect(h.room.Product, r.ID, r.Payload, state))
	}
	return state
}

func (h *hearing) differInEffect(x, y *history.Record) bool {
	for state := range h.states() {
		if !h.after(state, x).Equal(h.after(state, y)) {
			return true
		}
	}
	return false
}

// commute tries two events on each real state, and in a small room also on those one event further.
func (h *hearing) commute(x, y *history.Record) bool {
	const small = 8
	on := func(state sim.State) bool { return h.after(state, x, y).Equal(h.after(state, y, x)) }
	for state := range h.states() {
		if !on(state) || len(h.events) <= small && !all(h.events, func(e *event) bool { return on(h.after(state, e.moments[0].Record)) }) {
			return false
		}
	}
	return true
}

func (h *hearing) recognizeOrder(c *report.Culprit, e int) ([]split, *Mistake) {
	with, known := h.number(c.With)
	if !known || c.Replica != "" {
		return nil, mistake("malformed", "an order split has another event, and no replica")
	}
	m := mistake("a false order", "no two lineages applied %s and %s in different orders", c.ID, c.With)
	for _, a := range h.compared {
		for _, b := range h.compared {
			x, y := a.record(e), b.record(with)
			if x == nil || y == nil || !a.held.has(with) || !b.held.has(e) || a.at[e] > a.at[with] || b.at[e] < b.at[with] {
				continue
			}
			if s := h.pair(a, b).of[e]; s != nil && all(s.cells, (*cell).clean) && !h.endsEarly(a, b) && !h.mayMatchSooner(h.pair(a, b), e, with) {
				m = mistake("an order that no match shows", "%s and %s", c.ID, c.With)
			} else if h.commute(x, y) && h.commute(b.record(e), a.record(with)) {
				m = mistake("an order of events that commute", "%s and %s", c.ID, c.With)
			} else {
				shared := h.ancestors(e).without(h.ancestors(e).without(h.ancestors(with)))
				return []split{{past: shared}}, nil
			}
		}
	}
	return nil, m
}

// mayMatchSooner reports whether two lineages really differed once they had applied the same events to a key, two of which
// are given, and whether that may be a match: what ties those events to later ones is a skip, which has no known place, or a lost record.
func (h *hearing) mayMatchSooner(p *pair, x, y int) bool {
	if !slices.ContainsFunc(p.of[x].events.list(), func(e int) bool {
		return slices.ContainsFunc(p.sides[:], func(l *lineage) bool { return !h.kept(l.steps[l.at[e]]) })
	}) {
		return false
	}
	loose := h.newPair(p.sides, h.kept).of[x]
	return slices.ContainsFunc(p.keys(x), func(key string) bool {
		if loose != nil && slices.ContainsFunc(loose.cells, func(c *cell) bool { return c.key == key && c.clean() }) {
			return false // the records that are kept tie them too
		}
		var uses [2][]step
		for side, l := range p.sides {
			uses[side] = slices.DeleteFunc(slices.Clone(l.steps), func(s step) bool { return s.Moment == nil || s.event == none || s.Record.Change(key) == nil })
		}
		var held [2]events
		for i := range min(len(uses[0]), len(uses[1])) {
			held[0].add(uses[0][i].event)
			if held[1].add(uses[1][i].event); held[0].equal(&held[1]) && held[0].has(x) && held[0].has(y) {
				return !bytes.Equal(uses[0][i].Record.Change(key).After, uses[1][i].Record.Change(key).After)
			}
		}
		return false
	})
}

func (h *hearing) recognizeDrift(c *report.Culprit) (meant []split, m *Mistake) {
	if c.ID != nil {
		return nil, mistake("malformed", "no event is to blame for a drift")
	}
	if (h.room.OwnHash || h.room.OwnHashOnChecks) && len(c.Keys) == 0 && (h.ownHashShowsDrift(c) || h.outvoted(c)) {
		return []split{{}}, nil
	}
	if h.Late && h.beganApart(c) || h.Merged && h.mergedApart(c) || h.outvotedAtItsOpening(c) || h.loadedAnUnsentFault(c) {
		return []split{{}}, nil
	}
	faults := h.faults(func(f *fault) bool { return f.kind == report.Drift })
	const innocent = "an innocent replica for drift"
	for _, sieve := range []struct {
		class string
		keeps func(*fault) bool
	}{
		{"a false drift", func(*fault) bool { return true }},
		{"wrong keys for drift", func(f *fault) bool {
			keyed := isEvent(f.shown) && !f.atStart && h.seesStart() && len(f.carriers) == 0 && h.room.Whole == 0 // its own log gives the key
			keyed = keyed && !h.awaitsEarlierValue(f)
			return len(c.Keys) == 0 && !keyed || slices.Contains(c.Keys, f.keys[0])
		}},
		{innocent, func(f *fault) bool { return len(h.suspects(f, c.Replica)) > 0 || h.leavesOpen(f, c.Replica) }},
		{"a drift in another place", func(f *fault) bool {
			return h.leavesOpen(f, c.Replica) || h.unsourced(f) || c.Between != nil && slices.ContainsFunc(h.suspects(f, c.Replica), func(m *sim.Moment) bool {
				around := func(pos history.Pos) bool { return c.Between[0] <= pos && pos < c.Between[1] }
				return around(m.After) || isHashless(m) && around(m.Record.Pos) // the next before stands for it
			})
		}},
		{"no split, though drift", func(f *fault) bool {
			if c.Replica == "" && h.opensUnequal(f) {
				return true
			}
			return h.divides(f) || len(c.Keys) == 0 && h.twinIsLost(f) || slices.ContainsFunc(h.faults(func(g *fault) bool { return g.planted == f.planted }), func(g *fault) bool {
				return g.mingled(f, h.seesAll()) && (g.masks(g.step) || !h.seesAll()) ||
					slices.ContainsFunc(g.carriers, func(m *sim.Moment) bool {
						return slices.ContainsFunc(slices.Collect(maps.Keys(c.Positions)), func(shown string) bool { return c.Replica == "" && h.mayCopy(m, shown) }) || h.mayCopy(m, c.Replica)
					})
			})
		}},
	} {
		kept := slices.DeleteFunc(slices.Clone(faults), func(f *fault) bool { return !sieve.keeps(f) })
		switch {
		case len(kept) > 0:
			faults = kept
		case c.Replica == "" && sieve.class == innocent && slices.ContainsFunc(faults, h.divides):
			return nil, miss("no replica for a drift that its own log shows", "%v", c.Keys)
		default:
			return nil, mistake(sieve.class, "%v on %q", c.Keys, c.Replica)
		}
	}
	for _, f := range faults {
		for _, g := range h.showings(f) {
			s := split{fault: f}
			if e := g.lineage.steps[g.step].event; e != none && !g.atStart {
				s.past = h.ancestors(e)
			} else if !isEvent(g.shown) && !g.atStart {
				s.past = g.held
			}
			meant = append(meant, s)
		}
	}
	return meant, nil
}

// mayCopy reports whether a restore that may go on from its own log may as well have left that behind, for a snapshot of another replica's.
func (h *hearing) mayCopy(restore *sim.Moment, source string) bool {
	cut := h.cut(restore)
	return restore.Replica != source && h.mayRestart(restore) != nil &&
		slices.ContainsFunc(h.room.Moments[source], func(m *sim.Moment) bool { return h.cut(m).equal(cut) })
}

// suspects returns the moments on a replica that a drift may be put down to. No log can tell whether one came
// before or with a snapshot whose source logged no check. Then another replica that loads it isn't convicted.
func (h *hearing) suspects(f *fault, replica string) []*sim.Moment {
	traced := !h.unsourced(f) && !h.lostDrift(f)
	return slices.DeleteFunc(append(h.carriers(f), f.planted), func(m *sim.Moment) bool {
		return m.Replica != replica || traced && m != f.planted && loadsUnchecked(m)
	})
}

// leavesOpen reports whether a drift that its own log doesn't show may be given with this replica:
// none, or the one that all the others agree against.
func (h *hearing) leavesOpen(f *fault, replica string) bool {
	if replica == "" {
		before := lastRecord(f.planted.Prev) // a drift just after a restore with no hash leaves the records of one in its snapshot
		if before != nil && isHashless(before) && (before.Record.Extra.From.Pos == 0 || loadsUnchecked(before)) {
			return true
		}
		inASnapshot := h.changedByTwoLoaders(f) || f.followsAChangedLoad() || h.unsourced(f) || slices.ContainsFunc(f.carriers, loadsUnchecked)
		return f.atStart || inASnapshot || h.growing() && len(f.carriers) > 0 || h.unwitnessed(f)
	}
	others := map[string]bool{}
	for _, l := range h.compared {
		if l.replica != replica {
			others[l.replica] = others[l.replica] || l.hasLike(f)
		}
	}
	return (f.atStart || h.unwitnessed(f)) && len(others) >= 2 && !slices.Contains(slices.Collect(maps.Values(others)), false)
}

// loadsUnchecked reports whether a restore loads another replica's snapshot, of which no check gave the hash. A drift may then be either's.
func loadsUnchecked(restore *sim.Moment) bool {
	taken := lastRecord(restore.Prev)
	return taken != nil && taken.Replica != restore.Replica && (isEvent(taken) || isRestore(taken) || isHashless(taken))
}

// ownHashShowsDrift reports whether a lineage of the replica, or with none any, drifted before a record whose own hash could show it.
// On a replica that is named, it did so by the end of the place that is given.
func (h *hearing) ownHashShowsDrift(c *report.Culprit) bool {
	return slices.ContainsFunc(h.compared, func(l *lineage) bool {
		at := slices.IndexFunc(l.steps, func(s step) bool { return s.Moment != nil && s.Fault == sim.Drift })
		return at >= 0 && slices.ContainsFunc(l.steps[at:], func(s step) bool {
			return ownHash(s.Moment) != "" && (c.Replica == "" || s.Replica == c.Replica && c.Between != nil && s.Record.Pos == c.Between[1])
		})
	})
}

// outvoted reports whether all the other replicas, at least two, have a drift that only own hashes show. With no
// "from", nothing says that one had it from another, and the records are those of a room in which this one drifted.
// The report must give both readings.
func (h *hearing) outvoted(c *report.Culprit) bool {
	others := slices.DeleteFunc(slices.Clone(h.compared), func(l *lineage) bool { return l.replica == c.Replica || !l.mayBeInUse })
	voices, untraced := map[string]bool{}, !h.room.From
	for _, l := range others {
		voices[l.replica] = true
		untraced = untraced || h.merges(l) || len(h.sinceCapture(l)) < len(l.steps) // neither a merge nor a late opening has a "from"
	}
	if len(voices) < 2 {
		return false
	}
	if c.Replica != "" && (!slices.Contains(c.Readings, report.OrSharedFault) || !h.hashesAgreeAgainst(c, others)) {
		return false
	}
	return all(others, h.driftedUnseenByItself) || untraced && all(others, func(l *lineage) bool { return l.hidesDrift })
}

// hashesAgreeAgainst reports whether the voters that have a record at the cut where a drift shows all give one other own hash there.
func (h *hearing) hashesAgreeAgainst(c *report.Culprit, voters []*lineage) bool {
	shown := h.room.At(history.Place{Replica: c.Replica, Pos: c.Between[1]})
	var ballots [][]string
	for _, l := range voters {
		var hashes []string
		for _, s := range l.steps {
			if s.Moment != nil && s.Record != nil && s.Record.Extra != nil && h.cut(s.Moment).equal(h.cut(shown)) {
				hashes = append(hashes, s.Record.Extra.OwnHash)
			}
		}
		if hashes != nil {
			ballots = append(ballots, hashes)
		}
	}
	return slices.ContainsFunc(slices.Concat(ballots...), func(hash string) bool {
		return hash != shown.Record.Extra.OwnHash && all(ballots, func(hashes []string) bool { return slices.Contains(hashes, hash) })
	})
}

// driftedUnseenByItself reports whether a lineage's own replica had a drift that no record so far shows, but for its own hash.
// Several that do so alike leave the records of one drift, on the replica that didn't.
func (h *hearing) driftedUnseenByItself(l *lineage) bool {
	return slices.ContainsFunc(l.steps, func(s step) bool {
		if s.Moment == nil || s.Fault != sim.Drift || s.Replica != l.replica {
			return false
		}
		if h.growing() && int(s.After) >= h.sent[s.Replica] { // it is yet to come
			return false
		}
		return !slices.ContainsFunc(l.faults, func(f *fault) bool { return f.planted == s.Moment && (!h.growing() || isSent(f.shown, h.sent)) })
	})
}
