// Package objects is a product for benchmarks. Its values are JSON objects of
// 0.2 to 5 KB, and an event changes one field in each of a few of them:
//
//	{"count":12,"f00":"0000000007 amber sprint …","f01":"…","owner":"nobody"}
//
// A [Generator] makes values and edits, [Edit.Apply] is what a replica runs, and [Reducer] replays it.
package objects

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"example.com/splitpoint/reducer"
)

// The builds of the product. They differ in one thing: the canary counts an [Add] twice.
const (
	Stable = "v1"
	Canary = "v2"
)

// Op is what an edit does.
type Op string

// The operations.
const (
	Add   Op = "add"   // adds N to the count. It commutes, and a repeat does harm.
	Write Op = "write" // puts Text in Field, if it is greater. It commutes, and a repeat is harmless.
	Claim Op = "claim" // makes Text the owner. Concurrent ones don't commute: it stands for a merge bug.
)

// Edit changes one field of one key's value. Its Field and Text hold nothing that JSON escapes.
type Edit struct {
	Field string `json:"field,omitempty"`
	Key   string `json:"key"`
	N     int64  `json:"n,omitempty"`
	Op    Op     `json:"op"`
	Text  string `json:"text,omitempty"`
}

type payload struct {
	Edits []Edit `json:"edits"`
}

// Payload returns the payload of the event that makes some edits, in order.
func Payload(edits ...Edit) []byte {
	text, _ := json.Marshal(payload{edits}) // strings and integers can't fail
	return text
}

// Reducer replays an event as the build that applied it does.
var Reducer = reducer.Func("objects", func(event reducer.Event, state reducer.State) error {
	var p payload
	if err := json.Unmarshal(event.Payload, &p); err != nil {
		return fmt.Errorf("%w: %w", reducer.ErrRejected, err)
	}
	for _, edit := range p.Edits {
		after, err := edit.Apply(state.Get(edit.Key), event.Build)
		if err != nil {
			return err
		}
		state.Set(edit.Key, after)
	}
	return nil
})

// Apply returns a canonical value after the edit, and leaves the given bytes alone.
// It doesn't parse the other fields, so that a benchmark's CPU goes to what it measures.
func (e Edit) Apply(value []byte, build string) ([]byte, error) {
	switch e.Op {
	case Add:
		return replaceField(value, `"count":`, ',', func(old []byte) ([]byte, error) {
			count, err := strconv.ParseInt(string(old), 10, 64)
			if build == Canary {
				count += e.N
			}
			return strconv.AppendInt(nil, count+e.N, 10), err
		})
	case Write:
		return replaceField(value, `"`+e.Field+`":"`, '"', func(old []byte) ([]byte, error) { return []byte(max(string(old), e.Text)), nil })
	case Claim:
		return replaceField(value, `"owner":"`, '"', func([]byte) ([]byte, error) { return []byte(e.Text), nil })
	default:
		return nil, fmt.Errorf("%w: no operation %q", reducer.ErrRejected, e.Op)
	}
}

// replaceField changes the bytes between an opening and the next closing byte.
func replaceField(value []byte, opening string, closing byte, change func(old []byte) ([]byte, error)) ([]byte, error) {
	_, rest, _ := bytes.Cut(value, []byte(opening))
	length := bytes.IndexByte(rest, closing)
	if length < 0 {
		return nil, fmt.Errorf("%w: the value has no %s", reducer.ErrRejected, opening)
	}
	changed, err := change(rest[:length])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", reducer.ErrRejected, err)
	}
	return slices.Concat(value[:len(value)-len(rest)], changed, rest[length:]), nil
}
