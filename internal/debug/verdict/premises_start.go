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
	root := f.unstarted(found.Shown())
	if found.Kind != judge.Skip || root == nil {
		return nil, nil
	}
	s := &startSearch{findings: f, root: root, life: f.extent.At(found.Shown())}
	for _, proves := range []func(*finding) (bool, error){s.cameLater, s.valuesShowTheLack, s.hashShowsEmptyStart} {
		if proved, err := proves(found); proved || err != nil {
			return nil, err
		}
	}
	return s.refuse("replica %q may have applied event %s before its log began", root.Begins.Replica, found.ID), nil
}

// beganEmpty is the premise of a drift from the empty state, or from the own hash of that.
func (f *findings) beganEmpty(found *finding) (*refusal, error) {
	for side, at := range found.At {
		root := f.unstarted(at)
		if root == nil || !driftsFromTheStart(found.Split, side, root) {
			continue
		}
		s := &startSearch{findings: f, root: root, life: f.extent.At(at)}
		if f.capturedLate() {
			return s.refuse("replica %q may not have been empty when its log began", root.Begins.Replica), nil
		}
		id, err := s.mayHaveHad(found)
		if err != nil {
			return nil, err
		} else if id.Seq != 0 {
			return s.refuse("replica %q may have applied event %s before its log began", root.Begins.Replica, id), nil
		}
	}
	return nil, nil
}

// driftsFromTheStart reports whether one side's drift is held against no record, but only against its root's being empty.
func driftsFromTheStart(s *judge.Split, side int, root *lineage.Life) bool {
	switch {
	case s.Kind == judge.OwnDrift:
		return s.Agreed[side] == root.Begins && root.Start == timeline.Born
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
		if !root.Attached || root.Start == timeline.Restored {
			continue
		}
		hashed, err := f.hashedInRange(e)
		if err != nil {
			return nil, err
		} else if !hashed {
			return earlier("replica %q has gone on from events that its log doesn't hold, so it may have begun with any state: "+
				"a check on each replica settles it, once all have the events before those", root.Begins.Replica), nil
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
	return nil, nil
}
