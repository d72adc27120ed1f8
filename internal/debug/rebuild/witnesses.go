package rebuild

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A lineage may begin with a state that none of its own records leads to. Other lineages may still have records of
// the events in it, or a state of their own at its cut. This file asks those whether it can be sound.

// witness is a life of another lineage, as far as it has events of the start's cut.
type witness struct {
	*lineage.Life
	// last is its record of the last of those that it has, or else its base.
	last history.Pos
	// hasJustThose says that it then had all of them, and no others.
	hasJustThose bool
}

// witnessesOf lists those of a cut, among some lives.
func witnessesOf(cut *history.Cut, lives []*lineage.Life) (all []witness, _ error) {
	for _, life := range lives {
		through, inside, err := scope.LastInside(life, life.End, cut)
		if err != nil {
			return nil, err
		} else if !inside {
			continue
		}
		w := witness{Life: life, last: life.Base}
		for e, err := range life.Log.Backward(life.Base+1, through) {
			if err != nil {
				return nil, err
			} else if e.Kind == history.Event {
				w.last = e.Pos
				break
			}
		}
		held, err := life.Log.ProgressAt(w.last)
		if err != nil {
			return nil, err
		}
		w.hasJustThose = !held.Gapped && held.Cut.Contains(cut) && cut.Contains(held.Cut)
		all = append(all, w)
	}
	return all, nil
}

// strangers lists the witnesses of the root's cut that don't go back to the path.
func (p *path) strangers() ([]witness, error) {
	first, err := p.root.First()
	if err != nil {
		return nil, err
	}
	isKin := map[*lineage.Life]bool{}
	for _, l := range p.legs {
		isKin[p.rootOf[l.Life]] = true
	}
	return witnessesOf(first.Cut, slices.DeleteFunc(slices.Clone(p.forest.Lives), func(life *lineage.Life) bool { return isKin[p.rootOf[life]] }))
}

// standInSource returns a place with just the events of a root that is a restore, or none. Whichever replica made the snapshot, it should
// have held what those events give. The place lies before the range, or else in the lineage that goes back furthest, and further than the root.
func (p *path) standInSource(bounds *scope.Range) (best history.Place, _ error) {
	if p.root.Start != timeline.Restored {
		return best, nil
	} else if isVouched, err := precedes(bounds, p.root.Begins); isVouched || err != nil {
		return best, err
	} else if p.isVouched, err = p.heirPrecedes(bounds); p.isVouched || err != nil {
		return best, err
	}
	witnesses, err := p.strangers()
	earliest := p.root.Size
	var vouched []witness
	for _, w := range witnesses {
		root := p.rootOf[w.Life]
		if !w.hasJustThose || root.FollowsGap() {
			continue
		} else if isVouched, err := precedes(bounds, w.Place(w.last)); err != nil {
			return best, err
		} else if isVouched {
			vouched = append(vouched, w)
		} else if root.Size < earliest {
			best, earliest = w.Place(w.last), root.Size
		}
	}
	if len(vouched) > 0 && err == nil {
		return p.likeliestSource(vouched)
	}
	return best, err
}

// heirPrecedes reports whether the root's very state was loaded before the range too. Of two such loads that name no source,
// either may be linked to the other.
func (p *path) heirPrecedes(bounds *scope.Range) (bool, error) {
	own, err := hashAt(p.root, p.root.Base)
	if err != nil || own == "" {
		return false, err
	}
	for _, heir := range p.forest.Lives {
		if sourceOf(heir) != p.root || heir.Size != p.root.Size {
			continue
		} else if theirs, err := hashAt(heir, heir.Base); err != nil {
			return false, err
		} else if theirs != own {
			continue
		}
		if isEarlier, err := precedes(bounds, heir.Begins); isEarlier || err != nil {
			return isEarlier, err
		}
	}
	return false, nil
}

// likeliestSource picks the witness that had the root's very state, or else the latest. An earlier one may precede a mend.
func (p *path) likeliestSource(witnesses []witness) (best history.Place, _ error) {
	own, err := hashAt(p.root, p.root.Base)
	if err != nil {
		return best, err
	}
	var latest int64
	for _, w := range witnesses {
		if theirs, err := hashAt(w.Life, w.last); err != nil || own != "" && theirs == own {
			return w.Place(w.last), err
		}
		e, err := w.Log.At(w.last)
		if err != nil {
			return best, err
		} else if best.Replica == "" || e.Time > latest {
			best, latest = w.Place(w.last), e.Time
		}
	}
	return best, nil
}

// precedes reports whether a saved record lies before a time that begins the range.
func precedes(bounds *scope.Range, at history.Place) (bool, error) {
	log, err := bounds.Room.Log(at.Replica)
	if err != nil || bounds.Since.Time.IsZero() || at.Pos <= log.Expired {
		return false, err
	}
	return bounds.Precedes(at)
}

// requireUnrefuted fails if a saved record of another lineage speaks against the root's state.
func (p *path) requireUnrefuted(r *replay.Replayer) error {
	witnesses, err := p.strangers()
	if err != nil {
		return err
	}
	var ranges []source.Range
	for _, w := range witnesses {
		if w.last > w.Base {
			ranges = append(ranges, source.Range{Replica: w.Log.Replica, From: w.Base + 1, To: w.last})
		}
	}
	if wrong, err := compare.FindUnreproduced(p.forest, r, ranges); err != nil {
		return err
	} else if wrong.Pos != 0 {
		return p.refuted("it may carry a wrong outcome at position %d of replica %q, which the reducer doesn't reproduce", wrong.Pos, wrong.Replica)
	}
	own, err := hashAt(p.root, p.root.Base)
	for _, w := range witnesses {
		// A restore that has a source is heard through that, since it may have spoilt what it loaded.
		if err != nil || own == "" || !w.hasJustThose || w.last == w.Base && sourceOf(w.Life) != nil {
			continue
		}
		var theirs string
		if theirs, err = hashAt(w.Life, w.last); theirs != "" && theirs != own {
			return p.refuted("replica %q had another with the same events, at position %d", w.Log.Replica, w.last)
		}
	}
	return err
}

func (p *path) refuted(format string, args ...any) error {
	first := p.root.Place(p.root.FirstRecord())
	if first.Pos > p.legs[0].through && len(p.legs) > 1 {
		first = p.legs[1].Begins
	}
	return fmt.Errorf("%w: no saved record leads to the state at position %d of replica %q, and %s; name another replica, or give --since %s:%d if that state was sound",
		ErrUnknown, p.start.Pos, p.start.Replica, fmt.Sprintf(format, args...), first.Replica, first.Pos)
}

// hashAt returns the hash of all that a life held at a position, which is the product's own for a whole state. It is empty if no record says.
func hashAt(life *lineage.Life, pos history.Pos) (string, error) {
	if whole, err := life.Whole(); err != nil {
		return "", err
	} else if whole {
		hash, err := wholeHashAt(life, pos)
		return string(hash), err
	}
	held, err := life.Log.ProgressAt(pos)
	if err != nil || held.Blind || life.End == 0 || life.Root().Attached {
		return "", err
	}
	mayLackKeys := life.Start == timeline.AfterExpiry && held.Cut.HasHoles() // as after a start in a running room
	if mayLackKeys {
		return "", nil
	}
	return held.State.String(), nil
}
