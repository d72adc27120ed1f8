package gate

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file proves that an event came after a log began: it descends from one whose first delivery the log holds.

// ancestorLookups is how many events are looked up in search of such an ancestor. Then the search proves nothing, and its refusal names the limit.
const ancestorLookups = 1 << 10

// A repeatTest reports whether a lineage's first record of an event may repeat a delivery from before its log.
type repeatTest func(*timeline.Entry) (bool, error)

// capture begins a search for an ancestor among some of the lineage's events. A repeat doesn't count, since its descendants may precede the log too.
func (s *startSearch) capture(events *history.Cut, repeats repeatTest) {
	s.captured, s.repeats, s.fresh, s.early, s.follows = events, repeats, history.NewCut(s.Origins), nil, nil
}

// captureAfterOpening captures all that the life applies but its early events.
func (s *startSearch) captureAfterOpening() error {
	early, err := s.earlyEvents()
	if err != nil {
		return err
	}
	last, err := s.life.Last()
	if err != nil {
		return err
	}
	s.capture(last.Cut.Without(early), s.mayBeIgnoredRepeat)
	s.early = early
	return nil
}

// earlyEvents returns those that the root applies until it has surely run for a hole's grace.
func (s *startSearch) earlyEvents() (*history.Cut, error) {
	if s.root.End < s.root.FirstRecord() {
		return history.NewCut(s.Origins), nil
	}
	first, err := s.root.Log.At(s.root.FirstRecord())
	if err != nil {
		return nil, err
	}
	end, err := scope.EndOfGrace(first, s.root.End)
	if err != nil {
		return nil, err
	}
	then, err := s.root.Log.ProgressAt(end)
	if err != nil {
		return nil, err
	}
	return then.Cut, nil
}

// mayBeIgnoredRepeat reports whether a record of the root's changed nothing in a key that the log began with, as a redelivery does.
func (s *startSearch) mayBeIgnoredRepeat(e *timeline.Entry) (bool, error) {
	if e.Changed() || !s.inRoot(e) {
		return false, nil
	}
	return s.usesAFirstValue(e)
}

// mayBeDuplicate reports whether a record of the root's changed such a key, and follows no record of the log, as a duplicate of an earlier event does.
func (s *startSearch) mayBeDuplicate(e *timeline.Entry) (bool, error) {
	if !e.Changed() || !s.inRoot(e) {
		return false, nil
	}
	before, err := s.root.Log.ProgressAt(e.Pos - 1)
	if err != nil || slices.ContainsFunc(facts.ParentsOf(e), before.Cut.Has) {
		return false, err
	}
	return s.usesAFirstValue(e)
}

func (s *startSearch) inRoot(e *timeline.Entry) bool {
	return s.Extent.At(history.Place{Replica: e.Log.Replica, Pos: e.Pos}) == s.root
}

func (s *startSearch) usesAFirstValue(e *timeline.Entry) (bool, error) {
	values, err := s.firstValues(facts.KeysOf([]*timeline.Entry{e}))
	return len(values) > 0, err
}

// anyCaptured reports whether one of some events, or an earlier one of their origins, is captured and no repeat. They are sought near a position, unless that is zero.
func (s *startSearch) anyCaptured(near history.Pos, events ...history.Dot) (bool, error) {
	if slices.ContainsFunc(events, s.fresh.Has) { // that spares a cut, which may have thousands of origins
		return true, nil
	}
	ancestors := history.NewCut(s.Origins)
	for _, dot := range events {
		ancestors.AddThrough(dot)
	}
	for ancestors.Intersect(s.fresh).Size() == 0 {
		// The events themselves come first, since their records are the nearest.
		untested := slices.AppendSeq(slices.Clone(events), ancestors.Intersect(s.captured).Firsts())
		i := slices.IndexFunc(untested, s.captured.Has)
		if i < 0 {
			return false, nil
		}
		if i >= len(events) {
			near = 0
		}
		if err := s.testCaptured(untested[i], near); err != nil {
			return false, err
		}
	}
	return true, nil
}

// testCaptured finds a captured event fresh, or takes it out of the captured ones.
func (s *startSearch) testCaptured(dot history.Dot, near history.Pos) error {
	record, err := s.recordIn(s.life, dot, near)
	repeat := false
	if record != nil && record.Kind == history.Event {
		repeat, err = s.repeats(record)
	}
	if err != nil {
		return err
	} else if !repeat {
		s.fresh.Add(dot)
		return nil
	}
	event := history.NewCut(s.Origins)
	event.Add(dot)
	s.captured = s.captured.Without(event)
	return nil
}

// followsStart reports whether an event descends from a captured one.
func (s *startSearch) followsStart(dot history.Dot) (bool, error) {
	if s.early != nil && s.early.Has(dot) { // its ancestors are no later, and may be thousands
		return false, nil
	}
	if dot.Seq > 1 { // its origin's previous event is a parent, which needs no lookup of its own record
		if follows, err := s.anyCaptured(0, history.Dot{Origin: dot.Origin, Seq: dot.Seq - 1}); follows || err != nil {
			return follows, err
		}
	}
	if follows, known := s.follows[dot]; known {
		return follows, nil
	} else if s.follows == nil {
		s.follows = map[history.Dot]bool{}
	} else if len(s.follows) == ancestorLookups {
		s.limit = fmt.Sprintf(", as far as the %d ancestors that are looked up show", ancestorLookups)
		return false, nil
	}
	s.follows[dot] = false // so that parents which name each other can't hold it up
	event, err := s.recordOf(dot)
	if event == nil {
		return false, err
	}
	follows, err := s.descends(event)
	s.follows[dot] = follows
	return follows, err
}

// descends is followsStart for an event whose record is at hand.
func (s *startSearch) descends(event *timeline.Entry) (bool, error) {
	if s.captured.Size() == 0 {
		return false, nil
	}
	parents := facts.ParentsOf(event)
	if follows, err := s.anyCaptured(event.Pos, parents...); follows || err != nil {
		return follows, err
	}
	for _, parent := range parents {
		if follows, err := s.followsStart(parent); follows || err != nil {
			return follows, err
		}
	}
	return false, nil
}
