// Package kv is the stand-in reducer: each key holds a last-writer-wins
// register and a counter.
//
//	{"op":"set","key":K,"value":V,"ts":T}   write the register if (T, origin, seq) is greater than its own
//	{"op":"del","key":K,"ts":T}             a set of null
//	{"op":"add","key":K,"n":N}              add to the counter, wrapping at 64 bits
//	{"op":"put","key":K,"value":V,"ts":T}   always write the register; stands in for a merge bug
//	{"op":"batch","ops":[...]}              the listed operations in order
//
// A key's value is {"count":N,"id":ID,"ts":T,"value":V}, without the parts that
// were never written. Input and output are canonical JSON.
package kv

import (
	"fmt"
	"slices"
	"sort"
	"strconv"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// Reducer is the kv reducer.
type Reducer struct{}

var _ reducer.Reducer = Reducer{}

// Name implements reducer.Reducer.
func (Reducer) Name() string { return history.DefaultBuild }

// Apply implements reducer.Reducer.
func (Reducer) Apply(event reducer.Event, keys []history.Change) error {
	_, err := AppendApply(nil, event, keys)
	if event.Confined != nil {
		*event.Confined = err == nil // it rejects a key that it wasn't given
	}
	return err
}

// AppendApply is Apply for callers that manage memory: it appends the new
// values to buffer, points each changed After into it, and returns it.
func AppendApply(buffer []byte, event reducer.Event, keys []history.Change) ([]byte, error) {
	var op operation
	op.parse(event.Payload)
	if string(op.name) == `"batch"` {
		return applyBatch(buffer, event, op.ops, keys)
	}
	i, err := op.find(keys, event.Others)
	if err != nil {
		return buffer, err
	}
	old, err := parseValue(keys[i].After)
	if err != nil {
		return buffer, err
	}
	var scratch [64]byte
	next, written, err := op.apply(old, event.ID, scratch[:0])
	if written {
		buffer = next.store(slices.Grow(buffer, len(keys[i].After)+len(event.Payload)+len(event.ID.Origin)), &keys[i])
	}
	return buffer, err
}

// applyBatch reads and writes each key's value once, however many operations it has.
func applyBatch(buffer []byte, event reducer.Event, ops []byte, keys []history.Change) ([]byte, error) {
	b := batch{id: event.ID, keys: keys, others: event.Others, values: map[int]value{}, written: map[int]bool{}}
	err := b.apply(ops)
	for i := range b.written {
		next := b.values[i]
		buffer = next.store(buffer, &keys[i])
	}
	return buffer, err
}

// batch is a batch under way. Its maps are by index in keys.
type batch struct {
	id      history.ID
	keys    []history.Change
	others  *[]string // as in reducer.Event
	values  map[int]value
	written map[int]bool
}

func (b *batch) apply(ops []byte) error {
	if !canon.IsArray(ops) {
		return reject("ops is not a list")
	}
	for payload := range canon.Elements(ops) {
		if err := b.step(payload); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) step(payload []byte) error {
	var op operation
	if op.parse(payload); string(op.name) == `"batch"` {
		return b.apply(op.ops)
	}
	i, err := op.find(b.keys, b.others)
	if err != nil {
		return err
	}
	old, known := b.values[i]
	if !known {
		if old, err = parseValue(b.keys[i].After); err != nil {
			return err
		}
	}
	next, written, err := op.apply(old, b.id, nil)
	if b.values[i] = next; written {
		b.written[i] = true
	}
	return err
}

// operation is a payload's members, as JSON.
type operation struct{ name, key, value, ts, n, ops []byte }

func (op *operation) parse(payload []byte) {
	for name, member := range canon.Members(payload) {
		switch string(name) {
		case "op":
			op.name = member
		case "key":
			op.key = member
		case "value":
			op.value = member
		case "ts":
			op.ts = member
		case "n":
			op.n = member
		case "ops":
			op.ops = member
		}
	}
}

// find returns the index of the operation's key. It adds one that wasn't given to others, unless that is nil.
func (op *operation) find(keys []history.Change, others *[]string) (int, error) {
	name := canon.Text(op.key)
	i := sort.Search(len(keys), func(i int) bool { return keys[i].Key >= string(name) })
	if !canon.IsText(op.key) || i == len(keys) || keys[i].Key != string(name) {
		if others != nil && canon.IsText(op.key) {
			*others = append(*others, string(name))
		}
		return 0, reject("the payload names no key among those recorded")
	}
	return i, nil
}

// apply returns the key's next value, a part of which may lie in scratch.
func (op *operation) apply(v value, id history.ID, scratch []byte) (next value, written bool, err error) {
	switch string(op.name) {
	case `"add"`:
		count, counted := int64(0), true
		if v.count != nil {
			count, counted = canon.Int(v.count)
		}
		n, ok := canon.Wrapped(op.n)
		if !ok || !counted {
			return v, false, reject("n or count is not an integer")
		}
		v.count = strconv.AppendInt(scratch, count+n, 10)
		return v, true, nil
	case `"del"`:
		op.value = null
	case `"set"`, `"put"`:
	default:
		return v, false, reject("unknown op")
	}
	if op.value == nil || !canon.IsNumber(op.ts) {
		return v, false, reject("the value or a numeric ts is missing")
	}
	if string(op.name) != `"put"` {
		if wins, err := v.yieldsTo(op.ts, id); err != nil || !wins {
			return v, false, err
		}
	}
	v.id, v.ts, v.value = appendID(scratch, id), op.ts, op.value
	return v, true, nil
}

var null = []byte("null")

// yieldsTo reports whether a write by id at ts replaces the register.
func (v *value) yieldsTo(ts []byte, id history.ID) (bool, error) {
	if v.ts == nil {
		return true, nil
	}
	if !canon.IsNumber(v.ts) {
		return false, reject("the register's ts is not a number")
	}
	if order := canon.CompareNumbers(ts, v.ts); order != 0 {
		return order > 0, nil
	}
	writer, err := history.ParseID(string(canon.Text(v.id)))
	if err != nil {
		return false, reject("the register's id is not an event id")
	}
	return id.Compare(writer) > 0, nil
}

func reject(why string) error { return fmt.Errorf("%w: %s", reducer.ErrRejected, why) }
