package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's premises about a log with no opening restore. Nothing says what its replica had applied before
// the first record. An event from then looks skipped, the value that it left looks like a drift, its redelivery looks
// misapplied, and a difference in a key that no record gives doesn't show at all.

// unstarted returns the root of a place's lineage if no restore says which events that began with, or else nil.
func (f *findings) unstarted(at history.Place) *lineage.Life {
	life := f.extent.At(at)
	if life == nil {
		return nil
	}
	if root := life.Root(); root.Attached || root.Start == timeline.Born {
		return root
	}
	return nil
}

// capturedLate reports whether some log is known to have begun in a running room. Then any with no opening restore may have.
func (f *findings) capturedLate() bool {
	return slices.ContainsFunc(f.extent.Lives, func(life *lineage.Life) bool { return life.Attached })
}

// lackedItAtTheStart is the premise of a skip that the replica hadn't applied the event before its log began.
func (f *findings) lackedItAtTheStart(found *finding) (*refusal, error) {
	s := f.searchStart(found.Shown())
	if found.Kind != judge.Skip || s == nil {
		return nil, nil
	}
	if proved, err := provesAny(found, s.restoreLackedIt, s.cameLater, s.valuesShowTheLack, s.hashShowsEmptyStart, s.equalWithoutIt); proved || err != nil {
		return nil, err
	}
	return s.refuseFor(found.ID), nil
}

// beganWithoutItsMark is the premise of a skip in a late log that first gives the event's keys once it has gone on without it.
// It must find one of them as it was before the event. Otherwise it may have had that before its log began, far ahead of a parent.
func (f *findings) beganWithoutItsMark(found *finding) (*refusal, error) {
	s := f.searchStart(found.Shown())
	if found.Kind != judge.Skip || s == nil || f.extent.At(found.Shown()) != s.root {
		return nil, nil
	}
	if marked, err := s.findsMarkOf(found); !marked || err != nil {
		return nil, err
	}
	if hinted, err := s.hintsAtLateStart(found); !hinted || err != nil {
		return nil, err
	}
	return s.refuseFor(found.ID), nil
}

// findsMarkOf reports whether the root first gives a skipped event's keys past the skip, and finds none as it was before that event.
func (s *startSearch) findsMarkOf(skip *finding) (bool, error) {
	event, err := s.retained(skip.At[1-skip.Side])
	if event == nil {
		return false, err
	}
	uses, err := firstUses(s.root, skip.Keys)
	if len(uses) == 0 || err != nil {
		return false, err
	}
	for key, use := range uses {
		if value := hashFound(use, key); use.Pos < skip.Shown().Pos || value == 0 || value == hashFound(event, key) {
			return false, nil
		}
	}
	return true, nil
}

// beganWithoutTheirMarks is beganWithoutItsMark for all the events that one record is the first to go on without.
// If the replica may have had one of them before its log began, it may have had the others too.
func (f *findings) beganWithoutTheirMarks(found *finding) (*refusal, error) {
	s := f.searchStart(found.Shown())
	if found.Kind != judge.Skip || s == nil {
		return nil, nil
	}
	opening, err := s.readOpening()
	if err != nil {
		return nil, err
	}
	foundWrittenLater := func(key string) bool { return opening.foundWritten[key] >= found.Shown().Pos }
	for _, other := range f.all {
		sibling := other != found && other.Kind == judge.Skip && other.Shown() == found.Shown()
		if !sibling || !slices.ContainsFunc(other.Keys, foundWrittenLater) {
			continue
		}
		if r, err := f.beganWithoutItsMark(other); r != nil || err != nil {
			return s.refuseFor(found.ID), err
		}
	}
	return nil, nil
}

// beganEmpty is the premise of a drift from the empty state, or from the own hash of that.
func (f *findings) beganEmpty(found *finding) (*refusal, error) {
	for side, at := range found.At {
		s := f.searchStart(at)
		if s == nil || !driftsFromTheStart(found.Split, side, s.root) {
			continue
		}
		if f.capturedLate() {
			return s.refuse("replica %q may not have been empty when its log began", s.root.Begins.Replica), nil
		}
		// Two whole states' first hashes say for themselves that they began unequal.
		if whole, err := s.root.Whole(); err != nil || whole && found.Kind == judge.UnequalStart {
			return nil, err
		}
		if r, err := s.doubtEmpty(found); r != nil || err != nil {
			return r, err
		}
		// If the other side began with a value too, it may be the one that had an event more.
		seen := found.sightings[0]
		other := f.searchStart(seen.incident.Sides[count(seen.At[0] == at)])
		if other == nil {
			continue
		}
		if held, err := other.beganWith(found.Keys, history.Place{}); err != nil {
			return nil, err
		} else if held {
			return other.doubtEmpty(found)
		}
	}
	return nil, nil
}

// sourceBeganEmpty is the premise of a drift that only a snapshot's hash shows, if that is the first hash of its source's state.
// A source that finds a value which it hasn't written may have begun with more, in keys that no record gives.
func (f *findings) sourceBeganEmpty(found *finding) (*refusal, error) {
	s := f.searchStart(found.Shown())
	if s == nil {
		return nil, nil
	}
	if first, err := s.atFirstSnapshot(found); !first || err != nil {
		return nil, err
	}
	if proved, err := s.hashShowsEmptyStart(found); proved || err != nil {
		return nil, err
	}
	if opening, err := s.readOpening(); !opening.occupied || err != nil {
		return nil, err
	}
	return s.refuse("replica %q may not have been empty when its log began", s.root.Begins.Replica), nil
}

// atFirstSnapshot reports whether a drift has no key, and shows at a restore of the root's state from before any check of that.
func (s *startSearch) atFirstSnapshot(drift *finding) (bool, error) {
	life := s.extent.At(drift.Shown())
	if drift.Kind != judge.Drift || len(drift.Keys) > 0 || life.Begins != drift.Shown() || life.Source != s.root {
		return false, nil
	}
	check, _, err := s.firstHash()
	if check == nil {
		return err == nil && life.From.Pos <= firstRecords, err
	}
	return check.Pos > life.From.Pos, err
}

// doubtEmpty returns the refusal of a drift that some event from before the log would explain, or nil.
func (s *startSearch) doubtEmpty(drift *finding) (*refusal, error) {
	id, err := s.mayHaveHad(drift)
	if id.Seq == 0 || err != nil {
		return nil, err
	}
	return s.refuseFor(id), nil
}

// noRedelivery is the premise of a split with a record that changed nothing. That was right, if the replica had applied the event before its log began.
func (f *findings) noRedelivery(found *finding) (*refusal, error) {
	if !slices.Contains([]judge.Kind{judge.Misapplied, judge.Disputed, judge.Order}, found.Kind) {
		return nil, nil
	}
	for i, at := range slices.Concat(found.At[:], found.WithAt[:]) {
		side, s := i%2, f.searchStart(at)
		if s == nil || clears(found.Split, side) {
			continue
		}
		e, err := f.retained(at)
		if err != nil {
			return nil, err
		} else if e == nil || e.Changed() {
			continue
		}
		if again, err := s.mayBeRedelivery(e, found, found.At[1-side]); again || err != nil {
			return s.refuseFor(f.origins.ID(e.Dot)), err
		}
	}
	return nil, nil
}

// mayBeRedelivery reports whether the lineage began with what an ignored event may have left, and that has no captured ancestor.
func (s *startSearch) mayBeRedelivery(e *timeline.Entry, found *finding, other history.Place) (bool, error) {
	if found.Kind == judge.Order && e.Whole() && !s.root.Attached { // the reducer does nothing there either
		return false, nil
	}
	// A redelivery leaves no difference. Where one lasts, it takes a value that only this side began with, and a late log has those everywhere.
	if s.root.Attached && !s.healed(found) {
		return false, nil
	}
	marked, err := s.findsItsOwnMark(e)
	if err != nil {
		return false, err
	} else if marked || s.healed(found) && !e.Whole() {
		other = history.Place{}
	}
	if held, err := s.beganWith(found.Keys, other); !held || err != nil {
		return false, err
	}
	if _, err := s.captureAfterOpening(); err != nil {
		return false, err
	}
	follows, err := s.descends(e)
	return !follows, err
}

// findsItsOwnMark reports whether a record finds in some key just what its event leaves in the empty state.
func (s *startSearch) findsItsOwnMark(e *timeline.Entry) (bool, error) {
	for _, c := range e.Changes {
		if e.Whole() || len(c.Before) == 0 {
			continue
		}
		values, _, err := s.reachable([]*timeline.Entry{e}, c.Key)
		if err != nil || values[string(c.Before)] {
			return err == nil, err
		}
	}
	return false, nil
}

// matchedInTruth is the premise of an order split that has healed, in a log that began late. That may have had an
// event which the other side applies only afterwards, and then the two never differed with the same events.
func (f *findings) matchedInTruth(found *finding) (*refusal, error) {
	if found.Kind != judge.Order || !f.healed(found) {
		return nil, nil
	}
	for side, at := range found.At {
		s, other := f.searchStart(at), found.At[1-side]
		if s == nil || !s.root.Attached || f.extent.At(other) == nil {
			continue
		}
		uncaptured, err := s.root.LackedFirsts()
		if err != nil {
			return nil, err
		}
		then, err := f.extent.At(other).Log.ProgressAt(other.Pos)
		if err != nil {
			return nil, err
		}
		last, err := f.extent.At(other).Last()
		if err != nil {
			return nil, err
		}
		if last.Cut.Without(then.Cut).Intersect(uncaptured).Size() > 0 {
			return s.refuse("replica %q may have begun with events that %q applied only after %s", at.Replica, other.Replica, found.ID), nil
		}
	}
	return nil, nil
}

// driftsFromTheStart reports whether one side's drift is held against no record, but only against its root's being empty.
func driftsFromTheStart(s *judge.Split, side int, root *lineage.Life) bool {
	switch {
	case s.Kind == judge.OwnDrift:
		return s.Agreed[side] == root.Begins && root.Start == timeline.Born
	case s.Kind == judge.UnequalStart:
		return root.Start == timeline.Born
	case s.Kind != judge.Drift || s.Side != side:
		return false
	case len(s.Keys) == 0: // only a hash shows it
		return s.Since[side] == 0 && s.At[side].Replica == root.Begins.Replica
	}
	return s.Left.Replica == ""
}

// doubtEquality returns the refusal to call the lineages in use equal, if one began in a running room
// and no hash of its whole state could be compared. It may differ in any key that its records don't give.
func (f *findings) doubtEquality() (*refusal, error) {
	for _, e := range f.inUse {
		root := e.life.Root()
		if !root.Attached || root.Start == timeline.Restored || unwritten(e.place()) {
			continue
		}
		hashed, err := f.hashedInRange(e)
		if err != nil {
			return nil, err
		} else if !hashed {
			return earlier("replica %q has gone on from events that its log doesn't hold, so it may have begun with any state: "+
				"a check on each replica settles it, once all have the events before those", root.Begins.Replica), nil
		}
		if r, err := f.doubtBehind(e); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// doubtBehind returns the refusal to call a late lineage behind by an event that follows none of its own.
// It may have had that before its log began, and then the two weren't compared at the same events.
func (f *findings) doubtBehind(e *end) (*refusal, error) {
	if e.life.Source != nil { // a restore has given its cut
		return nil, nil
	}
	own, err := f.cutOf(e)
	if err != nil {
		return nil, err
	}
	lacked := history.NewCut(f.origins)
	for _, other := range f.inUse {
		cut, err := f.cutOf(other)
		if err != nil {
			return nil, err
		}
		lacked = lacked.Union(cut.Without(own.Filled()))
	}
	s := f.searchStart(e.place())
	last, err := s.root.Last() // the pass's cut also has what the lineage is taken to have lost
	if err != nil {
		return nil, err
	}
	s.captured = last.Cut
	for _, first := range slices.SortedFunc(lacked.Firsts(), func(x, y history.Dot) int { return f.origins.ID(x).Compare(f.origins.ID(y)) }) {
		if follows, err := s.followsStart(first); !follows || err != nil {
			return s.refuseFor(f.origins.ID(first)), err
		}
	}
	return nil, nil
}

// hashedInRange reports whether a lineage has given its state's hash at events which all those in use have.
func (f *findings) hashedInRange(e *end) (bool, error) {
	last, err := f.retained(e.place())
	if err != nil {
		return false, err
	} else if last != nil && last.Whole() { // each such record has a hash
		return true, nil
	}
	i := slices.IndexFunc(f.gauges, func(check history.Place) bool { return e.life.Through(e.pos, check) })
	if i < 0 {
		return false, nil
	}
	// That hash may or may not take in a drift, so the pass no longer goes by it.
	drifted := func(found *finding) bool { return found.Kind == judge.Drift && e.life.Through(e.pos, found.Shown()) }
	if slices.ContainsFunc(f.all, drifted) && !f.checkedEqual(e) {
		return false, nil
	}
	checked, err := f.extent.cutAt(f.gauges[i].Replica, f.gauges[i].Pos)
	if err != nil {
		return false, err
	}
	for _, other := range f.inUse {
		if unwritten(other.place()) {
			continue
		}
		cut, err := f.cutOf(other)
		if err != nil || !cut.Filled().Contains(checked) {
			return false, err
		}
	}
	return true, nil
}

// doubtRank returns the refusal to call a split the earliest, if it may descend from an event that a late log ignored.
// That was right if the replica had the event before its log began, and is otherwise an earlier split.
func (f *findings) doubtRank(first *finding) (*refusal, error) {
	var before *history.Cut
	for _, ignored := range f.ignored {
		compared := slices.ContainsFunc(f.extent.ends, func(e *end) bool { return e.life.Through(e.pos, ignored.At) })
		if !compared {
			continue
		}
		older, err := f.beforeRange(ignored.At)
		if before == nil && err == nil {
			before, err = f.ancestry(first)
		}
		if err != nil {
			return nil, err
		}
		if !older && before.Has(f.origins.Dot(ignored.ID)) {
			return earlier("replica %q ignored event %s at position %d, which is an earlier split unless it had applied that before its log began: an opening restore settles it",
				ignored.At.Replica, ignored.ID, ignored.At.Pos), nil
		}
	}
	return f.doubtMaskedRepeats(first)
}
