package examine

import (
	"bytes"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/timeline"
)

// lineageReach is how many of a key's last uses OrderBehind compares on each side.
const lineageReach = 64

// OrderBehind looks for the order split behind an opening, where both sides only
// rolled back to states of their own. Each may have applied the two events in
// different lives, so that no stretch holds both.
func (s *Stretch) OrderBehind(opening *Finding) (*Finding, error) {
	start, _, _, err := s.Bounds()
	if err != nil || len(opening.Keys) == 0 {
		return nil, err
	}
	for _, life := range s.Lives {
		if past, err := s.rolledBackInto(life); past == nil && life.Start == timeline.Restored || err != nil {
			return nil, err
		}
	}
	var uses [2][]*timeline.Entry
	for side, life := range s.Lives {
		if uses[side], err = s.lineage(life, opening.Keys[:1], start); err != nil {
			return nil, err
		}
	}
	mates := map[history.Dot]*timeline.Entry{}
	for _, e := range uses[1] {
		mates[e.Dot] = e
	}
	for i, later := range uses[0] {
		for _, earlier := range uses[0][i+1:] {
			if mates[later.Dot] == nil || mates[earlier.Dot] == nil || mates[earlier.Dot].Pos < mates[later.Dot].Pos {
				continue
			}
			f := &Finding{
				Kind: Order, ID: earlier.ID, At: [2]history.Pos{earlier.Pos, mates[earlier.Dot].Pos},
				With: later.ID, WithAt: [2]history.Pos{later.Pos, mates[later.Dot].Pos},
				Rank: Rank{Pos: s.Lives[0].Base}, Damage: slices.Clone(opening.Damage[:1]),
			}
			f.Damage[0].Share = history.StateHash{}
			if err := s.witnessOrder(f, earlier, later); err != nil || slices.Contains(f.Keys, opening.Keys[0]) {
				return f, err
			}
		}
	}
	return nil, nil
}

// witnessOrder gives a finding the keys on which two events don't commute, from the values that they found.
func (s *Stretch) witnessOrder(f *Finding, earlier, later *timeline.Entry) error {
	state := map[string]replay.Value{}
	for _, e := range []*timeline.Entry{later, earlier} {
		for i, c := range e.Changes {
			state[c.Key] = replay.BeforeKey(e, i)
		}
	}
	return s.contrastOrders(f, state, [2]*timeline.Entry{earlier, later})
}

// contrastOrders replays two events in both orders, and gives a finding the keys that they leave unequal.
func (s *Stretch) contrastOrders(f *Finding, state map[string]replay.Value, pair [2]*timeline.Entry) error {
	outcomes, err := Diverge(s.Replayer, state, pair[:], []*timeline.Entry{pair[1], pair[0]})
	if len(outcomes) == 0 {
		return err
	}
	for _, o := range outcomes {
		f.Keys = append(f.Keys, o.Key)
	}
	for _, key := range slices.Sorted(maps.Keys(state)) {
		whole, _, err := s.Replayer.State(state[key])
		if err != nil {
			return err
		}
		f.Witness = append(f.Witness, Witness{Key: key, Value: bytes.Clone(state[key].Seen), State: whole})
	}
	return nil
}

// lineage lists, last first, the events of a cut that gave a life its value of a key, through its rollbacks.
func (s *Stretch) lineage(life *timeline.Life, key []string, cut *history.Cut) (uses []*timeline.Entry, err error) {
	for life != nil && len(uses) < lineageReach {
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		end, _, err := life.LastInside(cut, life.Base)
		if err != nil {
			return nil, err
		}
		for e, err := range life.Log.BackwardFor(life.Base+1, end, func() ([]string, history.Pos) { return key, 0 }) {
			if err != nil || len(uses) == lineageReach {
				return uses, err
			}
			if e.Kind == history.Event && e.Change(key[0]) != nil && cut.Has(e.Dot) && !first.Cut.Has(e.Dot) {
				uses = append(slices.DeleteFunc(uses, func(repeat *timeline.Entry) bool { return repeat.Dot == e.Dot }), e)
			}
		}
		cut = first.Cut
		if life, err = s.rolledBackInto(life); err != nil {
			return nil, err
		}
	}
	return uses, nil
}

// rolledBackInto returns the replica's own earlier life that had the state which a life began with, or nil.
func (s *Stretch) rolledBackInto(life *timeline.Life) (*timeline.Life, error) {
	if life.Start != timeline.Restored {
		return nil, nil
	}
	first, err := life.First()
	for past := life.Previous; past != nil && err == nil; past = past.Previous {
		var had bool
		if had, err = s.Replayer.Had(past, first); had {
			return past, nil
		}
	}
	return nil, err
}
