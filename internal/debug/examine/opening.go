package examine

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// Bounds returns the cut at which the stretch begins, the events in it that
// both sides have, and whether one side never reaches that cut.
func (s *Stretch) Bounds() (start, common *history.Cut, adrift bool, err error) {
	var first, last [2]*history.Progress
	err = bothSides(func(side int) (err error) {
		if first[side], err = s.Lives[side].First(); err == nil {
			last[side], err = s.Lives[side].Last()
		}
		return err
	})
	if err != nil {
		return nil, nil, false, err
	}
	start, common = first[0].Cut.Union(first[1].Cut), last[0].Cut.Intersect(last[1].Cut)
	for side := range 2 {
		// A side with a gap may have any event without having shown it.
		adrift = adrift || !first[side].Blind && !s.Lives[side].FollowsGap() && !last[side].Cut.Filled().Contains(start)
	}
	if s.Limit != nil {
		common, adrift = common.Intersect(s.Limit), adrift || !s.Limit.Contains(start)
	}
	return start, common.Without(start), adrift, nil
}

// Begin returns the stretch's first place, and a finding if the sides already differ there.
func (s *Stretch) Begin() (Place, *Finding, error) {
	start, _, adrift, err := s.Bounds()
	if err != nil {
		return Place{}, nil, err
	}
	place := Place{Opening: true, Adrift: adrift}
	var at [2]replay.AtCut
	for side, life := range s.Lives {
		if place.Progress[side], err = life.First(); err != nil {
			return Place{}, nil, err
		}
		if start.Size() > 0 {
			hint := history.Pos(start.Size()-place.Progress[side].Cut.Size()) + life.Base
			// A checkpoint at the very cut may lie past a repeat, which would then go unseen.
			reached := func(c *history.Cut) bool { return !start.Contains(c) || c.Contains(start) }
			if place.Progress[side], err = life.Seek(hint, reached); err != nil {
				return Place{}, nil, err
			}
			if !adrift && s.Lives[0].Start != timeline.AfterGap && s.Lives[1].Start != timeline.AfterGap {
				if at[side], err = s.Replayer.HashFrom(life, place.Progress[side], start); err != nil {
					return Place{}, nil, err
				}
				last, _ := life.Last()                                             // Bounds has read it
				at[side].Sure = at[side].Sure && last.Cut.Filled().Contains(start) // what it lacks may lie in a gap
			}
		} else {
			at[side] = replay.AtCut{Hash: place.Progress[side].State, Sure: !place.Progress[side].Blind}
		}
		place.From[side] = place.Progress[side].Pos
	}
	if s.afterGap() {
		place.Start = start
	}
	if !at[0].Sure || !at[1].Sure {
		place.Veiled = s.afterExpiry() && (at[0].Veiled() || at[1].Veiled())
		return place, nil, nil
	}
	if place.Even = at[0].Hash == at[1].Hash; place.Even {
		place.Counted = [2]history.Pos{at[0].Pos, at[1].Pos}
		return place, nil, nil
	}
	opening, err := s.newOpening()
	if err != nil {
		return Place{}, nil, err
	}
	opening.Skew = at[1].Hash.Sub(at[0].Hash)
	if s.Lives[opening.Side].Start == timeline.Restored {
		err = s.nameOpening(opening, start)
		if base, _ := s.Lives[opening.Side].First(); opening.Standing == Firm && !base.Cut.Contains(start) {
			opening.Standing = Faint // the order in which it caught up with the other's snapshot may be to blame
		}
	} else if place.Even, err = s.HoldSame(start); place.Even || err != nil {
		return place, nil, err
	}
	if opening.Standing == Void {
		place.Even, opening = !opening.Veiled, nil
	}
	return place, opening, err
}

func (s *Stretch) afterGap() bool {
	return s.Lives[0].FollowsGap() || s.Lives[1].FollowsGap()
}

// newOpening puts a difference at the start down to the side that began last,
// or to a gap, behind which anything may have happened.
func (s *Stretch) newOpening() (*Finding, error) {
	var sizes [2]uint64
	for side, life := range s.Lives {
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		switch life.Start {
		case timeline.AfterGap:
			sizes[side] = history.MaxPos
		case timeline.AfterExpiry:
			sizes[side] = first.Cut.Size() + 2
		case timeline.Restored:
			if sizes[side], err = s.suspicion(side, first); err != nil {
				return nil, err
			}
		case timeline.Born:
		}
	}
	f := &Finding{Kind: Opening, At: [2]history.Pos{s.Lives[0].Base, s.Lives[1].Base}, Rank: Rank{Pos: s.Lives[0].Base}}
	if sizes[1] >= sizes[0] {
		f.Side = 1
	}
	return f, nil
}

// suspicion ranks a restore by where its snapshot came from: its own replica's past, the other's,
// a third life, or none at all. Of two from the same place, the later counts for more.
func (s *Stretch) suspicion(side int, first *history.Progress) (uint64, error) {
	life, other := s.Lives[side], s.Lives[1-side]
	if other.Start == timeline.Born {
		return 1, nil
	}
	if past, err := s.Replayer.RolledBackInto(life); past != nil || err != nil {
		return 1, err
	}
	if past, err := s.Replayer.PastThatHad(life, other.Previous); past != nil || err != nil {
		return 2, err
	}
	if other.Start == timeline.Restored {
		if faithful, err := s.Replayer.Faithful(life); !faithful {
			return history.MaxPos/2 + first.Cut.Size(), err
		}
	}
	return first.Cut.Size() + 3, nil
}

// Reblame moves an opening to the other side, or gives it keys, if what has been captured since it was found says so.
func (s *Stretch) Reblame(opening *Finding) error {
	if now, err := s.newOpening(); err != nil || now.Side == opening.Side && len(opening.Keys) > 0 {
		return err
	}
	_, now, err := s.Begin()
	if now != nil {
		if opening.Side, opening.Witness = now.Side, now.Witness; len(opening.Keys) == 0 {
			opening.Keys, opening.Damage = now.Keys, now.Damage
		}
	}
	return err
}

// nameOpening says which keys a restore got wrong, and ranks it where side 0 reached its cut.
func (s *Stretch) nameOpening(f *Finding, start *history.Cut) error {
	at, err := s.statesAt(start)
	if err != nil {
		return err
	}
	f.Rank.Pos = at[0].Pos + 1
	f.Skew = at[1].Held().Sub(at[0].Held())
	f.nameKeys(at, 1-f.Side, 0)
	if f.Veiled = len(at[0].Doubtful)+len(at[1].Doubtful) > 0; f.Veiled {
		f.Skew = f.Skew.Sub(f.Residue()) // the rest may be no more than those keys
	}
	if f.Skew == (history.StateHash{}) {
		f.Standing = Void
	} else if f.Residue() != (history.StateHash{}) && !at[1-f.Side].Complete {
		return s.nameByPast(f, start, at)
	}
	return nil
}

// Unaccounted returns a finding and the last cut if the sides differ there, for a stretch
// with a restore that couldn't be compared where it begins and has shown no cause since.
func (s *Stretch) Unaccounted() (*Finding, *history.Cut, error) {
	end, err := s.ProbeEnd(nil)
	if err != nil || !end.Sure || !end.Differs() {
		return nil, nil, err
	}
	if first, opening, err := s.Begin(); first.Even || opening != nil || err != nil {
		return nil, nil, err
	}
	at, err := s.statesAt(end.Cut)
	if err != nil || at[0].Held() == at[1].Held() {
		return nil, nil, err
	}
	f, err := s.newOpening()
	if err != nil {
		return nil, nil, err
	}
	f.Standing, f.Skew = Faint, at[1].Held().Sub(at[0].Held())
	f.nameKeys(at, 1-f.Side, 0)
	return f, end.Cut, nil
}

// nameByPast names the keys that the other side has no record of, by what the
// restored replica itself held before. The hashes must bear that out.
func (s *Stretch) nameByPast(f *Finding, start *history.Cut, at [2]replay.AtCut) error {
	previous, other := s.Lives[f.Side].Previous, 1-f.Side
	if previous == nil {
		return nil
	}
	had, err := s.Replayer.StateAt(previous, start)
	if err != nil {
		return err
	}
	maps.Copy(had.State, at[other].State)
	at[other].State, at[other].Complete = had.State, had.Complete
	named := Finding{Skew: f.Skew}
	if named.nameKeys(at, other, 0); named.Residue() == (history.StateHash{}) {
		f.Keys, f.Witness, f.Damage = named.Keys, named.Witness, named.Damage
	}
	return nil
}

// maxNamedKeys bounds a finding where a whole state is wrong.
const maxNamedKeys = 64

// nameKeys gives a finding whose Skew is the second state's hash less the
// first's the keys that they are known to differ in, as damage.
func (f *Finding) nameKeys(states [2]replay.AtCut, expected int, from Clock) {
	all := maps.Clone(states[0].State)
	maps.Copy(all, states[1].State)
	for key := range all {
		if states[0].Knows(key) && states[1].Knows(key) && !bytes.Equal(states[0].State[key], states[1].State[key]) {
			f.Keys = append(f.Keys, key)
		}
	}
	slices.Sort(f.Keys)
	f.Keys = slices.Clone(f.Keys[:min(len(f.Keys), maxNamedKeys)])
	for _, key := range f.Keys {
		a, b := states[0].State[key], states[1].State[key]
		mask, share := Difference(a, b), history.StateHash{}.Replace(key, a, b)
		f.Witness = append(f.Witness, Witness{Key: key, Value: states[expected].State[key]})
		f.Damage = append(f.Damage, Damage{Key: strings.Clone(key), Mask: mask, Ever: mask, From: from, Until: Never, Share: share})
	}
}
