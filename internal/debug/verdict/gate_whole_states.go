package verdict

import (
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// earlierEventsWereReplayed is the premise of a split that replay finds between whole states which were already unequal.
// Replay says nothing of a record that no snapshot precedes, so an event that both sides had applied may have parted them.
func (g *gate) earlierEventsWereReplayed(found *finding) (*refusal, error) {
	if found.Kind != judge.Misapplied && found.Kind != judge.Content {
		return nil, nil
	}
	for _, s := range found.sightings {
		apart, err := g.sinceEqualHashes(s.At)
		if err != nil {
			return nil, err
		}
		for side := range apart {
			if e, err := g.firstUnreplayed(apart[side], apart[1-side]); err != nil {
				return nil, err
			} else if e != nil {
				return undecided("the replicas may have split earlier, at event %s: no kept snapshot precedes position %d of replica %q, so it can't be replayed", e.ID, e.Pos, e.Log.Replica), nil
			}
		}
	}
	return nil, nil
}

// sinceEqualHashes returns two lives' events of a whole state, through two places and from the last that found one hash.
// It returns none if a record on the way is seen to be wrong, since that is then the earlier split.
func (g *gate) sinceEqualHashes(at [2]history.Place) (apart [2][]*timeline.Entry, _ error) {
	var none [2][]*timeline.Entry
	var previous [2]func() (*timeline.Entry, error, bool)
	for side, place := range at {
		e, err := g.retained(place)
		if e == nil || !e.Whole() {
			return none, err
		}
		next, stop := iter.Pull2(e.Log.Backward(g.extent.At(place).FirstRecord(), place.Pos))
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
			if replayed, err := g.replayer.Verify(e); err != nil || replayed == replay.Wrong {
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

// firstUnreplayed returns the first event that both sides applied before their last, and whose record on one replay can't reach, or nil.
// Where they began with one hash, the other's state may stand for its own.
func (g *gate) firstUnreplayed(own, theirs []*timeline.Entry) (*timeline.Entry, error) {
	if len(own) < 2 || len(theirs) < 2 {
		return nil, nil
	}
	shared := history.NewCut(g.origins)
	for _, e := range theirs[:len(theirs)-1] {
		shared.Add(e.Dot)
	}
	borrowed := replay.BeforeKey(theirs[0], 0)
	for _, e := range own[:len(own)-1] {
		known, err := g.replayer.Knows(replay.BeforeKey(e, 0))
		if known || err != nil {
			return nil, err
		}
		if !slices.Equal(borrowed.Seen, e.Changes[0].Before) {
			borrowed = replay.Value{Status: replay.Unsure}
		}
		if borrowed, err = g.replayer.ApplyWhole(borrowed, e); err != nil {
			return nil, err
		} else if shared.Has(e.Dot) && !slices.Equal(borrowed.Seen, e.Changes[0].After) {
			return e, nil
		}
	}
	return nil, nil
}
