package examine

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/timeline"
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
		if err == nil && s.open && s.end != 0 {
			err = w.findMaskedSkips(s)
		}
		if err == nil && s.start != 0 && (len(s.causes) > 0 || !s.endSeen) && len(own.items[0]) > 0 {
			trial.knot = own
			err = trial.findSurvivors()
		}
		for c := 0; err == nil && c < len(s.causes) && (s.start != 0 || len(s.causes) > 1 || !s.endSeen); c++ {
			err = w.findErased(s, &s.causes[c])
		}
		if err != nil {
			return err
		}
		s.knot.spreads = s.knot.spreads || len(s.knot.slots) > 1 && s.end&^s.start != 0 && !slices.ContainsFunc(s.causes, firm)
	}
	return nil
}

// findMaskedSkips blames a skipped event that changed nothing where it was
// applied only because of a write from outside the range.
func (w *window) findMaskedSkips(s *slot) error {
	for side := 0; side < 2 && w.Final; side++ {
		for _, t := range w.touches[side][s.from[side]:s.to[side]] {
			it := &w.items[side][t.item]
			if it.role != lone || it.place != inside || it.Changed() || it.Whole() {
				continue
			}
			before := replay.Before(it.Entry)
			before[t.change] = s.ends[1-side]
			after, err := w.Replayer.Apply(it.Entry, before)
			if err != nil {
				return err
			}
			mask := differ(before[t.change], after[t.change]) & s.end
			if mask == 0 {
				continue
			}
			f, err := w.found(Skipped, ref{side, t.item})
			if err != nil {
				return err
			}
			f.Side, f.Keys = 1-side, []string{w.keys[s.key]}
			for i, value := range before {
				f.Witness = append(f.Witness, Witness{Key: it.Changes[i].Key, Value: bytes.Clone(value.Seen)})
			}
			s.causes, w.Findings = append(s.causes, cause{Finding: f, key: f.Keys[0], mask: mask}), append(w.Findings, f)
		}
	}
	return nil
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

// trial replays a knot's events in various orders, and watches one slot.
type trial struct {
	*window
	knot   *knot
	slotOf [2]map[touch]int32
	target int32
	pairs  map[[2]ref]*Finding

	start func(slot int32) replay.Value
}

// orders lists a side's events in the knot: those from before the window, its
// own, and both as that side applied them. Its own are named by side 0's records.
func (t *trial) orders(side int) (earlier, own, all []ref) {
	for _, index := range t.knot.items[side] {
		r := ref{side, index}
		switch it := t.item(r); {
		case it.place == before:
			earlier = append(earlier, r)
		case it.place == inside && it.role == shared:
			if side == 1 {
				r = ref{0, it.mate}
			}
			own = append(own, r)
		default:
			continue
		}
		all = append(all, r)
	}
	return earlier, own, all
}

func (t *trial) atEntry(side int) func(int32) replay.Value {
	return func(slot int32) replay.Value { return t.slots[slot].values[side] }
}

// findOrder compares the sides' orders of the window's own events. It also
// compares each side's order with the one in which the events from before the
// window come first, as they did on the other side.
func (t *trial) findOrder() error {
	if !t.knot.mixed {
		return nil
	}
	var owns [2][]ref
	for side := range owns {
		earlier, own, all := t.orders(side)
		if owns[side] = own; len(earlier) == 0 {
			continue
		}
		t.start = func(slot int32) replay.Value {
			if s := &t.slots[slot]; s.to[side] > s.from[side] {
				return t.valueBefore(side, s.from[side])
			}
			return t.slots[slot].values[side]
		}
		causes := len(t.slots[t.target].causes)
		if err := t.reconcile(slices.Concat(earlier, own), all); err != nil || len(t.slots[t.target].causes) > causes {
			return err // an earlier event had the last word, which may hide how the window's own were ordered
		}
	}
	// Where one event names other keys on each side, a side may have events that the other lacks.
	for side := range owns {
		others := map[ref]bool{}
		for _, r := range owns[1-side] {
			others[r] = true
		}
		owns[side] = slices.DeleteFunc(owns[side], func(r ref) bool { return !others[r] })
	}
	t.start = t.atEntry(0)
	return t.reconcile(owns[0], owns[1])
}

// findSurvivors works out how much of the target's first difference its events would have left.
func (t *trial) findSurvivors() error {
	_, own, _ := t.orders(0)
	var ends [2]replay.Value
	for side := range ends {
		t.start = t.atEntry(side)
		state, err := t.run(own)
		if err != nil {
			return err
		}
		ends[side] = t.value(state, t.target)
	}
	if sure(ends[0], ends[1]) {
		t.slots[t.target].survives = differ(ends[0], ends[1])
	}
	return nil
}

func (t *trial) value(state map[int32]replay.Value, slot int32) replay.Value {
	if value, written := state[slot]; written {
		return value
	}
	return t.start(slot)
}

func (t *trial) inputs(state map[int32]replay.Value, r ref) []replay.Value {
	values := replay.Before(t.item(r).Entry)
	for i := range values {
		if slot, tracked := t.slotOf[r.side][touch{r.index, int32(i)}]; tracked {
			values[i] = t.value(state, slot)
		}
	}
	return values
}

func (t *trial) run(order []ref) (map[int32]replay.Value, error) {
	state := map[int32]replay.Value{}
	for _, r := range order {
		values, err := t.Replayer.Apply(t.item(r).Entry, t.inputs(state, r))
		if err != nil {
			return nil, err
		}
		for i, value := range values {
			if slot, tracked := t.slotOf[r.side][touch{r.index, int32(i)}]; tracked {
				state[slot] = value
			}
		}
	}
	return state, nil
}

// reconcile turns order b into order a by swaps of neighbours: a's first event
// moves to the front, then its second, and so on. If the target ends up
// different, some swap on the way changes it, and two bisections find one.
func (t *trial) reconcile(a, b []ref) error {
	if slices.Equal(a, b) {
		return nil
	}
	var failure error
	result := func(order []ref) replay.Value {
		state, err := t.run(order)
		if failure = cmp.Or(failure, err); err != nil {
			return replay.Value{Status: replay.Unsure}
		}
		return t.value(state, t.target)
	}
	endA, endB := result(a), result(b)
	if !sure(endA, endB) || bytes.Equal(endA.Seen, endB.Seen) {
		return failure
	}
	turn := make(map[ref]int, len(a))
	for i, r := range a {
		turn[r] = i
	}
	stage := func(moved int) []ref {
		return append(slices.Clone(a[:moved]), slices.DeleteFunc(slices.Clone(b), func(r ref) bool { return turn[r] < moved })...)
	}
	changed := func(order []ref) bool { return !bytes.Equal(result(order).Seen, endB.Seen) }
	moved := sort.Search(len(a)-1, func(moved int) bool { return changed(stage(moved + 1)) })
	order := stage(moved)
	from := slices.Index(order, a[moved])
	shifted := func(steps int) []ref {
		return slices.Insert(slices.Delete(slices.Clone(order), from, from+1), from-steps, a[moved])
	}
	steps := sort.Search(from-moved-1, func(steps int) bool { return changed(shifted(steps + 1)) })
	if failure != nil || from == moved {
		return failure
	}
	order = shifted(steps)
	return t.blameOrder(order[:from-steps-1], [2]ref{a[moved], order[from-steps-1]}, differ(endA, endB))
}

func (t *trial) blameOrder(lead []ref, pair [2]ref, mask Mask) error {
	s := &t.slots[t.target]
	f := t.pairs[pair]
	if f == nil {
		var err error
		if f, err = t.newOrder(lead, pair); f == nil {
			return err
		}
		t.pairs[pair], t.Findings = f, append(t.Findings, f)
	}
	if s.endSeen {
		f.Standing = Firm
	}
	s.causes = append(s.causes, cause{Finding: f, key: t.keys[s.key], mask: mask})
	return nil
}

func (t *trial) newOrder(lead []ref, pair [2]ref) (*Finding, error) {
	slots, err := t.run(lead)
	if err != nil {
		return nil, err
	}
	state := map[string]replay.Value{}
	var both [2]*Finding
	var entries [2]*timeline.Entry
	for i, r := range pair {
		entries[i] = t.item(r).Entry
		for c, value := range t.inputs(slots, r) {
			state[entries[i].Changes[c].Key] = value
		}
		if both[i], err = t.found(Order, r); err != nil {
			return nil, err
		}
		if other := 1 - r.side; both[i].At[other] == 0 {
			if both[i].At[other], _, err = t.Lives[other].Locate(both[i].ID, t.From.From[other], false); err != nil {
				return nil, err
			}
		}
	}
	outcomes, err := Diverge(t.Replayer, state, entries[:], []*timeline.Entry{entries[1], entries[0]})
	if len(outcomes) == 0 {
		return nil, err
	}
	slices.SortFunc(both[:], (*Finding).Compare)
	f := both[0]
	f.Side, f.Standing, f.With, f.WithAt = 0, Tentative, both[1].ID, both[1].At
	for _, o := range outcomes {
		f.Keys = append(f.Keys, o.Key)
	}
	for key, value := range state {
		whole, _, err := t.Replayer.State(value)
		if err != nil {
			return nil, err
		}
		f.Witness = append(f.Witness, Witness{Key: key, Value: bytes.Clone(value.Seen), State: whole})
	}
	slices.SortFunc(f.Witness, func(x, y Witness) int { return cmp.Compare(x.Key, y.Key) })
	return f, nil
}
