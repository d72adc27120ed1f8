package examine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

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
		case it.place == before && it.role < repeat:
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
	s := &t.slots[t.target]
	// A side whose first value is unknown has its last to go by, which came of its own order.
	order := max(0, slices.IndexFunc(s.values[:], func(v replay.Value) bool { return v.Status != replay.Sure }))
	_, own, _ := t.orders(order)
	ends := s.ends
	for side := range ends {
		if s.values[side].Status != replay.Sure {
			continue
		}
		t.start = t.atEntry(side)
		state, err := t.run(own)
		if err != nil {
			return err
		}
		ends[side] = t.value(state, t.target)
	}
	if sure(ends[0], ends[1]) {
		s.survives = differ(ends[0], ends[1])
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
	slices.SortFunc(both[:], (*Finding).Compare)
	f := both[0]
	f.Side, f.Standing, f.With, f.WithAt = 0, Tentative, both[1].ID, both[1].At
	if err := t.contrastOrders(f, state, entries); err != nil || len(f.Keys) == 0 {
		return nil, err
	}
	return f, nil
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
