package replay

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// Records don't keep the order of an object's fields, and many languages do. So a replay is given another order than the replica had.

// dependsOnOrder reports whether a replay that gave some keys gives others when fields come in other orders.
// The payload's are left alone if the record bears their order out: it is reproduced in that, and not in reverse.
func (r *Replayer) dependsOnOrder(e *timeline.Entry, gave []history.Change) (bool, error) {
	rotate := rotation()
	if depends, err := r.varies(e, gave, otherOrders(shufflesFor(e, gave))...); !depends || err != nil {
		return depends, err
	}
	own := slices.Clone(e.Changes)
	for i := range own {
		own[i].After = own[i].Before
	}
	if understood, err := r.call(e, own, nil); !understood || digest(own, nil) != digest(e.Changes, nil) {
		return true, err
	}
	if borneOut, err := r.varies(e, own, fieldOrder{reverse, keep}); !borneOut || err != nil {
		return true, err
	}
	return r.varies(e, gave, fieldOrder{keep, reverse}, fieldOrder{keep, rotate})
}

type fieldOrder struct{ payload, values func(fields [][]byte) }

var reverse, keep = slices.Reverse[[][]byte], func([][]byte) {}

// rotation turns each object by one more, so that equal ones come to differ.
func rotation() func([][]byte) {
	turns := 0
	return func(fields [][]byte) {
		turns++
		copy(fields, slices.Concat(fields[turns%len(fields):], fields[:turns%len(fields)]))
	}
}

// otherOrders returns three regular orders and some shuffles, which are the same each time.
func otherOrders(shuffles int) []fieldOrder {
	random, rotate := rand.New(rand.NewPCG(1, 1)), rotation()
	shuffle := func(fields [][]byte) {
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	}
	return append([]fieldOrder{{reverse, reverse}, {reverse, keep}, {rotate, rotate}}, slices.Repeat([]fieldOrder{{shuffle, shuffle}}, shuffles)...)
}

// A replay that would convict its record is tried in more orders. Few may round a sum otherwise, so that takes many.
const shufflesToConvict, shufflesForRounding = 8, 1024

func shufflesFor(e *timeline.Entry, gave []history.Change) int {
	switch {
	case !slices.EqualFunc(gave, e.Changes, func(x, y history.Change) bool { return bytes.Equal(x.Before, y.Before) }):
		return 0
	case slices.EqualFunc(gave, e.Changes, func(x, y history.Change) bool { return equalButForNumbers(x.After, y.After, isNear) }):
		return shufflesForRounding
	}
	return shufflesToConvict
}

// allOrders is how many there are of six fields.
const allOrders = 720

// RarelyDependsOnOrder reports whether a keyed record's replay changes with an order of fields that Check's sample misses.
// Each object of up to six fields comes in all its orders. That is too many calls for any record but a culprit's.
func (r *Replayer) RarelyDependsOnOrder(e *timeline.Entry) (bool, error) {
	if e.Whole() {
		return false, nil
	}
	keys := slices.Clone(e.Changes)
	for i := range keys {
		keys[i].After = keys[i].Before
	}
	var reach reach
	if understood, err := r.call(e, keys, &reach); !understood || !reach.ordered {
		return false, err
	}
	orders := make([]fieldOrder, allOrders)
	for n := range orders {
		nth := func(fields [][]byte) {
			for i, digits := 0, n; i < len(fields); i++ {
				j := i + digits%(len(fields)-i)
				fields[i], fields[j], digits = fields[j], fields[i], digits/(len(fields)-i)
			}
		}
		orders[n] = fieldOrder{nth, nth}
	}
	return r.varies(e, keys, orders...)
}

// wholeDependsOnOrder is dependsOnOrder for an event that a resolved whole state doesn't reproduce. A snapshot's fields are sorted.
// A state that the reducer left has them in its own order, which the recorded hash bears out as far as it goes by order.
func (r *Replayer) wholeDependsOnOrder(e *timeline.Entry, s *wholeState) (bool, error) {
	text, known, err := r.text(s)
	if !known {
		return true, err
	}
	sorted, err := canonical(e.ID, formOf(e), text)
	if err != nil {
		return true, err
	}
	var tried []history.StateHash
	var first Value
	var firstLeft []byte
	asLeft := []fieldOrder{{payload: keep}, {payload: reverse}, {payload: rotation()}}
	for i, order := range append(asLeft, otherOrders(0)...) {
		record, state := *e.Record, text
		if record.Payload = reordered(e.Payload, order.payload); order.values != nil {
			state = reordered(sorted, order.values)
		}
		input := inputOf(record.Payload, []history.Change{{Before: state}})
		if slices.Contains(tried, input) {
			continue
		}
		tried = append(tried, input)
		after, left, err := r.stepApart(&timeline.Entry{Record: &record, Log: e.Log, Dot: e.Dot}, WholeValue(s.hash, state))
		if i == 0 {
			first, firstLeft = after, left
		}
		if err != nil || after.Status != first.Status {
			return true, err
		} else if bytes.Equal(after.Seen, first.Seen) {
			continue
		}
		onlyHashDiffers := left != nil && bytes.Equal(left, firstLeft)
		mayBeTheReplicas := s.stated || order.values == nil || bytes.Equal(after.Seen, e.Changes[0].After)
		if !onlyHashDiffers || mayBeTheReplicas {
			return true, nil
		}
	}
	return false, nil
}

// stepApart replays an event where its state can't stand in for others with that hash. It also returns the canonical state that is left, or nil.
func (r *Replayer) stepApart(e *timeline.Entry, before Value) (after Value, left []byte, err error) {
	apart := New(r.reducer)
	defer func() {
		apart.Close()
		r.Count(apart.Calls())
	}()
	if after, err = apart.step(e, before.whole, nil); err != nil {
		return after, nil, err
	}
	if left, _, err = apart.State(after); err == nil {
		left, err = canonical(e.ID, formOf(e), left)
	}
	return after, left, err
}

// varies reports whether a replay gives other keys than it did, in one of some orders.
func (r *Replayer) varies(e *timeline.Entry, gave []history.Change, orders ...fieldOrder) (bool, error) {
	tried := []history.StateHash{inputOf(e.Payload, gave)}
	for _, order := range orders {
		record, keys := *e.Record, make([]history.Change, len(gave))
		for i, key := range gave {
			value := reordered(key.Before, order.values)
			keys[i] = history.Change{Key: key.Key, Before: value, After: value}
		}
		record.Payload = reordered(e.Payload, order.payload)
		input := inputOf(record.Payload, keys)
		if slices.Contains(tried, input) {
			continue
		}
		tried = append(tried, input)
		understood, err := r.call(&timeline.Entry{Record: &record, Log: e.Log, Dot: e.Dot}, keys, nil)
		if !understood || digest(keys, nil) != digest(gave, nil) {
			return true, err
		}
	}
	return false, nil
}

func inputOf(payload []byte, keys []history.Change) history.StateHash {
	sum := history.KeyHash("", payload)
	for _, key := range keys {
		sum = sum.Add(history.KeyHash("."+key.Key, key.Before))
	}
	return sum
}

// reordered returns canonical JSON with another order in each object that has several fields.
func reordered(value []byte, order func(fields [][]byte)) []byte {
	var parts [][]byte
	switch {
	case canon.IsArray(value):
		for element := range canon.Elements(value) {
			parts = append(parts, reordered(element, order))
		}
	case canon.IsObject(value):
		for name, field := range canon.Members(value) {
			parts = append(parts, slices.Concat(canon.AppendText(nil, string(name)), []byte(":"), reordered(field, order)))
		}
		if len(parts) > 1 {
			order(parts)
		}
	default:
		return value
	}
	return slices.Concat(value[:1], bytes.Join(parts, []byte(",")), value[len(value)-1:])
}
