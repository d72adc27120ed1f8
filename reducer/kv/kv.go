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
	name := canon.Text(op.key)
	i := sort.Search(len(keys), func(i int) bool { return keys[i].Key >= string(name) })
	if !canon.IsText(op.key) || i == len(keys) || keys[i].Key != string(name) {
		return buffer, reject("the payload names no key among those recorded")
	}
	var old value
	if !old.parse(keys[i].After) {
		return buffer, reject("the key's value is not an object")
	}
	start := len(buffer)
	buffer, err := op.apply(slices.Grow(buffer, len(keys[i].After)+len(event.Payload)+len(event.ID.Origin)), event.ID, &old)
	if err == nil && len(buffer) > start {
		keys[i].After = buffer[start:len(buffer):len(buffer)]
	}
	return buffer, err
}

func applyBatch(buffer []byte, event reducer.Event, ops []byte, keys []history.Change) (_ []byte, err error) {
	if !canon.IsArray(ops) {
		return buffer, reject("ops is not a list")
	}
	for event.Payload = range canon.Elements(ops) {
		if buffer, err = AppendApply(buffer, event, keys); err != nil {
			break
		}
	}
	return buffer, err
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

// apply appends the key's new value, or nothing if it stays as it is.
func (op *operation) apply(b []byte, id history.ID, v *value) ([]byte, error) {
	var scratch [64]byte
	switch string(op.name) {
	case `"add"`:
		count, counted := int64(0), true
		if v.count != nil {
			count, counted = canon.Int(v.count)
		}
		n, ok := canon.Wrapped(op.n)
		if !ok || !counted {
			return b, reject("n or count is not an integer")
		}
		next := *v
		next.count = strconv.AppendInt(scratch[:0], count+n, 10)
		return next.append(b), nil
	case `"del"`:
		op.value = null
	case `"set"`, `"put"`:
	default:
		return b, reject("unknown op")
	}
	if op.value == nil || !canon.IsNumber(op.ts) {
		return b, reject("the value or a numeric ts is missing")
	}
	if string(op.name) != `"put"` {
		if wins, err := v.yieldsTo(op.ts, id); err != nil || !wins {
			return b, err
		}
	}
	next := *v
	next.id, next.ts, next.value = appendID(scratch[:0], id), op.ts, op.value
	return next.append(b), nil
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
