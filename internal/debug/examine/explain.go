package examine

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/replay"
)

// Past largeKnot events, a slot is first tried with its own events alone. A long
// partition can tie a million events together, with thousands of unequal slots.
const largeKnot = 2000

// eraseReach bounds findErased, which is quadratic on damage that lasts.
const eraseReach = 256

// knot is slots that are tied together by events that touch several keys, so
// that a difference in one can pass to another.
type knot struct {
	slots   []int32
	items   [2][]int32
	mixed   bool
	spreads bool       // one of its slots goes wrong with no cause of its own
	heirs   []*Finding // the ledger's: whose damage has been in any of its slots
}

// explain looks for order splits in the slots that end unequal.
func (w *window) explain() error {
	slotOf := w.tie()
	pairs := map[[2]ref]*Finding{}
	for i := range w.slots {
		s := &w.slots[i]
		for c := 0; w.adrift && c < len(s.causes); c++ {
			if err := w.findErased(s, &s.causes[c]); err != nil {
				return err
			}
		}
		if w.adrift || s.endSeen && s.end == 0 {
			continue
		}
		own := &knot{slots: []int32{int32(i)}, mixed: s.mixed}
		for side := range own.items {
			for _, t := range w.touches[side][s.from[side]:s.to[side]] {
				own.items[side] = append(own.items[side], t.item)
			}
		}
		large := len(s.knot.items[0]) > largeKnot
		trial := trial{window: w, knot: s.knot, slotOf: slotOf, target: int32(i), pairs: pairs}
		if large {
			trial.knot = own
		}
		err := trial.findOrder()
		if large && err == nil && s.start == 0 && s.end != 0 && len(s.causes) == 0 {
			trial.knot = s.knot
			err = trial.findOrder()
		}
		if err == nil && s.open && s.apart() != 0 {
			err = cmp.Or(w.findMaskedSkips(s), w.findMaskedContent(s))
		}
		if err == nil && (s.start != 0 || !sure(s.values[0], s.values[1])) && (len(s.causes) > 0 || !s.endSeen) && len(own.items[0]) > 0 {
			trial.knot = own
			err = trial.findSurvivors()
		}
		for c := 0; err == nil && c < len(s.causes) && (s.start != 0 || len(s.causes) > 1 || !s.endSeen); c++ {
			err = w.findErased(s, &s.causes[c])
		}
		if err != nil {
			return err
		}
		if !s.knot.spreads && len(s.knot.slots) > 1 && s.end&^s.start != 0 && !slices.ContainsFunc(s.causes, firm) {
			if s.knot.spreads = s.startSeen; !s.startSeen { // or the difference may be older than the slot
				if s.knot.spreads, err = w.crosses(s); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// crosses reports whether some event leaves a slot's key otherwise when it finds its other keys as the other side did.
func (w *window) crosses(s *slot) (bool, error) {
	for _, t := range w.touches[0][s.from[0]:s.to[0]] {
		it := &w.items[0][t.item]
		if it.role != shared || it.otherKeys || len(it.Changes) == 1 {
			continue
		}
		before := replay.Before(w.items[1][it.mate].Entry)
		before[t.change] = replay.BeforeKey(it.Entry, int(t.change))
		after, err := w.Replayer.Apply(it.Entry, before)
		if err != nil || differ(after[t.change], replay.Value{Seen: it.Changes[t.change].After}) != 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// findErased replays the rest of a slot with and without one fault. The slot's
// end can't show that it was overwritten, if another fault has hit the same field.
func (w *window) findErased(s *slot, c *cause) error {
	if c.values == nil {
		return nil
	}
	values, end := *c.values, s.to[c.side]
	if w.adrift { // no later slot will show the sides equal
		end = w.firstTouch[c.side][s.key+1]
	}
	for i := c.next; i < min(end, c.next+eraseReach) && !c.erased; i++ {
		it, _ := w.touched(c.side, i)
		if it.place == after || it.role == repeat || it.role == lone && c.Kind == Skipped || it.Whole() {
			continue
		}
		for v := range values {
			before, change := replay.Before(it.Entry), w.touches[c.side][i].change
			before[change] = values[v]
			after, err := w.Replayer.Apply(it.Entry, before)
			if err != nil {
				return err
			}
			values[v] = after[change]
		}
		c.erased = sure(values[0], values[1]) && bytes.Equal(values[0].Seen, values[1].Seen)
	}
	return nil
}

func firm(c cause) bool { return !c.suspect }

// tie gives each slot its knot, and returns the slot of each touch.
func (w *window) tie() [2]map[touch]int32 {
	slotOf := [2]map[touch]int32{{}, {}}
	parent := make([]int32, len(w.slots))
	root := func(i int32) int32 {
		for parent[i] != i {
			parent[i], i = parent[parent[i]], parent[i]
		}
		return i
	}
	firstSlot := map[ref]int32{}
	for i := range w.slots {
		parent[i] = int32(i)
		for side, s := 0, &w.slots[i]; side < 2; side++ {
			for _, t := range w.touches[side][s.from[side]:s.to[side]] {
				if len(w.items[side][t.item].Changes) == 1 {
					continue
				}
				slotOf[side][t] = int32(i)
				if other, tied := firstSlot[ref{side, t.item}]; tied {
					parent[root(int32(i))] = root(other)
				} else {
					firstSlot[ref{side, t.item}] = int32(i)
				}
			}
		}
	}
	knots := map[int32]*knot{}
	for i := range w.slots {
		if w.slots[i].amiss() && knots[root(int32(i))] == nil {
			knots[root(int32(i))] = &knot{}
		}
	}
	for i := range w.slots {
		s := &w.slots[i]
		if s.knot = knots[root(int32(i))]; s.knot == nil {
			continue
		}
		s.knot.slots, s.knot.mixed = append(s.knot.slots, int32(i)), s.knot.mixed || s.mixed
		for side := range 2 {
			for _, t := range w.touches[side][s.from[side]:s.to[side]] {
				slotOf[side][t], s.knot.items[side] = int32(i), append(s.knot.items[side], t.item)
			}
		}
	}
	for _, k := range knots {
		for side := range 2 {
			slices.Sort(k.items[side])
			k.items[side] = slices.Compact(k.items[side])
		}
	}
	return slotOf
}
