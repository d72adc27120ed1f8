package replay

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// Records don't keep the order of an object's fields, and many languages do. So a replay is given another order than the replica had.

// dependsOnOrder reports whether a replay that gave some keys gives others when fields come in other orders.
// The payload's are left alone if the record bears their order out: it is reproduced in that, and not in reverse.
func (r *Replayer) dependsOnOrder(e *timeline.Entry, gave []history.Change) (bool, error) {
	turns := 0
	reverse, keep := slices.Reverse[[][]byte], func([][]byte) {}
	rotate := func(fields [][]byte) { // each object by one more, so that equal ones come to differ
		turns++
		copy(fields, slices.Concat(fields[turns%len(fields):], fields[:turns%len(fields)]))
	}
	if depends, err := r.varies(e, gave, fieldOrder{reverse, reverse}, fieldOrder{reverse, keep}, fieldOrder{rotate, rotate}); !depends || err != nil {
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
