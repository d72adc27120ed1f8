package examine

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/replay"
)

// findDrift looks for a touch that doesn't find what the last one left. Where
// the last one lies before the window, unequal starts raise a doubt instead.
func (w *window) findDrift(s *slot, tracks *[2]track) error {
	var breaks [2][]int32
	for side, t := range tracks {
		ahead := false
		for i := s.from[side]; i < s.to[side]; i++ {
			it, c := w.touched(side, i)
			// The next window may never see the first touch from there, if one from here overwrites it.
			owned := it.place == inside || it.place == after && !ahead
			if ahead = ahead || it.place == after; i == t.begin || !owned {
				continue
			}
			if _, previous := w.touched(side, i-1); !bytes.Equal(previous.After, c.Before) {
				breaks[side] = append(breaks[side], i)
			}
		}
	}
	alike := len(breaks[0]) > 0 && len(breaks[1]) > 0 && s.endSeen && s.end == 0 &&
		(s.start == 0 || breaks[0][0] != s.from[0] || breaks[1][0] != s.from[1])
	var explained Mask
	for side := range breaks {
		for _, i := range breaks[side] {
			_, c := w.touched(side, i)
			if alike || i == s.from[side] && w.foundAlike(s, tracks, side, c.Before) {
				continue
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
		if s.first && !tracks[1-side].known {
			if err := w.checkRepeat(s, side); err != nil {
				return err
			}
		}
	}
	if !s.first || s.start&^explained == 0 {
		return nil
	}
	s.doubt = &doubt{key: w.keys[s.key], mask: s.start &^ explained, values: [2][]byte{s.values[0].Seen, s.values[1].Seen}}
	for side, t := range tracks {
		// A window's own first touch, since those up to the slot have been compared already.
		it, c := w.touched(side, t.begin)
		s.doubt.trails[side] = trail{w: w, side: side, touch: t.begin, pos: it.Pos, found: c.Before}
	}
	return nil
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

// checkRepeat looks back from a repeat that is its key's first touch, where the
// other side has no value to compare with. It need go no further than the original.
func (w *window) checkRepeat(s *slot, side int) error {
	t, life := s.from[side], w.Lives[side]
	it, found := w.touched(side, t)
	if it.role != repeat || it.place != inside || t != w.firstTouch[side][s.key] {
		return nil
	}
	for e, err := range life.Log.Backward(life.Base+1, it.Pos-1) {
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
	return nil
}

// foundAlike reports whether the other side's next touch finds the same value.
func (w *window) foundAlike(s *slot, tracks *[2]track, side int, value []byte) bool {
	other := 1 - side
	if w.adrift || s.from[other] >= tracks[other].limit {
		return false
	}
	_, c := w.touched(other, s.from[other])
	return bytes.Equal(c.Before, value) && (s.start == 0 || s.from[other] == s.to[other])
}

func (w *window) driftAt(side int, t int32) (*Finding, error) {
	f, err := w.found(Drift, ref{side, w.touches[side][t].item})
	_, c := w.touched(side, t)
	f.Keys = []string{c.Key}
	return f, err
}
