package examine

import (
	"bytes"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

const (
	orderReach  = 64      // how many of a key's last uses orderBehind compares on each side
	repeatReach = 1 << 16 // how many are remembered, to tell a repeat from its original
)

// Behind yields what the sides' own logs show that may have left them unequal in one
// of an opening's keys, if it has any, latest first. No stretch need hold it: the other side
// may have those events only in a snapshot, or from another life.
func (s *Stretch) Behind(opening *Finding, key string, cut *history.Cut) iter.Seq2[*Finding, error] {
	return func(yield func(*Finding, error) bool) {
		offer := func(f *Finding, err error) bool {
			if f != nil && err == nil {
				f.Clock = opening.Clock
				f.Rank, err = s.rankBehind(f)
			}
			return f == nil && err == nil || yield(f, err) && err == nil
		}
		for side := range s.Lives {
			if !offer(s.checkBehind(opening, side, cut)) {
				return
			}
		}
		if len(opening.Keys) == 0 {
			return
		}
		var recent [2][]*timeline.Entry
		for side := range s.Lives {
			first, err := s.Lives[side].First()
			if !offer(nil, err) {
				return
			}
			copied, err := s.copiedByOther(side)
			if !offer(nil, err) {
				return
			}
			var next *timeline.Entry
			repeats := map[history.Dot]*timeline.Entry{}
			for e, err := range s.lineage(side, key, cut) {
				if !offer(nil, err) || !offer(s.driftBetween(side, key, e, next)) {
					return
				}
				if next = e; e.Pos <= s.Lives[side].Base && !first.Cut.Has(e.Dot) {
					continue // the rollback undid it
				}
				if !copied(e) && !offer(s.faultAt(side, e, repeats[e.Dot])) {
					return
				}
				if cut.Has(e.Dot) && len(recent[side]) < orderReach {
					recent[side] = append(recent[side], e)
				}
				if len(repeats) == repeatReach {
					clear(repeats)
				}
				if e.Changed() {
					repeats[e.Dot] = e
				}
			}
			if next != nil && !offer(s.driftSinceBase(side, key, next)) {
				return
			}
		}
		offer(s.orderBehind(key, recent))
	}
}

// copiedByOther tells which of a side's records the other side's snapshot holds the outcome of, right or wrong.
func (s *Stretch) copiedByOther(side int) (func(*timeline.Entry) bool, error) {
	other := s.Lives[1-side]
	first, err := other.First()
	var source *timeline.Life
	if err == nil && other.Start == timeline.Restored {
		source, err = s.Replayer.PastThatHad(other, s.Lives[side])
	}
	return func(e *timeline.Entry) bool { return source != nil && e.Pos <= source.End && first.Cut.Has(e.Dot) }, err
}

// rankBehind places a finding where side 0 first applied one of its events, or else at that side's start.
func (s *Stretch) rankBehind(f *Finding) (Rank, error) {
	rank := Rank{Pos: history.MaxPos, Sub: inTurn}
	for _, id := range []history.ID{f.ID, f.With} {
		if id.Seq == 0 {
			continue
		}
		if pos, found, err := s.Lives[0].Locate(id, f.At[0], true); err != nil {
			return Rank{}, err
		} else if found && pos < rank.Pos {
			if rank.Pos = pos; id == f.With {
				f.ID, f.With, f.At, f.WithAt = f.With, f.ID, f.WithAt, f.At
			}
		}
	}
	if rank.Pos == history.MaxPos || rank.Pos == s.Lives[0].Base {
		return Rank{Pos: s.Lives[0].Base}, nil
	}
	return rank, nil
}

// checkBehind finds a check that had shown the very change which the sides differ by.
func (s *Stretch) checkBehind(opening *Finding, side int, cut *history.Cut) (*Finding, error) {
	if opening.Residue() == (history.StateHash{}) {
		return nil, nil
	}
	at, err := s.Replayer.StateAt(s.Lives[side], cut)
	seen := Finding{Kind: Opening, Side: side, Skew: opening.Skew}
	if err != nil || at.HiddenBy == nil || at.Hidden != seen.OwnSkew() {
		return nil, err
	}
	f := &Finding{Kind: Drift, Side: side, Since: s.Lives[side].Base, Skew: at.Hidden}
	f.At[side] = at.HiddenBy.Pos
	return f, nil
}

// driftBetween compares a use of a key with the one before, or with the restore between them.
func (s *Stretch) driftBetween(side int, key string, previous, next *timeline.Entry) (*Finding, error) {
	if next == nil {
		return nil, nil
	}
	if slices.ContainsFunc(next.Log.Restores, func(pos history.Pos) bool { return previous.Pos < pos && pos < next.Pos && !next.Log.Restarts[pos] }) {
		return s.driftSinceBase(side, key, next)
	}
	return driftOf(side, key, previous.Pos, previous.Change(key).After, next), nil
}

// driftSinceBase compares a life's first use of a key with what the life began with.
func (s *Stretch) driftSinceBase(side int, key string, first *timeline.Entry) (*Finding, error) {
	life := s.Lives[side]
	for life.Base >= first.Pos {
		life = life.Previous
	}
	base, err := s.Replayer.StateThrough(life, life.Base)
	if left, known := base.Value(key); err == nil && known {
		return driftOf(side, key, life.Base, left, first), nil
	}
	return nil, err
}

// driftOf returns a finding if an event didn't find what was left at an earlier position.
func driftOf(side int, key string, since history.Pos, left []byte, next *timeline.Entry) *Finding {
	found := next.Change(key).Before
	if bytes.Equal(left, found) {
		return nil
	}
	f := &Finding{Kind: Drift, Side: side, ID: next.ID, Since: since, Keys: []string{key}, Witness: []Witness{{Key: key, Value: left}, {Key: key, Value: found}}}
	f.At[side] = next.Pos
	return f
}

// faultAt reports an event that its side repeated or misapplied, or that the other side skipped.
func (s *Stretch) faultAt(side int, e, repeat *timeline.Entry) (*Finding, error) {
	other, err := s.Lives[1-side].Last()
	if err != nil {
		return nil, err
	}
	f, without := &Finding{Side: side, ID: e.ID}, replay.Before(e)
	switch {
	case repeat != nil:
		f.Kind, f.Since, e, without = Duplicate, e.Pos, repeat, replay.Before(repeat)
	case !other.Cut.Has(e.Dot) && other.Cut.Reaches(e.Dot):
		f.Kind, f.Side = Skipped, 1-side
	default:
		var verdict replay.Verdict
		if verdict, without, err = s.Replayer.Check(e); verdict != replay.Wrong || !e.Changed() && repeated(e) {
			return nil, err
		}
		f.Kind = Misapplied
	}
	f.At[side] = e.Pos
	for i, c := range e.Changes {
		if differ(without[i], replay.Value{Seen: c.After}) != 0 {
			f.Keys = append(f.Keys, c.Key)
		}
	}
	if slices.Sort(f.Keys); len(f.Keys) == 0 {
		return nil, nil
	}
	return f, nil
}

// repeated reports whether an entry's event was already in its replica's cut, or that can't be ruled out.
func repeated(e *timeline.Entry) bool {
	before, err := e.Log.ProgressAt(e.Pos - 1)
	return err != nil || before.Cut.Has(e.Dot)
}

// orderBehind finds two of a key's recent uses that the sides applied in different orders, and that don't commute.
func (s *Stretch) orderBehind(key string, recent [2][]*timeline.Entry) (*Finding, error) {
	var places [2]map[history.Dot]history.Pos
	var all []*timeline.Entry
	for side, uses := range recent {
		places[side] = map[history.Dot]history.Pos{}
		for _, e := range uses {
			if places[side][e.Dot] = e.Pos; !slices.ContainsFunc(all, func(other *timeline.Entry) bool { return other.Dot == e.Dot }) {
				all = append(all, e)
			}
		}
	}
	for side, life := range s.Lives {
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		// An event that only a snapshot holds came before all that was applied to it.
		for _, e := range all {
			older := slices.ContainsFunc(recent[side], func(use *timeline.Entry) bool { return use.Pos < life.Base })
			if places[side][e.Dot] == 0 && first.Cut.Has(e.Dot) && life.Start == timeline.Restored && !older {
				places[side][e.Dot] = life.Base
			}
		}
	}
	for i, x := range all {
		for _, y := range all[i+1:] {
			f := &Finding{Kind: Order, ID: y.ID, With: x.ID}
			for side := range places {
				f.At[side], f.WithAt[side] = places[side][y.Dot], places[side][x.Dot]
			}
			unknown := func(side int) bool { return min(f.At[side], f.WithAt[side]) == 0 || f.At[side] == f.WithAt[side] }
			if unknown(0) || unknown(1) || f.At[0] < f.WithAt[0] == (f.At[1] < f.WithAt[1]) {
				continue
			}
			if err := s.contrastOrders(f, Found(x, y), [2]*timeline.Entry{y, x}); err != nil || slices.Contains(f.Keys, key) {
				return f, err
			}
		}
	}
	return nil, nil
}

// lineage yields, last first, the events of a cut that gave a side its value of a key, through its rollbacks.
func (s *Stretch) lineage(side int, key string, cut *history.Cut) iter.Seq2[*timeline.Entry, error] {
	sought := func() ([]string, history.Pos) { return []string{key}, 0 }
	return func(yield func(*timeline.Entry, error) bool) {
		for life, cut := s.Lives[side], cut; life != nil; {
			last, err := life.Last()
			var end history.Pos
			if err == nil {
				end, _, err = life.LastInside(cut.Intersect(last.Cut), life.Base)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for e, err := range life.Log.BackwardFor(life.Base+1, end, sought) {
				if (err != nil || e.Kind == history.Event && e.Change(key) != nil) && (!yield(e, err) || err != nil) {
					return
				}
			}
			first, err := life.First()
			if err == nil {
				cut = first.Cut
				life, err = s.Replayer.RolledBackInto(life)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// WroteBefore reports whether a side's life itself changed a key, by one of a cut's events.
func (s *Stretch) WroteBefore(side int, key string, cut *history.Cut) (bool, error) {
	for e, err := range s.lineage(side, key, cut) {
		if err != nil || e.Pos <= s.Lives[side].Base {
			return false, err
		} else if c := e.Change(key); cut.Has(e.Dot) && !bytes.Equal(c.Before, c.After) {
			return true, nil
		}
	}
	return false, nil
}
