package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A search gives up after so much reading, and its refusal then names the limit.
const (
	firstRecords    = 1 << 14 // of a life, in search of its first check or its first use of a key
	ancestorLookups = 1 << 10 // events, in search of an ancestor that the lineage has applied
)

// startSearch looks for what the records prove about the start of a lineage with no opening restore.
type startSearch struct {
	*findings
	root, life *lineage.Life // where the lineage begins, and where it shows a split

	follows map[history.Dot]bool // the answers of followsStart so far
	limit   string               // that the search has run into
}

func (s *startSearch) refuse(format string, args ...any) *refusal {
	r := earlier(format, args...)
	r.detail += s.limit + ": an opening restore settles it, also an empty one"
	return r
}

// cameLater reports whether a skipped event descends from one that the lineage has a record of, where nothing hints at a late start.
// After such a hint that is too little: the record may be of a redelivery, or of a parent that came late.
func (s *startSearch) cameLater(skip *finding) (bool, error) {
	if s.capturedLate() || s.differedFromTheStart(nil) {
		return false, nil
	}
	event, err := s.retained(skip.At[1-skip.Side])
	if event == nil || event.Kind != history.Event {
		return false, err
	}
	return s.descends(event)
}

// valuesShowTheLack reports whether the lineage gives a key that a skipped event changes, and had nothing unexplained in it.
// The event would have left its mark there, had it come before the log began.
func (s *startSearch) valuesShowTheLack(skip *finding) (bool, error) {
	// The judge drops a late log's first differences if they pass, as they do where it had the event all along.
	if s.capturedLate() && s.healed(skip) {
		return false, nil
	}
	for _, key := range skip.Keys {
		if s.differedFromTheStart([]string{key}) {
			continue
		}
		erased, err := s.mayBeErased(skip, key)
		if err != nil {
			return false, err
		} else if erased {
			continue
		}
		if given, err := s.gives(key, skip.Shown()); given || err != nil {
			return given, err
		}
	}
	return false, nil
}

// gives reports whether some lineage through a place has a record of a key.
func (s *startSearch) gives(key string, through history.Place) (bool, error) {
	left, err := s.extent.Left(key, through)
	for _, e := range s.extent.ends {
		if err == nil && left.At.Pos == 0 && e.life.Through(e.pos, through) {
			left, err = s.extent.Left(key, e.place())
		}
	}
	return left.At.Pos > 0, err
}

// mayBeErased reports whether a skip that has healed may have been no more than a key's absence: an event that the lineage lacks removes the key.
func (s *startSearch) mayBeErased(skip *finding, key string) (bool, error) {
	if !s.healed(skip) {
		return false, nil
	}
	for _, other := range s.all {
		if other.Kind != judge.Skip || !slices.Contains(other.Keys, key) || s.unstarted(other.Shown()) != s.root {
			continue
		}
		event, err := s.retained(other.At[1-other.Side])
		if event == nil || len(lineage.After(event, key)) == 0 {
			return true, err
		}
	}
	return false, nil
}

// differedFromTheStart reports whether the lineage may have begun with something that no record explains, in some keys or, given none, in any.
func (s *startSearch) differedFromTheStart(keys []string) bool {
	shows := func(seen sighting, side int) bool {
		if len(keys) > 0 && !overlap(seen.Keys, keys) {
			return false
		} else if seen.Kind == judge.Earlier {
			return s.root.Attached && s.unstarted(seen.incident.Sides[side]) == s.root
		}
		return s.unstarted(seen.At[side]) == s.root && driftsFromTheStart(seen.Split, side, s.root)
	}
	return slices.ContainsFunc(s.all, func(found *finding) bool {
		return slices.ContainsFunc(found.sightings, func(seen sighting) bool { return shows(seen, 0) || shows(seen, 1) })
	})
}

func overlap(keys, others []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(others, key) })
}

// hashShowsEmptyStart reports whether the first hash of the root's state, in a check or a snapshot,
// is the one that its records lead to from the empty state.
func (s *startSearch) hashShowsEmptyStart(*finding) (bool, error) {
	if s.root.Start != timeline.Born {
		return false, nil
	}
	for e, err := range s.root.Log.Scan(1, min(s.root.End, firstRecords)) {
		if err != nil {
			return false, err
		} else if e.Kind != history.Event {
			return s.runningHashIs(e, e.Pos-1)
		}
	}
	if s.root.End > firstRecords {
		s.limit += fmt.Sprintf(", and no check is among the %d first records that are searched", firstRecords)
		return false, nil
	}
	for _, copied := range s.root.Copies {
		restore, err := s.extent.Entry(copied.Begins)
		if err != nil {
			return false, err
		}
		if fits, err := s.runningHashIs(restore, copied.From.Pos); fits || err != nil {
			return fits, err
		}
	}
	return false, nil
}

func (s *startSearch) runningHashIs(stated *timeline.Entry, pos history.Pos) (bool, error) {
	running, err := s.root.Log.ProgressAt(pos)
	return err == nil && !stated.Whole() && running.State == stated.Extra.State, err
}

// mayHaveHad returns an event that would explain a drift from the empty state, had the replica applied it before its log began, or nothing.
func (s *startSearch) mayHaveHad(drift *finding) (history.ID, error) {
	explains := func(e *timeline.Entry) bool { return len(drift.Keys) == 0 || touches(e, drift.Keys) }
	for _, other := range s.all { // it got that event again, and rightly did nothing
		if other.Kind != judge.Misapplied || s.unstarted(other.Shown()) != s.root {
			continue
		}
		e, err := s.retained(other.Shown())
		if err != nil {
			return history.ID{}, err
		} else if e != nil && !e.Changed() && explains(e) {
			return other.ID, nil
		}
	}
	firsts, err := s.lackedFirsts()
	if err != nil {
		return history.ID{}, err
	}
	for _, id := range firsts {
		for dot := s.origins.Dot(id); ; dot.Seq++ {
			follows, err := s.followsStart(dot)
			if err != nil || s.limit != "" {
				return s.origins.ID(dot), err
			}
			event, err := s.recordOf(dot)
			if err != nil {
				return history.ID{}, err
			} else if follows || event == nil {
				break
			} else if explains(event) {
				return s.origins.ID(dot), nil
			}
		}
	}
	return history.ID{}, nil
}

// lackedFirsts lists the origins' first events that the life never applies, and that another lineage had by its end.
func (s *startSearch) lackedFirsts() (firsts []history.ID, _ error) {
	last, err := s.life.Last()
	if err != nil {
		return nil, err
	}
	inUse := slices.ContainsFunc(s.inUse, func(e *end) bool { return e.life.Begins == s.life.Begins })
	others := last.Cut.Filled()
	for _, e := range s.inUse {
		life, pos := e.life, e.life.End
		if !inUse {
			life, pos = e.near(last.Cut.Filled().Size())
		}
		there, err := life.Log.ProgressAt(pos)
		if err != nil {
			return nil, err
		}
		others = others.Union(there.Cut)
	}
	lacked := history.NewCut(s.origins)
	for first := range others.Without(last.Cut).Firsts() {
		if first.Seq == 1 {
			lacked.Add(first)
		}
	}
	late, err := s.sequel().Applies(s.life, lacked)
	if err != nil {
		return nil, err
	}
	for first := range lacked.Without(late).Firsts() {
		firsts = append(firsts, s.origins.ID(first))
	}
	slices.SortFunc(firsts, history.ID.Compare)
	return firsts, nil
}

// followsStart reports whether an event that the life lacks descends from one that it has applied.
func (s *startSearch) followsStart(dot history.Dot) (bool, error) {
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
	last, err := s.life.Last()
	if err != nil {
		return false, err
	}
	// An origin's first event is an ancestor of all its others, and saves walking through those.
	var firsts, parents []history.Dot
	for _, parent := range append(slices.Clone(event.ParentDots), history.Dot{Origin: event.Dot.Origin, Seq: event.Dot.Seq - 1}) {
		if parent.Seq > 0 {
			firsts, parents = append(firsts, history.Dot{Origin: parent.Origin, Seq: 1}), append(parents, parent)
		}
	}
	ancestors := append(firsts, parents...)
	if slices.ContainsFunc(ancestors, last.Cut.Has) {
		return true, nil
	}
	for _, ancestor := range ancestors {
		if follows, err := s.followsStart(ancestor); follows || err != nil {
			return follows, err
		}
	}
	return false, nil
}

// recordOf returns some lineage's record of an event, or nil.
func (s *startSearch) recordOf(dot history.Dot) (*timeline.Entry, error) {
	for _, e := range s.extent.ends {
		last, err := e.life.Last()
		if err != nil {
			return nil, err
		} else if !last.Cut.Has(dot) {
			continue
		}
		at, err := locate(e.life, s.origins.ID(dot), e.life.Base)
		if err != nil {
			return nil, err
		} else if at.Pos > 0 {
			return s.retained(at)
		}
	}
	return nil, nil
}
