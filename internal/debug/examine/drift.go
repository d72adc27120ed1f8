package examine

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// lookBackReach bounds lookBack. A replica may skip events in every window, and
// each cold key would cost a read of the whole history.
const lookBackReach = 2048

// findDrift looks for a touch that doesn't find what the last one left. Where
// the last one lies before the window, unequal starts raise a doubt instead.
func (w *window) findDrift(s *slot, tracks *[2]track) error {
	var breaks [2][]int32
	for side, t := range tracks {
		ahead := false
		for i := s.from[side]; i < s.to[side]; i++ {
			it, c := w.touched(side, i)
			// The next window may never see the first touch from there, if one from here overwrites it.
			// And no window comes before the first, whose cut a drift may have kept from being compared.
			owned := it.place == inside || it.place == after && (!ahead || i < t.stop) || it.place == before && w.opening && s.end != 0
			if ahead = ahead || it.place == after; i == t.begin || !owned {
				continue
			}
			if _, previous := w.touched(side, i-1); !bytes.Equal(previous.After, c.Before) {
				breaks[side] = append(breaks[side], i)
			}
		}
	}
	// A slot that an edge has stretched may hold a match at which the sides differed.
	natural := !s.open && tracks[0].must <= s.from[0] && tracks[1].must <= s.from[1]
	mutual := len(breaks[0]) > 0 && len(breaks[1]) > 0 && natural && s.endSeen && s.end == 0
	var explained Mask
	for side := range breaks {
		for _, i := range breaks[side] {
			if mutual {
				if alike, err := w.driftedAlike(s, side, i, breaks[1-side]); err != nil {
					return err
				} else if alike {
					continue
				}
			}
			previous, left := w.touched(side, i-1)
			mask, err := w.blameDrift(s, side, i, previous.Pos, left.After)
			if err != nil {
				return err
			}
			if i == s.from[side] {
				explained |= mask
			}
		}
	}
	for side := range breaks {
		// An event of the starting cut that came later may have overwritten what the first touch found.
		covered := w.opening && s.start == 0 && tracks[side].must > s.from[side]
		// One side's drift accounts for the unequal starts, and so would hide the other's.
		if s.first && (!s.startSeen || covered || explained != 0) {
			if err := w.lookBack(s, side); err != nil {
				return err
			}
		}
	}
	if !s.first || s.start&^explained == 0 {
		return nil
	}
	first, _ := w.touched(1, w.firstTouch[1][s.key])
	w.awaitRank(first) // the ledger ranks a doubt only once the window has been kept
	s.doubt = w.newDoubt(s.key, s.start&^explained)
	s.doubt.values = [2][]byte{s.values[0].Seen, s.values[1].Seen}
	return nil
}

// driftedAlike reports whether the other side made the same drift, in a slot
// that ends equal. That end proves it only of a drift that wasn't overwritten.
func (w *window) driftedAlike(s *slot, side int, t int32, others []int32) (bool, error) {
	_, left := w.touched(side, t-1)
	_, found := w.touched(side, t)
	drift := newCause(found.Key, replay.Value{Seen: left.After}, replay.Value{Seen: found.Before})
	for _, i := range others {
		if _, c := w.touched(1-side, i); Difference(c.Before, found.Before)&drift.mask == 0 {
			return true, nil
		}
	}
	drift.Finding, drift.side, drift.next = &Finding{Kind: Drift}, side, t
	err := w.findErased(s, &drift)
	return !drift.erased, err
}

// newDoubt starts from the window's own first touches of a key, since any others up to its first slot have been compared already.
func (w *window) newDoubt(key int32, mask Mask) *doubt {
	d := &doubt{key: w.keys[key], mask: mask}
	for side := range d.trails {
		it, c := w.touched(side, w.firstTouch[side][key])
		d.trails[side] = trail{w: w, side: side, touch: w.firstTouch[side][key], pos: it.Pos, found: c.Before}
	}
	return d
}

// blameDrift notes that a touch didn't find what was left at an earlier position.
func (w *window) blameDrift(s *slot, side int, t int32, since history.Pos, left []byte) (Mask, error) {
	f, err := w.driftAt(side, t)
	if err != nil {
		return 0, err
	}
	_, c := w.touched(side, t)
	drift := newCause(c.Key, replay.Value{Seen: left}, replay.Value{Seen: c.Before})
	drift.Finding, drift.side, drift.next = f, side, t
	f.Since, f.Witness = since, []Witness{{Key: c.Key, Value: bytes.Clone(left)}, {Key: c.Key, Value: bytes.Clone(c.Before)}}
	s.causes, w.Findings = append(s.causes, drift), append(w.Findings, f)
	return drift.mask, nil
}

// lookBack checks a key's first touch against its last one before the window,
// where the sides' values can't be compared. A repeat need go no further than
// its original.
func (w *window) lookBack(s *slot, side int) error {
	t, life := s.from[side], w.Lives[side]
	// The slot may end before that touch, and take its value from what the touch found.
	if t == w.firstTouch[side][s.key+1] || t != w.firstTouch[side][s.key] {
		return nil
	}
	it, found := w.touched(side, t)
	if it.place != inside {
		return nil
	}
	floor := life.Base
	if it.role != repeat {
		floor = max(floor, it.Pos-min(it.Pos, lookBackReach))
	}
	for e, err := range life.Log.Backward(floor+1, it.Pos-1) {
		if err != nil {
			return err
		}
		if left := e.Change(found.Key); left != nil && e.Kind == history.Event {
			if !bytes.Equal(left.After, found.Before) {
				_, err = w.blameDrift(s, side, t, e.Pos, left.After)
			}
			return err
		}
	}
	if floor != life.Base {
		return nil
	}
	left, known, err := statedAtBase(life, found.Key)
	if life.Start == timeline.AfterExpiry {
		left, known = w.beforeOtherDrift(s, side, found)
	} else if !known && err == nil && w.opening && w.snapshots[side] != nil {
		var base replay.AtCut
		base, err = w.snapshots[side]()
		left, known = base.Value(found.Key)
	}
	if known && !bytes.Equal(left, found.Before) {
		_, err = w.blameDrift(s, side, t, life.Base, left)
	}
	return err
}

// snapshots gives the values that each restored side began with, if the sides didn't begin equal.
// That takes a pass over the life that a snapshot came from, which sound replicas are spared.
type snapshots [2]func() (replay.AtCut, error)

func (s *Stretch) snapshotsAt(from Place) (given snapshots) {
	for side, life := range s.Lives {
		if life.Start == timeline.Restored && !from.Even && !from.Adrift && !s.afterGap() {
			given[side] = wait.Once(func() (replay.AtCut, error) { return s.Replayer.StateThrough(life, life.Base) })
		}
	}
	return given
}

// beforeOtherDrift returns what the other side held at a slot's start, if it has since drifted to another value than a touch found.
func (w *window) beforeOtherDrift(s *slot, side int, found *history.Change) (value []byte, known bool) {
	for _, c := range s.causes {
		if c.Kind == Drift && c.side != side && c.next == s.from[c.side] && !bytes.Equal(c.Witness[1].Value, found.Before) {
			return c.Witness[0].Value, true
		}
	}
	return nil, false
}

// statedAtBase returns a key's value where a life begins, if its own log says.
func statedAtBase(life *timeline.Life, key string) (value []byte, known bool, err error) {
	if life.Start != timeline.Restored || key == history.WholeKey {
		return nil, life.Start == timeline.Born && key != history.WholeKey, nil
	}
	restore, err := life.Log.At(life.Base)
	if err != nil || restore.Change(key) == nil {
		return nil, err == nil && restore.Extra.Listed, err
	}
	return restore.Change(key).After, true, nil
}

func (w *window) driftAt(side int, t int32) (*Finding, error) {
	f, err := w.found(Drift, ref{side, w.touches[side][t].item})
	_, c := w.touched(side, t)
	f.Keys = []string{c.Key}
	return f, err
}
