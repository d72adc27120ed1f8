package verdict

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file proves a skip in a late log by the values at a match just before it.

// equalWithoutIt is equalBeforeIt for a skip that may have healed.
func (s *startSearch) equalWithoutIt(skip *finding) (bool, error) {
	for _, key := range skip.Keys {
		if erased, err := s.mayBeErased(skip, key); erased || err != nil {
			return false, err
		}
	}
	return s.equalBeforeIt(skip)
}

// equalBeforeIt reports whether a skipped event descends from one in the log, and the two sides were equal at the events
// before it: on one of its keys, or by their hashes. Had the replica begun with the event, that would have shown there.
func (s *startSearch) equalBeforeIt(skip *finding) (bool, error) {
	at := skip.At[1-skip.Side]
	event, err := s.retained(at)
	if event == nil || event.Kind != history.Event || !event.Changed() {
		return false, err
	}
	last, err := s.life.Last()
	if err != nil {
		return false, err
	}
	before, err := cutBefore(event, at.Pos-1)
	if err != nil {
		return false, err
	}
	cut := before.Filled().Intersect(last.Cut.Filled())
	if cut.Has(event.Dot) { // it came late to the other side
		return false, nil
	}
	own, err := s.spanAround(skip.Shown(), cut)
	if err != nil {
		return false, err
	}
	theirs, err := s.spanAround(at, cut)
	if err != nil || !own.Sure || !theirs.Sure {
		return false, err
	}
	erasers, err := s.erasers(own.records, event, skip.Keys)
	if err != nil {
		return false, err
	}
	if erasers.Size() > 0 { // then an ancestor proves nothing either, if its record may be a duplicate
		opening, err := s.readOpening()
		if err != nil {
			return false, err
		}
		for _, e := range opening.again {
			erasers.Add(e.Dot)
		}
	}
	s.captured, s.follows = last.Cut.Without(erasers), nil
	if follows, err := s.descends(event); !follows || err != nil {
		return false, err
	}
	// With one of these at its start, a side may have come to the same value by chance.
	unplaced := slices.Concat(own.mayPrecede(theirs, event.Dot), theirs.mayPrecede(own, event.Dot))
	for _, key := range skip.Keys {
		if c := event.Change(key); c == nil || bytes.Equal(c.Before, c.After) { // a later event hides its mark
			continue
		}
		ours, known := own.value(key)
		other, alsoKnown := theirs.value(key)
		if known && alsoKnown && ours == other && !slices.Contains(keysOf(unplaced), key) {
			return true, nil
		}
	}
	return own.hashed() && own.Hash == theirs.Hash && !overlap(keysOf(unplaced), skip.Keys), nil
}

// erasers returns the events that would have left the same in one of some keys, had a skipped event come just before.
// If the log began with a value there, such a record may be a repeat that erased what its descendant had left.
func (s *startSearch) erasers(records []*timeline.Entry, skipped *timeline.Entry, keys []string) (*history.Cut, error) {
	events := history.NewCut(s.origins)
	if held, err := s.beganWith(keys, history.Place{}); !held || err != nil || skipped.Whole() {
		return events, err
	}
	for _, e := range records {
		for i, c := range e.Changes {
			if e.Kind != history.Event || !slices.Contains(keys, c.Key) || bytes.Equal(c.Before, c.After) {
				continue
			}
			before := replay.Before(e)
			before[i] = replay.Value{Seen: bytes.Clone(lineage.After(skipped, c.Key))}
			after, err := s.replayer.Apply(e, before)
			if err != nil {
				return nil, err
			} else if bytes.Equal(after[i].Seen, c.After) {
				events.Add(e.Dot)
			}
		}
	}
	return events, nil
}

// span is a run of one life's records, and the state that they give at some cut.
type span struct {
	replay.AtCut
	life         *lineage.Life
	records      []*timeline.Entry
	cut, applied *history.Cut // the second is the life's last
}

func (f *findings) spanAround(at history.Place, cut *history.Cut) (*span, error) {
	life := f.extent.At(at)
	start, err := life.Log.ProgressAt(max(life.Base, at.Pos-min(at.Pos, firstRecords)))
	if err != nil {
		return nil, err
	}
	last, err := life.Last()
	if err != nil {
		return nil, err
	}
	s, through := &span{life: life, cut: cut, applied: last.Cut}, min(life.End, at.Pos+firstRecords)
	if start.Pos == through {
		return s, nil
	}
	s.records, err = life.Log.Range(start.Pos+1, through)
	if err != nil {
		return nil, err
	}
	s.AtCut, err = f.replayer.HashAlong(life.Log, start, life.Log.Scan(start.Pos+1, through), last.Cut, cut)
	return s, err
}

// value returns the hash of what a key held at the cut, if a record gives that key.
func (s *span) value(key string) (hash uint64, known bool) {
	if projected := s.Keys[key]; projected != nil {
		return lineage.Hash(key, projected.Seen), true
	}
	for _, e := range s.records {
		switch {
		case e.Kind != history.Event || e.Change(key) == nil:
		case e.Pos <= s.Pos:
			hash, known = lineage.Hash(key, lineage.After(e, key)), true
		default:
			return hashFound(e, key), true
		}
	}
	return hash, known
}

// hashed reports whether the hash at the cut is the state's. A late log's is only from its first check on.
func (s *span) hashed() bool {
	for _, e := range s.records {
		if e.Pos > s.Pos || e.Kind == history.Event && !s.cut.Has(e.Dot) {
			break
		} else if e.Kind != history.Event {
			return !e.Whole()
		}
	}
	return s.life.Restored()
}

// mayPrecede returns the span's events past the cut that another's replica may have begun with.
// That never applies them, and either has heard of them or applies no parent of theirs past the cut.
func (s *span) mayPrecede(other *span, except history.Dot) []*timeline.Entry {
	later, heard := other.applied.Without(s.cut), other.applied.Filled()
	return slices.DeleteFunc(slices.Clone(s.records), func(e *timeline.Entry) bool {
		if e.Kind != history.Event || e.Dot == except || s.cut.Has(e.Dot) {
			return true
		} else if !heard.Has(e.Dot) && slices.ContainsFunc(parentsOf(e), later.Has) {
			later.Add(e.Dot)
		}
		return later.Has(e.Dot)
	})
}
