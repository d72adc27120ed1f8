package lineage

import (
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// State is every key's value as a lineage's records left it.
type State struct {
	Values   map[string]uint64
	Complete bool          // or else a key that Values lacks is unknown, not absent
	At       history.Place // the last record taken

	sum, hidden uint64 // of Values, and what the last hash that listed no keys stated beyond that
	whole       bool   // an event was of a reducer that can't be split by key
	drifted     bool   // an event has shown a drift since, which may be that change
	found       uint64 // what those drifts add up to
	stated      bool   // some record has given the state's hash
	taken       int    // records
}

// A forest keeps up to keptStates of the states that were costly to read, with up to keptValues keys in all.
const keptStates, keptValues = 8, 1 << 21

// StateAt reads a lineage through a place: from its root, or from a state that was asked for before.
// Each drift that a check shows asks for one, and a room's cost would otherwise be its length times their number.
func (f *Forest) StateAt(through history.Place) (*State, error) {
	life := f.At(through)
	if life == nil || life.tree.root == nil { // its links may yet change
		s := f.Beginning(through)
		return s, s.Advance(f, through)
	}
	s := f.nearestState(life, through)
	taken := s.taken
	err := s.Advance(f, through)
	if err == nil && s.taken-taken >= costlyRecall {
		f.keepState(s)
	}
	return s, err
}

// nearestState returns a copy of the last kept state of a place's lineage, or else its beginning.
func (f *Forest) nearestState(life *Life, through history.Place) *State {
	f.keeping.Lock()
	defer f.keeping.Unlock()
	nearest := f.Beginning(through)
	for _, s := range f.states {
		if s.taken > nearest.taken && life.Through(through.Pos, s.At) {
			nearest = s
		}
	}
	return nearest.clone()
}

func (f *Forest) keepState(s *State) {
	if len(s.Values) > keptValues {
		return
	}
	f.keeping.Lock()
	defer f.keeping.Unlock()
	f.states = append(f.states, s.clone())
	values := 0
	for i, kept := range slices.Backward(f.states) {
		if values += len(kept.Values); values > keptValues || len(f.states)-i > keptStates {
			f.states = slices.Delete(f.states, 0, i+1)
			return
		}
	}
}

func (s *State) clone() *State {
	clone := *s
	clone.Values = maps.Clone(s.Values)
	return &clone
}

// Beginning returns the state before the first record of a place's lineage.
func (f *Forest) Beginning(of history.Place) *State {
	life := f.At(of)
	return &State{Values: map[string]uint64{}, Complete: life != nil && life.Root().beginsEmpty()}
}

// Advance takes the records through a later place in the same lineage.
func (s *State) Advance(f *Forest, through history.Place) error {
	for e, err := range f.Between(s.At, through) {
		if err != nil {
			return err
		}
		s.Take(e, nil)
	}
	s.At = through
	return nil
}

// Take follows one record, and tells drifted of each key that it doesn't find as it was left.
func (s *State) Take(e *timeline.Entry, drifted func(key string, left, found uint64)) {
	s.taken++
	s.stated = s.stated || e.Kind != history.Event
	if e.Kind != history.Event && (!e.Extra.Listed || e.Whole()) {
		s.hidden, s.found, s.drifted = e.Extra.State.Lo-s.sum, 0, false
		return
	}
	s.whole = s.whole || e.Whole()
	for _, c := range e.Changes {
		left, known := s.Values[c.Key]
		found := c.Before
		if e.Kind != history.Event {
			found = c.After
		}
		absenceIsKnown := s.Complete && !e.Whole()
		if (known || absenceIsKnown) && left != Hash(c.Key, found) {
			s.found, s.drifted = s.found+Hash(c.Key, found)-left, true
			if drifted != nil {
				drifted(c.Key, left, Hash(c.Key, found))
			}
		} else if !known && !s.Complete {
			s.hidden -= Hash(c.Key, found)
		}
		after := Hash(c.Key, c.After)
		s.Values[strings.Clone(c.Key)], s.sum = after, s.sum+after-left
	}
	if e.Kind == history.Event {
		return
	}
	var gone []string
	for key := range s.Values {
		if e.Change(key) == nil {
			gone = append(gone, key)
		}
	}
	slices.Sort(gone)
	for _, key := range gone {
		if left := s.Values[key]; left != 0 && drifted != nil {
			drifted(key, left, 0)
		}
		s.sum -= s.Values[key]
		delete(s.Values, key)
	}
	s.Complete, s.hidden = true, 0
}

// DriftedFrom reports whether the records have shown a drift, and a hash isn't that of the values which they leave.
func (s *State) DriftedFrom(hash history.StateHash) bool {
	return (s.drifted || s.found != 0) && hash.Lo != s.sum+s.hidden
}

// MayHash reports whether a state that is complete, or whose hash has been stated, may have a hash.
func (s *State) MayHash(hash history.StateHash) bool {
	switch {
	case hash.Lo == s.sum+s.hidden:
		return true
	case s.Complete:
		return s.drifted && hash.Lo == s.sum
	}
	return hash.Lo == s.sum+s.hidden-s.found
}
