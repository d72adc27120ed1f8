package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// Replicas may all begin from a stored state that no event made or touches, and then only their first hashes show it.
// So a first check that misses its log's running hash is a drift only if a peer's records show that it had no such state.

// beganFromNoStoredState is the premise of a drift that is held only against its lineage's having begun empty.
func (g *Gate) beganFromNoStoredState(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Load != nil && found.Load.Standing == finding.Outvoted { // it differs from the other loaders, however they began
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
		if differs, err := s.aPeerBeganOtherwise(found); !differs || err != nil {
			return s.refuse("replica %q may have begun from a stored state, since no other's record shows that it lacked that", s.root.Begins.Replica), err
		}
	}
	return nil, nil
}

// triedKeys is how many of a drift's keys are looked up one by one in each peer's records. The rest share one scan.
const triedKeys = 8

// aPeerBeganOtherwise reports whether a lineage with another root, or a loader's source, is proved to have begun empty, or has a record of what a drift changed.
// Had that record found a value too, the room would be known to have had a state.
func (s *startSearch) aPeerBeganOtherwise(drift *finding.Finding) (bool, error) {
	if drift.Kind != judge.Drift { // two own hashes differ
		return true, nil
	}
	showsAPart := func(other *finding.Finding) bool {
		followsARecord := other.Kind == judge.Drift && other.Left.Replica != ""
		return len(drift.Keys) == 0 && followsARecord && (other.Change == drift.Change || s.MayBePart(other, drift))
	}
	// A later event may show that a loader really differs from its source.
	loaderDiffers := s.Extent.At(drift.Shown()) != s.root && slices.ContainsFunc(s.All, showsAPart)
	if loaderDiffers || slices.ContainsFunc(s.Extent.Lives, restoresNothing) {
		return true, nil
	} else if differ, err := s.firstHashesDiffer(); differ || err != nil {
		return true, err
	}
	var keys []string
	for _, seen := range drift.Sightings {
		keys = append(keys, seen.Keys...)
	}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	for _, e := range s.Extent.Ends {
		sharesIt := e.Life.Root() == s.root && (e.Life != s.root || s.Extent.At(drift.Shown()) == s.root)
		if sharesIt || awaitsASnapshot(e.Life) {
			continue
		}
		if cut, err := s.CutOf(e); err != nil || drift.ID.Seq != 0 && cut.Has(s.Origins.Dot(drift.ID)) {
			return true, err
		}
		if peer := s.SearchStart(e.Place()); peer != nil {
			if empty, err := peer.hashShowsEmptyStart(nil); empty || err != nil {
				return true, err
			}
		}
		for _, key := range keys[:min(len(keys), triedKeys)] {
			if left, err := s.Extent.Left(key, e.Place()); err != nil || left.At.Pos > 0 {
				return true, err
			}
		}
		if listed, err := listsAny(e, keys[min(len(keys), triedKeys):]); listed || err != nil {
			return true, err
		}
	}
	return false, nil
}

// listsAny reports whether a lineage has a record of one of some sorted keys.
func listsAny(e *facts.End, keys []string) (bool, error) {
	isSought := func(c history.Change) bool {
		_, found := slices.BinarySearch(keys, c.Key)
		return found
	}
	for life, through := e.Life, e.Pos; life != nil && len(keys) > 0; life, through = life.Source, life.From.Pos {
		for record, err := range life.Log.Scan(life.FirstRecord(), through) {
			if err != nil || slices.ContainsFunc(record.Changes, isSought) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// restoresNothing reports whether a life begins with a restore of the empty state, and isn't just a joiner's wait for its snapshot.
func restoresNothing(life *lineage.Life) bool {
	if life.Size > 0 || life.Start != timeline.Restored || awaitsASnapshot(life) {
		return false
	}
	first, err := life.First()
	return err == nil && first.State == history.StateHash{} // nothing unread convicts
}

// awaitsASnapshot reports whether a life is only a restore with no events, which another replaces.
func awaitsASnapshot(life *lineage.Life) bool {
	return life.Size == 0 && life.End == life.Base && life.Replaced
}

// firstHashesDiffer reports whether no one start explains all of the root's first check and its snapshots before that.
func (s *startSearch) firstHashesDiffer() (bool, error) {
	starts := map[history.StateHash]bool{}
	note := func(stated history.StateHash, after history.Pos) error {
		running, err := s.root.Log.ProgressAt(after)
		if err == nil {
			starts[stated.Sub(running.State)] = true
		}
		return err
	}
	check, _, err := s.FirstHash()
	if check != nil {
		err = note(check.Extra.State, check.Pos-1)
	}
	for _, copied := range s.root.Copies {
		if err != nil || len(starts) > 1 || check != nil && copied.From.Pos >= check.Pos {
			break
		}
		var loaded *history.Progress
		if loaded, err = copied.First(); err == nil {
			err = note(loaded.State, copied.From.Pos)
		}
	}
	return len(starts) > 1, err
}

// assumedEmpty returns startsUnder, and the search for the source of a snapshot whose hash alone shows a drift, if that is its first.
func (g *Gate) assumedEmpty(found *finding.Finding) ([]*startSearch, error) {
	searches, source := g.startsUnder(found), g.SearchStart(found.Shown())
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
func (g *Gate) guessedSourceHadNoStoredState(found *finding.Finding) (*ruling.Doubt, error) {
	guessed := g.GuessUnder(found)
	if guessed == nil || guessed.Base > 1 {
		return nil, nil
	}
	s := g.SearchStart(guessed.Begins)
	if s == nil || s.root.Start != timeline.Born {
		return nil, nil
	}
	if len(found.Keys) > 0 && found.Left.Pos > 0 {
		left, err := g.Retained(found.Left)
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
	for _, root := range s.Extent.Lives {
		if root == s.root || root.Start != timeline.Born {
			continue
		}
		other := &startSearch{Gate: s.Gate, root: root, life: root}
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
	if check, _, err := s.FirstHash(); check != nil || err != nil {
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
