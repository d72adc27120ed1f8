package pump

// state is how far a run has got. Most go only along the top line.
//
//	claiming ──────▶ writing ───────────────────────▶ finished
//	                  │   └─▶ misplaced ─▶ a new run
//	                  ▼
//	claimingVoid ──▶ failing ─▶ dropping ─▶ a new run, at a restore
//
// An error that ends the log leads to refused from the left column, and to failed from the rest. Any state may finish.
type state uint8

const (
	claiming     state = iota // it asks the nodes for its place in the log
	claimingVoid              // likewise, but it was failing or dropping when its recorder died
	refused                   // it has failed before it had a place
	writing                   // it sends what the host gives it
	misplaced                 // it has written nothing, and has come to a gap that a run which begins there may fill
	failing                   // it conflicts with what is saved, and its log goes on at the next restore
	dropping                  // the nodes have been told so, and it looks for that restore
	failed                    // it has dropped all its records, and only has to stop being vouched for
	finished                  // its queue is gone, and the pump has forgotten it
)

// unplaced reports whether the run is under way, and the nodes have not given it a place.
func (s state) unplaced() bool { return s == claiming || s == claimingVoid || s == refused }

func (s state) hasFailed() bool { return s == refused || s == failed }

// placed is the state once the run has its place.
func (s state) placed() state {
	if s == claimingVoid {
		return failing
	}
	return writing
}

// broken is the state after an error that ends the log.
func (s state) broken() state {
	if s.unplaced() {
		return refused
	}
	return failed
}
