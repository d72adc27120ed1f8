package pass

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// CheckedChange is what a check or a restore found changed, and no match has taken yet.
type CheckedChange struct {
	Lane, At history.Place
	Hash     uint64 // the same for the same change, in the same form
}

// CheckedChanges returns those of all the lanes.
func (s *State) CheckedChanges() (changes []CheckedChange) {
	for _, l := range s.lanes {
		for _, h := range l.Hidden {
			changes = append(changes, CheckedChange{l.At, h.At, h.Change})
		}
		for _, step := range l.Steps {
			if step.Kind != judge.Seen || step.Dot.Seq != 0 {
				continue
			}
			if n := len(changes); n == 0 || changes[n-1].At != step.At || changes[n-1].Lane != l.At {
				changes = append(changes, CheckedChange{Lane: l.At, At: step.At})
			}
			changes[len(changes)-1].Hash += mix(nameOf(step.Uses[0].Key)[0], step.Uses[0].After)
		}
	}
	return changes
}

// LastChecks returns, by where each lane stands, the position of its last check or restore, or else of where it began.
// It leaves out the lanes of whole states, whose events give the state's hash too.
func (s *State) LastChecks() map[history.Place]history.Pos {
	checks := map[history.Place]history.Pos{}
	for _, l := range s.lanes {
		if !l.Whole {
			checks[l.At] = l.LastCheck
		}
	}
	return checks
}

// LastHashes returns the lineage.Hash of the last whole state that each lane's records gave, by the lane's place.
func (s *State) LastHashes() map[history.Place]uint64 {
	hashes := map[history.Place]uint64{}
	for _, l := range s.lanes {
		if l.Last != 0 {
			hashes[l.At] = l.Last
		}
	}
	return hashes
}
