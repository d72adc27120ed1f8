package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
)

// apartBeforeHealing reports whether an older split had two lineages apart where the range begins, given that the
// match which healed it lies inside the range. On a busy key that match may come long after they were equal again.
func (r *ranking) apartBeforeHealing(s Sighting) (bool, error) {
	var lives [2]*lineage.Life
	for side, at := range s.Incident.Sides {
		lives[side] = r.Extent.At(at)
		if lives[side] == nil && len(r.Extent.Of(at.Replica)) > 0 { // it has expired, and the log has gone on
			lives[side] = r.Extent.Of(at.Replica)[0]
		} else if lives[side] == nil {
			return true, nil
		}
	}
	if !r.Since.IsZero() {
		equal, err := r.equalAtSince(s, lives)
		return !equal, err
	}
	// Only marks know of a split that has expired. The records show it only if it outlasted all that either side has lost, and the answer goes by them.
	if s.Kind == judge.Earlier || !slices.ContainsFunc(slices.Concat(s.At[:], s.WithAt[:]), r.Extent.HasExpired) {
		return true, nil
	}
	var roots [2]*history.Cut
	for side, life := range lives {
		first, err := life.Root().First()
		if err != nil {
			return false, err
		}
		roots[side] = first.Cut
	}
	if roots[0].Equal(roots[1]) {
		return !slices.ContainsFunc(s.Incident.By[:], r.Extent.HasExpired), nil
	}
	for side, at := range s.Incident.Apart {
		if at.Replica == "" || r.Extent.HasExpired(at) {
			return false, nil
		} else if cut, err := r.Extent.CutAt(at.Replica, at.Pos); err != nil || !cut.Contains(roots[1-side]) {
			return false, err
		}
	}
	return true, nil
}

// equalAtSince reports whether two lineages are seen to be rid of a split at the events that both had before --since.
func (r *ranking) equalAtSince(s Sighting, lives [2]*lineage.Life) (bool, error) {
	states, known := r.atSince[lives]
	if !known {
		var err error
		if states, err = r.constructSince(lives); err != nil {
			return false, err
		}
		if r.atSince == nil {
			r.atSince = map[[2]*lineage.Life][2]replay.AtCut{}
		}
		r.atSince[lives] = states
	}
	// A running hash misses a drift, and keeps a trace of it once it has healed.
	hashesDiffer := s.Kind != judge.Drift && states[0].Hash != states[1].Hash
	if !states[0].Sure || !states[1].Sure || len(s.Keys) == 0 || hashesDiffer {
		return false, nil
	}
	if s.Side != judge.Neither && s.Shown() != states[s.Side].Place && !r.LeadsTo(s.Shown(), states[s.Side].Place) {
		return false, nil
	}
	for _, key := range s.Keys {
		var values [2]lineage.Value
		for side, state := range states {
			var err error
			if projected := state.Keys[key]; projected != nil {
				values[side] = lineage.Value{Hash: lineage.Hash(key, projected.Seen), Known: true}
			} else if values[side], err = r.Extent.Left(key, state.Place); err != nil {
				return false, err
			}
		}
		if !facts.KnownEqual(values[0], values[1]) {
			return false, nil
		}
	}
	return true, nil
}

// constructSince leaves the states unsure if a lineage begins inside the range, or doesn't say where it stands.
func (r *ranking) constructSince(lives [2]*lineage.Life) (states [2]replay.AtCut, _ error) {
	var lasts [2]history.Pos
	cut := r.Extent.Since
	for side, life := range lives {
		through := life.Stop
		for ; life != nil; life, through = life.Source, life.From.Pos {
			first, err := r.Extent.Bounds.FirstIn(life)
			if err != nil {
				return states, err
			} else if first > life.Base {
				lasts[side] = min(first-1, through)
				break
			}
		}
		lives[side] = life
		if life == nil || life.Root().FollowsGap() || life.Root().Attached {
			return states, nil
		}
		heard, err := r.Extent.CutAt(life.Begins.Replica, lasts[side])
		if err != nil {
			return states, err
		}
		if cut == nil {
			cut = heard
		} else if r.Extent.Since == nil {
			cut = cut.Intersect(heard)
		}
	}
	for side, life := range lives {
		last, err := life.Last()
		if err != nil || !last.Cut.Filled().Contains(cut) {
			return [2]replay.AtCut{}, err
		}
		// It starts short of the cut, so that where it ends doesn't depend on where the checkpoints lie.
		from, err := life.Seek(lasts[side], func(c *history.Cut) bool { return !cut.Contains(c) || c.Contains(cut.Intersect(last.Cut)) })
		if err != nil {
			return states, err
		}
		if states[side], err = r.Replayer.HashAlong(life.Log, from, life.Log.Scan(from.Pos+1, life.End), last.Cut, cut); err == nil {
			err = states[side].Rebase(life.Life)
		}
		if err != nil {
			return states, err
		}
	}
	return states, nil
}
