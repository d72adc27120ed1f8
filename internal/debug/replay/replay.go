// Package replay runs recorded events through a reducer: singly, to check a
// record, and in runs, to construct the state at a cut that a replica never
// passed through.
package replay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// Value is a key's value during replay.
type Value struct {
	Seen []byte // what a replica would record: canonical JSON, or nothing for an absent key
	// Status is Sure unless some replay on the way to this value failed.
	Status Status
	whole  *wholeState
}

// Status says how far a Value can be trusted.
type Status uint8

const (
	// Sure values can be compared.
	Sure Status = iota
	// Unsure values couldn't be worked out, and say nothing either way.
	Unsure
	// Rejected values come from an event that the reducer doesn't understand.
	Rejected
)

// Replayer counts and remembers a reducer's work. It is safe for concurrent use.
type Replayer struct {
	*memory
	calls   atomic.Int64
	earlier int64 // a branch's: its trunk's calls when it began
}

// memory is what a replayer shares with its branches.
type memory struct {
	reducer reducer.Reducer
	memo    func() []atomic.Pointer[outcome] // made on first use: most of the sweeper's replayers are never used
	states  stateCache
}

// outcome is a remembered replay. Replicas mostly apply an event to the same
// values, and each replica is compared with several others.
type outcome struct {
	input xxh3.Uint128
	after []Value
}

// New returns a replayer that remembers about memoSize replays.
func New(r reducer.Reducer, memoSize int) *Replayer {
	return &Replayer{memory: &memory{reducer: r, memo: sync.OnceValue(func() []atomic.Pointer[outcome] {
		return make([]atomic.Pointer[outcome], memoSize)
	})}}
}

// Branch returns a replayer that keeps its own count until merge is called, so
// that many cores don't take turns at one counter.
func (r *Replayer) Branch() (branch *Replayer, merge func()) {
	branch = &Replayer{memory: r.memory, earlier: r.Calls()}
	return branch, func() { r.calls.Add(branch.Calls()) }
}

// Calls counts the reducer calls so far.
func (r *Replayer) Calls() int64 { return r.calls.Load() }

// Before returns the values that a replica held before an event, one for each key.
func Before(e *timeline.Entry) []Value {
	values := make([]Value, len(e.Changes))
	for i := range values {
		values[i] = BeforeKey(e, i)
	}
	return values
}

// BeforeKey returns the value that a replica held for an event's i-th key.
func BeforeKey(e *timeline.Entry, i int) Value {
	if e.Whole() {
		return Value{Seen: e.Changes[i].Before, whole: &wholeState{before: e}}
	}
	return Value{Seen: e.Changes[i].Before}
}

// Check replays an event from what the replica held, and says whether that
// gives what the replica recorded. It returns the reducer's values too.
func (r *Replayer) Check(e *timeline.Entry) (Verdict, []Value, error) {
	after, err := r.Apply(e, Before(e))
	if err != nil {
		return Unknown, nil, err
	}
	for i, value := range after {
		if value.Status == Unsure {
			return Unknown, after, nil
		}
		if value.Status == Rejected || !bytes.Equal(value.Seen, e.Changes[i].After) {
			return Wrong, after, nil
		}
	}
	return Right, after, nil
}

// Verify is Check without the values. It replays a record that reproduces only once.
func (r *Replayer) Verify(e *timeline.Entry) (Verdict, error) {
	if e.Reproduced.Load() {
		return Right, nil
	}
	verdict, err := r.verify(e)
	if verdict == Right {
		e.Reproduced.Store(true)
	}
	return verdict, err
}

func (r *Replayer) verify(e *timeline.Entry) (Verdict, error) {
	// On a long run, a look in the memo costs more than the replays that it saves.
	if !e.Whole() && (r.earlier+r.Calls() > longRun || len(r.memo()) == 0) {
		if right, err := r.reproduces(e); err != nil {
			return Unknown, err
		} else if right {
			return Right, nil
		}
	}
	verdict, _, err := r.Check(e)
	return verdict, err
}

const longRun = 1 << 16

var spareKeys = sync.Pool{New: func() any { return new([]history.Change) }}

// reproduces reports whether the reducer gives a record's very bytes.
func (r *Replayer) reproduces(e *timeline.Entry) (bool, error) {
	spare := spareKeys.Get().(*[]history.Change)
	defer spareKeys.Put(spare)
	keys := append((*spare)[:0], e.Changes...)
	for i := range keys {
		keys[i].After = keys[i].Before
	}
	*spare = keys
	understood, err := r.call(e, keys)
	return understood && slices.EqualFunc(keys, e.Changes, func(x, y history.Change) bool { return bytes.Equal(x.After, y.After) }), err
}

// Verdict is whether a replay reproduces its record.
type Verdict uint8

// The results of Check.
const (
	Right Verdict = iota
	Wrong
	Unknown
)

// Apply replays an event on one value for each of its keys. The caller must not change the result.
func (r *Replayer) Apply(e *timeline.Entry, before []Value) ([]Value, error) {
	for _, value := range before {
		if value.Status != Sure {
			return failed(len(before), Unsure), nil
		}
	}
	if e.Whole() {
		return r.applyWhole(e, before[0])
	}
	memo := r.memo()
	if len(memo) == 0 {
		return r.applyKeyed(e, before)
	}
	if e.Reproduced.Load() && slices.EqualFunc(before, e.Changes, func(v Value, c history.Change) bool { return bytes.Equal(v.Seen, c.Before) }) {
		return recorded(e), nil
	}
	input := digest(e, before)
	slot := &memo[input.Lo%uint64(len(memo))]
	if known := slot.Load(); known != nil && known.input == input {
		return known.after, nil
	}
	after, err := r.applyKeyed(e, before)
	if err == nil && len(e.Payload) < 4096 {
		slot.Store(&outcome{input: input, after: after})
	}
	return after, err
}

func recorded(e *timeline.Entry) []Value {
	after := make([]Value, len(e.Changes))
	for i := range after {
		after[i].Seen = e.Changes[i].After
	}
	return after
}

func (r *Replayer) applyKeyed(e *timeline.Entry, before []Value) ([]Value, error) {
	keys := make([]history.Change, len(before))
	for i, value := range before {
		keys[i] = history.Change{Key: e.Changes[i].Key, Before: value.Seen, After: value.Seen}
	}
	if understood, err := r.call(e, keys); !understood {
		return failed(len(before), Rejected), err
	}
	after := make([]Value, len(keys))
	for i := range keys {
		after[i].Seen = keys[i].After
		// Recorded values are canonical, so one that equals a recorded value is too.
		if bytes.Equal(keys[i].After, e.Changes[i].After) || bytes.Equal(keys[i].After, before[i].Seen) {
			continue
		}
		var err error
		if after[i].Seen, err = canonical(e, keys[i].After); err != nil {
			return nil, err
		}
	}
	return after, nil
}

func (r *Replayer) call(e *timeline.Entry, keys []history.Change) (understood bool, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			understood, err = false, private.Hide(fmt.Sprintf("the reducer panicked on event %q", e.ID), fmt.Errorf("%v", cause))
		}
	}()
	r.calls.Add(1)
	err = r.reducer.Apply(reducer.Event{ID: e.ID, Payload: e.Payload, Build: e.Build()}, keys)
	if err != nil && !errors.Is(err, reducer.ErrRejected) {
		return false, private.Hide(fmt.Sprintf("the reducer failed on event %q", e.ID), err)
	}
	return err == nil, nil
}

func canonical(e *timeline.Entry, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return nil, nil
	}
	value, err := canon.Value(value)
	if err != nil {
		return nil, private.Hide(fmt.Sprintf("the reducer's answer for event %q is not JSON", e.ID), err)
	}
	if string(value) == "null" {
		return nil, nil
	}
	return value, nil
}

func failed(keys int, status Status) []Value {
	values := make([]Value, keys)
	for i := range values {
		values[i].Status = status
	}
	return values
}

func digest(e *timeline.Entry, before []Value) xxh3.Uint128 {
	b := binary.AppendUvarint(make([]byte, 0, 512), e.Dot.Seq)
	b = append(binary.AppendUvarint(b, uint64(len(e.ID.Origin))), e.ID.Origin...)
	b = append(binary.AppendUvarint(b, uint64(len(e.Build()))), e.Build()...)
	for i, value := range before {
		b = append(binary.AppendUvarint(b, uint64(len(e.Changes[i].Key))), e.Changes[i].Key...)
		b = append(binary.AppendUvarint(b, uint64(len(value.Seen))), value.Seen...)
	}
	return xxh3.Hash128(append(b, e.Payload...))
}
