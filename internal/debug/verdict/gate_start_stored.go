package verdict

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Replicas may all begin from a stored state that no event made or touches, and then only their first hashes show it.
// One first hash that misses its log's running hash is taken for a drift. A second, in another log, shows such a state.

// beganFromNoStoredState is the premise of a drift that is held only against its lineage's having begun empty.
func (g *gate) beganFromNoStoredState(found *finding) (*refusal, error) {
	if found.load != nil && found.load.standing == outvoted { // it differs from the other loaders, however they began
		return nil, nil
	}
	searches, err := g.assumedEmpty(found)
	if err != nil {
		return nil, err
	}
	for _, s := range searches {
		if proved, err := provesAny(found, s.checkedAlike, s.hashShowsEmptyStart); err != nil {
			return nil, err
		} else if proved {
			continue
		}
		if shown, err := s.anotherHashShowsAState(); shown || err != nil {
			return s.refuse("replica %q may have begun from a stored state, since no empty start explains another's first hash either", s.root.Begins.Replica), err
		}
	}
	return nil, nil
}

// assumedEmpty returns startsUnder, and the search for the source of a snapshot whose hash alone shows a drift, if that is its first.
func (g *gate) assumedEmpty(found *finding) ([]*startSearch, error) {
	searches, source := g.startsUnder(found), g.searchStart(found.Shown())
	if source == nil {
		return searches, nil
	}
	first, err := source.atFirstSnapshot(found)
	if first {
		searches = append(searches, source)
	}
	return searches, err
}

// guessedSourceHadNoStoredState is the premise of a drift between a log's opening snapshot and a guess at its source.
// The link takes that to have begun empty, so its own first hash must not say otherwise.
func (g *gate) guessedSourceHadNoStoredState(found *finding) (*refusal, error) {
	guessed := g.guessUnder(found)
	if guessed == nil || guessed.Base > 1 {
		return nil, nil
	}
	s := g.searchStart(guessed.Begins)
	if s == nil || s.root.Start != timeline.Born {
		return nil, nil
	}
	if len(found.Keys) > 0 && found.Left.Pos > 0 {
		left, err := g.retained(found.Left)
		if err != nil || left != nil && left.Kind == history.Event { // that gives the source's value, however it began
			return nil, err
		}
	}
	if shown, err := s.hashShowsAState(); !shown || err != nil {
		return nil, err
	}
	return s.refuse("replica %q may have begun from a stored state, since no empty start explains its first hash", s.root.Begins.Replica), nil
}

// anotherHashShowsAState reports whether another log with no opening restore gives a first hash that no empty start explains.
// If a third's does fit one, the replicas shared no stored state, and have differed in every past.
func (s *startSearch) anotherHashShowsAState() (shown bool, _ error) {
	for _, root := range s.extent.Lives {
		if root == s.root || root.Start != timeline.Born {
			continue
		}
		other := &startSearch{gate: s.gate, root: root, life: root}
		if empty, err := other.hashShowsEmptyStart(nil); empty || err != nil {
			return false, err
		}
		hashed, err := other.mayHaveGivenAHash()
		if err != nil {
			return false, err
		}
		shown = shown || hashed
	}
	return shown, nil
}

func (s *startSearch) hashShowsAState() (bool, error) {
	if hashed, err := s.mayHaveGivenAHash(); !hashed || err != nil {
		return false, err
	}
	empty, err := s.hashShowsEmptyStart(nil)
	return !empty, err
}

// mayHaveGivenAHash reports whether the root's state has a check, a snapshot, or a restore that may be its restart.
func (s *startSearch) mayHaveGivenAHash() (bool, error) {
	if check, _, err := s.firstHash(); check != nil || err != nil {
		return err == nil, err
	}
	if whole, err := s.root.Whole(); whole || err != nil { // such a log has no running hash
		return false, err
	}
	for _, copied := range s.root.Copies {
		if sure, err := surelyFromRoot(copied); sure || err != nil {
			return sure, err
		}
	}
	restart, err := s.seemingRestart(s.root.Place(s.root.End))
	return restart != nil, err
}
