package gate

import (
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// earlierEventsWereReplayed is the premise of a split that replay finds between whole states which were already unequal.
// Replay says nothing of a record that no snapshot precedes, so an event that both sides had applied may have parted them.
func (g *Gate) earlierEventsWereReplayed(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Misapplied && found.Kind != judge.Content {
		return nil, nil
	}
	return g.doubtUnreplayed(found, nil)
}

// doubtUnreplayedAncestors is that doubt where it bears only on the rank.
func (g *Gate) doubtUnreplayedAncestors(first *finding.Finding) (*ruling.Doubt, error) {
	if first.Kind != judge.Misapplied && first.Kind != judge.Skip && first.Kind != judge.Drift && first.Kind != judge.Duplicate {
		return nil, nil
	}
	if e, err := g.Retained(first.Shown()); e == nil || !e.Whole() {
		return nil, err
	}
	ancestors, err := g.Ranking.Ancestry(first)
	if err != nil {
		return nil, err
	}
	if first.Kind == judge.Misapplied {
		return g.doubtLateAncestors(first.Shown(), ancestors)
	}
	return g.doubtUnreplayed(first, ancestors)
}

// doubtLateAncestors refuses for an ancestor that came after a misapplied event. Replay has lost the state from there to the next snapshot.
func (g *Gate) doubtLateAncestors(at history.Place, ancestors *history.Cut) (*ruling.Doubt, error) {
	life := g.Extent.At(at)
	then, err := life.Log.ProgressAt(at.Pos)
	if err != nil {
		return nil, err
	}
	for e, err := range life.RecordsOf(then.Cut.Filled().Without(then.Cut).Intersect(ancestors)) {
		if err != nil || e.Pos > life.Stop || !e.Whole() {
			return nil, err
		}
		if known, err := g.Replayer.Knows(replay.BeforeKey(e, 0)); err != nil {
			return nil, err
		} else if !known {
			return ruling.Undecided("replica %q may have misapplied the earlier event %s too: it came late, at position %d, and no snapshot since the suspect lets it be replayed", at.Replica, e.ID, e.Pos), nil
		}
	}
	return nil, nil
}

// doubtUnreplayed refuses for such an event among some, or among all if those are nil.
func (g *Gate) doubtUnreplayed(found *finding.Finding, among *history.Cut) (*ruling.Doubt, error) {
	for _, s := range found.Sightings {
		at, err := g.onBothSides(s)
		if err != nil {
			return nil, err
		}
		apart, err := g.SinceEqualHashes(at)
		if err != nil {
			return nil, err
		}
		for side, own := range apart {
			own = slices.DeleteFunc(slices.Clone(own), func(e *timeline.Entry) bool { return e.Pos == at[side].Pos })
			if e, err := g.firstUnreplayed(own, apart[1-side], among); err != nil {
				return nil, err
			} else if e != nil {
				return ruling.Undecided("the replicas may have split earlier, at event %s: no kept snapshot precedes position %d of replica %q, so it can't be replayed", e.ID, e.Pos, e.Log.Replica), nil
			}
		}
	}
	return nil, nil
}

// onBothSides returns a sighting's places. A side that has none gets its record of the last event that the other had by then.
func (g *Gate) onBothSides(s finding.Sighting) ([2]history.Place, error) {
	at := s.At
	if s.Side == judge.Neither || at[1-s.Side].Replica != "" {
		return at, nil
	}
	own, other := g.Extent.At(at[s.Side]), g.Extent.At(s.Incident.Sides[1-s.Side])
	if own == nil || other == nil {
		return at, nil
	}
	for e, err := range own.Log.Backward(own.FirstRecord(), at[s.Side].Pos) {
		var theirs *timeline.Entry
		if err == nil && e.Kind == history.Event && (s.Kind != judge.Duplicate || e.ID != s.ID) {
			theirs, err = g.recordIn(other, e.Dot, 0)
		}
		if theirs != nil {
			at[1-s.Side] = history.Place{Replica: theirs.Log.Replica, Pos: theirs.Pos}
		}
		if theirs != nil || err != nil {
			return at, err
		}
	}
	return at, nil
}

// SinceEqualHashes returns two lives' events of a whole state, through two places and from the last that found one hash.
// It returns none if a record on the way is seen to be wrong, since that is then the earlier split.
func (g *Gate) SinceEqualHashes(at [2]history.Place) (apart [2][]*timeline.Entry, _ error) {
	var none [2][]*timeline.Entry
	var previous [2]func() (*timeline.Entry, error, bool)
	for side, place := range at {
		e, err := g.Retained(place)
		if e == nil || !e.Whole() {
			return none, err
		}
		next, stop := iter.Pull2(e.Log.Backward(g.Extent.At(place).FirstRecord(), place.Pos))
		defer stop()
		previous[side] = next
	}
	depths := [2]map[string]int{{}, {}} // by the hash that an event found
	for side, ended := 0, [2]bool{}; !ended[0] || !ended[1]; side = 1 - side {
		e, err, more := previous[side]()
		if ended[side] = !more; err != nil {
			return none, err
		} else if !more || e.Kind != history.Event || !e.Whole() {
			continue
		}
		if len(apart[side]) > 0 && e.Changed() {
			if replayed, err := g.Replayer.Verify(e); err != nil || replayed == replay.Wrong {
				return none, err
			}
		}
		hash := string(e.Changes[0].Before)
		apart[side] = append(apart[side], e)
		if depths[side][hash] = len(apart[side]); depths[1-side][hash] > 0 {
			apart[1-side] = apart[1-side][:depths[1-side][hash]]
			break
		}
	}
	slices.Reverse(apart[0])
	slices.Reverse(apart[1])
	return apart, nil
}

// firstUnreplayed returns the first event that both sides applied, and whose record on one replay can't reach, or nil.
// Where they began with one hash, the other's state may stand for its own.
func (g *Gate) firstUnreplayed(own, theirs []*timeline.Entry, among *history.Cut) (*timeline.Entry, error) {
	for len(own) > 0 && len(theirs) > 0 && sameWholeStep(own[0], theirs[0]) {
		own, theirs = own[1:], theirs[1:]
	}
	if len(theirs) == 0 {
		return nil, nil
	}
	shared := history.NewCut(g.Origins)
	for _, e := range theirs {
		if among == nil || among.Has(e.Dot) {
			shared.Add(e.Dot)
		}
	}
	borrowed := replay.BeforeKey(theirs[0], 0)
	for _, e := range own {
		known, err := g.Replayer.Knows(replay.BeforeKey(e, 0))
		if known || err != nil {
			return nil, err
		}
		if !slices.Equal(borrowed.Seen, e.Changes[0].Before) {
			borrowed = replay.Value{Status: replay.Unsure}
		}
		if borrowed, err = g.Replayer.ApplyWhole(borrowed, e); err != nil {
			return nil, err
		} else if shared.Has(e.Dot) && !slices.Equal(borrowed.Seen, e.Changes[0].After) {
			return e, nil
		}
	}
	return nil, nil
}

// sameWholeStep reports whether two records are of one event, and found and left the same hashes. It then parted nobody.
func sameWholeStep(x, y *timeline.Entry) bool {
	return x.Dot == y.Dot && len(x.Changes) > 0 && len(y.Changes) > 0 &&
		slices.Equal(x.Changes[0].Before, y.Changes[0].Before) && slices.Equal(x.Changes[0].After, y.Changes[0].After)
}
