package pass

import "example.com/splitpoint/history"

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
