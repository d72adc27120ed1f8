package gate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file proves a skip in a late log by the values at a match just before it.

// equalWithoutIt is equalBeforeIt for a skip that may have healed.
func (s *startSearch) equalWithoutIt(skip *finding.Finding) (bool, error) {
	for _, key := range skip.Keys {
		if erased, err := s.mayBeErased(skip, key); erased || err != nil {
			return false, err
		}
	}
	return s.equalBeforeIt(skip)
}

// equalBeforeIt reports whether a skipped event descends from one in the log, and the two sides were equal at the events
// before it: on one of its keys, or by their hashes. Had the replica begun with the event, that would have shown there.
func (s *startSearch) equalBeforeIt(skip *finding.Finding) (bool, error) {
	at := skip.At[1-skip.Side]
	event, err := s.Retained(at)
	if event == nil || event.Kind != history.Event || !event.Changed() {
		return false, err
	}
	last, err := s.life.Last()
	if err != nil {
		return false, err
	}
	before, err := facts.CutBefore(event, at.Pos-1)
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
	if err != nil {
		return false, err
	} else if !own.Sure || !theirs.Sure {
		s.noteSpans(own, theirs)
		return false, nil
	}
	var equal []string
	for _, key := range skip.Keys {
		if c := event.Change(key); c == nil || bytes.Equal(c.Before, c.After) { // a later event hides its mark
			continue
		}
		ours, known := own.value(key)
		other, alsoKnown := theirs.value(key)
		if known && alsoKnown && ours == other {
			equal = append(equal, key)
		}
	}
	equalHashes := own.hashed() && own.Hash == theirs.Hash
	if len(equal) == 0 && !equalHashes {
		s.noteSpans(own, theirs)
		return false, nil
	}
	erased, err := s.mayHaveErased(own.life, event, skip.Keys)
	if err != nil {
		return false, err
	}
	s.capture(last.Cut, erased)
	if follows, err := s.descends(event); !follows || err != nil {
		return false, err
	}
	// With an event on one of these keys at its start, a side may have come to the same value by chance.
	unplaced := map[string]bool{}
	if err := errors.Join(own.noteUnplaced(unplaced, theirs, event.Dot), theirs.noteUnplaced(unplaced, own, event.Dot)); err != nil {
		return false, err
	}
	isUnplaced := func(key string) bool { return unplaced[key] }
	return len(slices.DeleteFunc(equal, isUnplaced)) > 0 || equalHashes && !slices.ContainsFunc(skip.Keys, isUnplaced), nil
}

// noteSpans has a refusal name the spans' limit, if they prove nothing and longer ones might.
func (s *startSearch) noteSpans(own, theirs *span) {
	if own.partial || theirs.partial {
		s.limit = fmt.Sprintf(", as far as the %d records on each side of the skip show", spanRecords)
	}
}

// mayHaveErased returns the test for the ancestors of a skipped event that prove nothing. If the log began with a value
// in one of its keys, an ancestor's record may be a repeat that erased what the skipped event had left.
// Where any record of the life may have done that, one that may be a duplicate proves nothing either.
func (s *startSearch) mayHaveErased(life *lineage.Life, skipped *timeline.Entry, keys []string) (repeatTest, error) {
	held, err := s.beganWith(keys, history.Place{})
	anyErases := sync.OnceValues(func() (bool, error) {
		for e, err := range life.Log.Scan(life.FirstRecord(), life.End) {
			if err != nil {
				return false, err
			}
			if erases, err := s.erases(e, skipped, keys); erases || err != nil {
				return erases, err
			}
		}
		return false, nil
	})
	return func(e *timeline.Entry) (bool, error) {
		if !held || skipped.Whole() {
			return false, nil
		}
		if erases, err := s.erases(e, skipped, keys); erases || err != nil {
			return erases, err
		}
		if again, err := s.mayBeDuplicate(e); !again || err != nil {
			return false, err
		}
		return anyErases()
	}, err
}

// erases reports whether a record would have left the same in one of some keys, had a skipped event come just before.
func (s *startSearch) erases(e, skipped *timeline.Entry, keys []string) (bool, error) {
	for i, c := range e.Changes {
		if e.Kind != history.Event || !slices.Contains(keys, c.Key) || bytes.Equal(c.Before, c.After) {
			continue
		}
		before := replay.Before(e)
		before[i] = replay.Value{Seen: bytes.Clone(lineage.After(skipped, c.Key))}
		after, err := s.Replayer.Apply(e, before)
		if err != nil || bytes.Equal(after[i].Seen, c.After) {
			return err == nil, err
		}
	}
	return false, nil
}

// spanRecords is how far a span reaches on each side of a place. It bounds only the search for a proof, never one for a doubt.
const spanRecords = 1 << 12

// span is a run of one life's records, and the state that they give at some cut.
type span struct {
	replay.AtCut
	life         *lineage.Life
	records      []*timeline.Entry
	cut, applied *history.Cut // the second is the life's last
	partial      bool         // the life has other records
}

func (g *Gate) spanAround(at history.Place, cut *history.Cut) (*span, error) {
	life := g.Extent.At(at)
	start, err := life.Log.ProgressAt(max(life.Base, at.Pos-min(at.Pos, spanRecords)))
	if err != nil {
		return nil, err
	}
	last, err := life.Last()
	if err != nil {
		return nil, err
	}
	s, through := &span{life: life, cut: cut, applied: last.Cut}, min(life.End, at.Pos+spanRecords)
	s.partial = start.Pos > life.Base || through < life.End
	if start.Pos == through {
		return s, nil
	}
	s.records, err = life.Log.Range(start.Pos+1, through)
	if err != nil {
		return nil, err
	}
	s.AtCut, err = g.Replayer.HashAlong(life.Log, start, life.Log.Scan(start.Pos+1, through), last.Cut, cut)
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
			return facts.HashFound(e, key), true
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

// noteUnplaced notes the keys of the life's events past the cut that another's replica may have begun with.
// That never applies them, and either has heard of them or applies no parent of theirs past the cut.
func (s *span) noteUnplaced(keys map[string]bool, other *span, except history.Dot) error {
	later, heard, placed := other.applied.Without(s.cut), other.applied.Filled(), other.applied.Union(s.cut)
	placed.Add(except)
	for e, err := range s.life.RecordsOf(s.applied.Without(placed)) {
		if err != nil {
			return err
		} else if !heard.Has(e.Dot) && slices.ContainsFunc(facts.ParentsOf(e), later.Has) {
			later.Add(e.Dot)
			continue
		}
		for _, c := range e.Changes {
			keys[strings.Clone(c.Key)] = true
		}
	}
	return nil
}
