package examine

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
)

// These compare whole states, and so read both lives from their starts.

// HoldSame reports whether running hashes that differ at a cut do so only by the traces of drifts.
func (s *Stretch) HoldSame(cut *history.Cut) (bool, error) {
	at, err := s.statesAt(cut)
	return err == nil && at[0].Sure && at[1].Sure && at[0].Held() == at[1].Held(), err
}

// EndEqualIn reports whether the sides are known to hold the same at the end in
// what was damaged, or else in all their keys. It reads both lives.
func (s *Stretch) EndEqualIn(damage []Damage) (bool, error) {
	end, err := s.End()
	if err != nil {
		return false, err
	}
	var at, last [2]replay.AtCut
	err = bothSides(func(side int) (err error) {
		life := s.Lives[side]
		if at[side], err = s.Replayer.StateAt(life, end.Filled()); err == nil {
			err = s.addTrailing(side, end, &at[side])
		}
		if through := min(life.End, s.Stop[side]); err == nil { // a constructed cut leaves out the checks next to it
			if s.Limit != nil && through == life.End {
				through = at[side].Pos
			}
			last[side], err = s.Replayer.StateThrough(life, through)
		}
		return err
	})
	if err != nil || len(damage) == 0 {
		return err == nil && at[0].Sure && at[1].Sure && at[0].Held() == at[1].Held() && last[0].Hidden == last[1].Hidden, err
	}
	return !slices.ContainsFunc(damage, func(d Damage) bool {
		// The other side's drift may lie next to its cut, so its recorded value counts too.
		equal := func(x, y replay.AtCut) bool {
			return x.Knows(d.Key) == y.Knows(d.Key) && !x.Doubtful[d.Key] && !y.Doubtful[d.Key] && d.Ever.Agree(x.State[d.Key], y.State[d.Key])
		}
		return !equal(at[0], at[1]) && !equal(last[0], last[1]) && !equal(at[0], last[1]) && !equal(last[0], at[1])
	}), nil
}

// BeganEqualIn reports whether the sides are known to hold the same in some damage's fields where they are first compared.
func (s *Stretch) BeganEqualIn(d Damage) (bool, error) {
	start, _, _, err := s.Bounds()
	if err != nil {
		return false, err
	}
	at, err := s.statesAt(start)
	return err == nil && at[0].Knows(d.Key) && at[1].Knows(d.Key) && d.Ever.Agree(at[0].State[d.Key], at[1].State[d.Key]), err
}

func (s *Stretch) statesAt(cut *history.Cut) (at [2]replay.AtCut, err error) {
	err = bothSides(func(side int) (err error) {
		at[side], err = s.Replayer.StateAt(s.Lives[side], cut)
		return err
	})
	return at, err
}
