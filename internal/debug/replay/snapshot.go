package replay

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A restore doesn't say where its snapshot came from. Its hash does, if some life had the same at its cut.

// base returns the values that a life began with. A restore that gives only a
// hash has those of any life in the room that had the same hash at its cut.
// The heirs are the lives that wait for this one's values, and so can't supply them.
func (r *Replayer) base(life *timeline.Life, heirs []*timeline.Life) (AtCut, error) {
	at := AtCut{State: map[string][]byte{}, Doubtful: map[string]bool{}, Complete: life.Start == timeline.Born}
	if life.Start != timeline.Restored {
		return at, nil
	}
	restore, err := life.Log.At(life.Base)
	if err != nil {
		return AtCut{}, err
	}
	at.Hash = restore.Extra.State
	if at.absorb(restore); at.Complete {
		return at, nil
	}
	heirs = append(heirs, life)
	donor, err := r.donor(life, heirs)
	if donor == nil || err != nil {
		return at, err
	}
	first, err := life.First()
	if err != nil {
		return AtCut{}, err
	}
	given, err := r.stateAt(donor, first.Cut, heirs)
	if err == nil && len(given.Doubtful) == 0 && given.Hidden == (history.StateHash{}) && given.Held() == first.State {
		at.State, at.Complete = given.State, given.Complete
	}
	return at, err
}

// donor finds a life whose hash at another's first cut is the one that it began with.
func (r *Replayer) donor(life *timeline.Life, heirs []*timeline.Life) (*timeline.Life, error) {
	first, err := life.First()
	if err != nil {
		return nil, err
	}
	for _, log := range life.Log.Room.Logs {
		for _, other := range log.Lives(log.End) {
			if among(heirs, other) {
				continue
			}
			if had, err := r.Had(other, first); err != nil {
				return nil, err
			} else if had {
				return other, nil
			}
		}
	}
	for _, log := range life.Log.Room.Logs {
		lives := log.Lives(log.End)
		if log == life.Log {
			lives = []*timeline.Life{life.Previous}
		}
		if len(lives) > 0 {
			if other, err := r.pastThatHeld(life, lives[len(lives)-1], heirs); other != nil || err != nil {
				return other, err
			}
		}
	}
	return nil, nil
}

// pastThatHeld returns a life, or one before it, that held what another began with, though its
// running hash says otherwise: that keeps the trace of each drift, and a snapshot's hash doesn't.
func (r *Replayer) pastThatHeld(life, past *timeline.Life, heirs []*timeline.Life) (*timeline.Life, error) {
	first, err := life.First()
	for ; past != nil && err == nil; past = past.Previous {
		var spans bool
		if spans, err = past.Spans(first.Cut); spans && !among(heirs, past) {
			at, err := r.stateAt(past, first.Cut, heirs)
			if err != nil || at.Held() == first.State {
				return past, err
			}
		}
	}
	return nil, err
}

func among(lives []*timeline.Life, life *timeline.Life) bool {
	return slices.ContainsFunc(lives, func(other *timeline.Life) bool { return other.Log == life.Log && other.Base == life.Base })
}

// Had reports whether a life had the same hash as a progress, at its cut.
func (r *Replayer) Had(life *timeline.Life, p *history.Progress) (bool, error) {
	if spans, err := life.Spans(p.Cut); !spans {
		return false, err
	}
	at, err := r.HashAt(life, p.Cut, p.Pos)
	if err != nil {
		return false, err
	}
	// The life stays at the cut through the repeats and checks that follow it.
	for e, err := range life.Log.Scan(at.Pos+1, life.End) {
		if err != nil {
			return false, err
		} else if at.Hash == p.State || e.Kind == history.Event && !p.Cut.Has(e.Dot) {
			break
		}
		at.Follow(e)
	}
	return at.Sure && at.Hash == p.State, nil
}
