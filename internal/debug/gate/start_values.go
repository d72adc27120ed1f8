package gate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file asks whether events from before a log began could have left what looks like a drift from the empty state.

// startStates is how many values, or hashes, that search follows.
const startStates = 1 << 10

// mayHaveHad returns an event that would help explain a drift, had the replica applied it before its log began, or nothing.
func (s *startSearch) mayHaveHad(drift *finding.Finding) (history.ID, error) {
	events, unread, err := s.mayPrecede(drift)
	if unread.Seq != 0 || err != nil {
		return unread, err
	}
	if life := s.Extent.At(drift.Shown()); drift.Kind == judge.Drift && life.Source != nil && life.Root() == s.root {
		first, err := life.First() // a restore's cut would have them
		if err != nil {
			return history.ID{}, err
		}
		events = slices.DeleteFunc(events, func(e *timeline.Entry) bool { return !first.Cut.Has(e.Dot) })
	}
	if len(drift.Keys) > 0 {
		events = slices.DeleteFunc(events, func(e *timeline.Entry) bool { return !facts.Touches(e, drift.Keys) })
	}
	if len(events) == 0 {
		return history.ID{}, nil
	}
	var explained bool
	if replayable := drift.Kind == judge.Drift && !events[0].Whole(); replayable {
		explained, err = s.couldLeave(events, drift)
	} else {
		events, err = s.withoutRefuted(events, drift)
		explained = len(events) > 0
	}
	if !explained || err != nil {
		return history.ID{}, err
	}
	return s.Origins.ID(events[0].Dot), nil
}

// mayPrecede returns records of the events that may precede the log: they have no captured ancestor, and either never
// come, or may be repeats when they do. It gives up at one that can't be read, and returns that as unread.
func (s *startSearch) mayPrecede(drift *finding.Finding) (events []*timeline.Entry, unread history.ID, _ error) {
	if err := s.captureAfterOpening(); err != nil {
		return nil, unread, err
	}
	captured, applied := s.captured, s.captured.Union(s.early)
	events, err := s.possibleRepeats(drift)
	if err != nil {
		return nil, unread, err
	}
	// Those are all the repeats that matter. So no other captured event needs a test, which would read one for each lacked origin.
	repeats := history.NewCut(s.Origins)
	for _, e := range events {
		repeats.Add(e.Dot)
	}
	s.captured = captured.Without(repeats)
	s.fresh, s.follows = s.captured, nil
	firsts, heard, err := s.firstLacked(applied)
	if err != nil {
		return nil, unread, err
	}
	for _, first := range firsts {
		for dot := s.Origins.Dot(first); !captured.Has(dot); dot.Seq++ {
			if s.early.Has(dot) { // it may have come late, after its origin's next
				continue
			}
			follows, err := s.followsStart(dot)
			if err != nil || s.limit != "" {
				return nil, s.Origins.ID(dot), err
			} else if follows {
				break
			}
			event, err := s.recordOf(dot)
			if err != nil || event == nil && heard.Has(dot) {
				return nil, s.Origins.ID(dot), err
			} else if event == nil { // the origin's events end here
				break
			}
			events = append(events, event)
		}
	}
	return events, unread, nil
}

// possibleRepeats returns the root's records that have no captured ancestor, and look like a redelivery or a duplicate
// on a key that the log first finds written. For a drift with keys, only those keys count.
func (s *startSearch) possibleRepeats(drift *finding.Finding) (events []*timeline.Entry, _ error) {
	from, to, err := s.usesOf(drift)
	if err != nil || from > to {
		return nil, err
	}
	before, err := s.root.Log.ProgressAt(from - 1)
	if err != nil {
		return nil, err
	}
	last, err := s.root.Last()
	if err != nil {
		return nil, err
	}
	applied, written := before.Cut.Clone(), map[string]bool{}
	// Each captured event descends from its origin's first. So if none of those is a repeat, no later record matters.
	awaited := map[history.Dot]bool{}
	for first := range last.Cut.Without(applied).Without(s.early).Firsts() {
		awaited[first] = true
	}
	early := s.early.CountOutside(applied)
	for e, err := range s.root.Log.Scan(from, to) {
		if err != nil || early == 0 && len(awaited) == 0 {
			return events, err
		}
		inherited := false
		for _, c := range e.Changes {
			if _, used := written[c.Key]; !used && (len(drift.Keys) == 0 || slices.Contains(drift.Keys, c.Key)) {
				written[strings.Clone(c.Key)] = facts.HashFound(e, c.Key) != 0
			}
			inherited = inherited || written[c.Key]
		}
		if e.Kind != history.Event || !applied.Add(e.Dot) {
			continue
		}
		if s.early.Has(e.Dot) {
			early--
		}
		delete(awaited, e.Dot)
		if !inherited || e.Changed() && slices.ContainsFunc(facts.ParentsOf(e), applied.Has) {
			continue
		}
		if !s.early.Has(e.Dot) {
			if follows, err := s.descends(e); err != nil {
				return nil, err
			} else if follows {
				continue
			}
		}
		events = append(events, e)
		if next := (history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq + 1}); last.Cut.Reaches(next) && !applied.Has(next) {
			awaited[next] = true
		}
	}
	return events, nil
}

// usesOf returns the range of the root's records that give the keys of a drift from the empty state. With no keys that is all.
func (s *startSearch) usesOf(drift *finding.Finding) (from, to history.Pos, _ error) {
	if len(drift.Keys) == 0 {
		return s.root.FirstRecord(), s.root.End, nil
	}
	from = s.root.FirstRecord()
	if s.Extent.At(drift.Shown()) == s.root {
		from = drift.Shown().Pos
	}
	for _, key := range drift.Keys {
		last, err := s.Extent.Left(key, s.root.Place(s.root.End))
		if err != nil {
			return 0, 0, err
		}
		to = max(to, last.At.Pos)
	}
	return from, to, nil
}

// firstLacked lists each origin's first event that the life never applies, of those that were around by the life's end.
// Heard has the events that its records mention.
func (s *startSearch) firstLacked(applied *history.Cut) (firsts []history.ID, heard *history.Cut, _ error) {
	heard = applied.Filled()
	if check, _, err := s.FirstHash(); err != nil {
		return nil, nil, err
	} else if check != nil {
		claimed, err := history.ReadCut(s.Origins, check.Extra.Cut)
		if err != nil {
			return nil, nil, err
		}
		heard = heard.Union(claimed)
	}
	around, inUse := heard, slices.ContainsFunc(s.InUse, func(e *facts.End) bool { return e.Life.Begins == s.life.Begins })
	for _, e := range s.InUse {
		life, pos := e.Life, e.Life.End
		if !inUse {
			life, pos = e.Near(heard.Size())
		}
		there, err := life.Log.ProgressAt(pos)
		if err != nil {
			return nil, nil, err
		}
		around = around.Union(there.Cut)
	}
	for first := range around.Without(applied).Firsts() {
		firsts = append(firsts, s.Origins.ID(first))
	}
	slices.SortFunc(firsts, history.ID.Compare)
	return firsts, heard, nil
}

// withoutRefuted stands in for couldLeave where replay has nothing to go by. It drops the events that the root's records speak against.
func (s *startSearch) withoutRefuted(events []*timeline.Entry, drift *finding.Finding) ([]*timeline.Entry, error) {
	uses, err := s.firstUses(s.root, facts.KeysOf(events))
	if err != nil {
		return nil, err
	}
	last, err := s.root.Last()
	if err != nil {
		return nil, err
	}
	foundAbsent := func(c history.Change) bool {
		return len(c.After) > 0 && uses[c.Key] != nil && facts.HashFound(uses[c.Key], c.Key) == 0
	}
	return slices.DeleteFunc(events, func(e *timeline.Entry) bool {
		onlyHashes := drift.Kind == judge.OwnDrift || e.Whole() // so no value hints that it came ahead of its parent
		return slices.ContainsFunc(e.Changes, foundAbsent) || onlyHashes && slices.ContainsFunc(facts.ParentsOf(e), last.Cut.Has)
	}), nil
}

// couldLeave reports whether some choice among events, applied to the empty state, adds to its hash just what a drift did.
func (s *startSearch) couldLeave(events []*timeline.Entry, drift *finding.Finding) (bool, error) {
	keys := drift.Keys
	if len(keys) == 0 {
		keys = facts.KeysOf(events)
	}
	sums := map[uint64]bool{0: true}
	for _, key := range keys {
		values, complete, err := s.reachable(events, key)
		if err != nil {
			return false, err
		} else if !complete || len(sums)*len(values) > startStates {
			s.limit += fmt.Sprintf(", as far as replay of %d states shows", startStates)
			return true, nil
		}
		for _, sum := range slices.Collect(maps.Keys(sums)) {
			for value := range values {
				sums[sum+lineage.Hash(key, []byte(value))] = true
			}
		}
	}
	return sums[drift.Change], nil
}

// reachable returns the values that a choice among some events can leave in a key that was absent, and whether replay found them all.
// An event's other keys are taken as its record found them.
func (s *startSearch) reachable(events []*timeline.Entry, key string) (values map[string]bool, complete bool, _ error) {
	values = map[string]bool{"": true}
	for _, e := range events {
		i := slices.IndexFunc(e.Changes, func(c history.Change) bool { return c.Key == key })
		if i < 0 {
			continue
		}
		for _, value := range slices.Collect(maps.Keys(values)) {
			before := replay.Before(e)
			before[i] = replay.Value{Seen: append([]byte(nil), value...)}
			after, err := s.Replayer.Apply(e, before)
			if err != nil || after[i].Status != replay.Sure || len(values) > startStates {
				return nil, false, err
			}
			values[string(after[i].Seen)] = true
		}
	}
	return values, true, nil
}
