package replay

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// Every query reads the exam and sits it, so it is kept small. It holds the
// room's first splits, and the checker tries any later one that is named.
const examCalls, examBytes = 512, 256 << 10

// Exam is the replays on which a sweeper's splits rest.
//
// Records that the sweeper's reducer gave, and that ended equal, hold no split
// under any other. So a reducer that passes can use all the marks, whatever its
// name, build or version. One that fails can use those before the call.
type Exam struct {
	Calls []Call
	Bytes int
}

// Call is one replay. With no event, it stands for replays of a whole state that are too large to keep, and no reducer passes it.
type Call struct {
	_      struct{} `cbor:",toarray"`
	Reach  uint64   // the pass's, at the time
	Event  reducer.Event
	Before []history.Change
	Result history.StateHash
}

func (c Call) blank() bool { return c.Event.ID.Seq == 0 }

func (c Call) size() int {
	size := len(c.Event.Payload)
	for _, key := range c.Before {
		size += len(key.Key) + len(key.Before)
	}
	return size
}

// Drop removes the calls that pick chooses.
func (x *Exam) Drop(pick func(Call) bool) {
	x.Calls, x.Bytes = slices.DeleteFunc(x.Calls, pick), 0
	for i := range x.Calls {
		x.Bytes += x.Calls[i].size()
	}
}

// Sit returns the Reach of the first call that a reducer answers otherwise, and how many calls it made.
func (x *Exam) Sit(r reducer.Reducer) (failedAt uint64, calls int64) {
	for _, call := range x.Calls {
		if call.blank() {
			return call.Reach, calls
		}
		keys := slices.Clone(call.Before)
		for i := range keys {
			keys[i].After = keys[i].Before
		}
		if calls++; result(r, call.Event, keys) != call.Result {
			return call.Reach, calls
		}
	}
	return ^uint64(0), calls
}

// result is zero for a rejection. A reducer that fails in another way does so again when it is needed.
func result(r reducer.Reducer, event reducer.Event, keys []history.Change) (sum history.StateHash) {
	defer func() {
		if recover() != nil {
			sum = history.StateHash{Hi: 1}
		}
	}()
	return digest(keys, r.Apply(event, keys))
}

func digest(keys []history.Change, err error) history.StateHash {
	if errors.Is(err, reducer.ErrRejected) {
		return history.StateHash{}
	} else if err != nil {
		return history.StateHash{Hi: 1}
	}
	sum := history.StateHash{Lo: 1}
	for _, key := range keys {
		if value, err := canon.Value(key.After); err == nil && string(value) != "null" {
			sum = sum.Add(history.KeyHash(key.Key, value))
		}
	}
	return sum
}

// Examiner is a reducer that can add its latest calls to an exam. It is for one goroutine, but for repeats, which it leaves out.
type Examiner struct {
	reducer.Reducer
	Exam   *Exam
	recent []Call
	held   bool // its reducer holds states, so that no call tells what a replay was given
	// inherited counts the calls that the exam had when it was forked.
	inherited int
}

// Apply implements reducer.Reducer.
func (x *Examiner) Apply(event reducer.Event, keys []history.Change) error {
	err := x.Reducer.Apply(event, keys)
	if !event.Repeated && len(x.recent)+len(x.Exam.Calls) < examCalls {
		event.Beyond, event.Reached, event.Confined, event.Unwatched, event.Ordered, event.Threw, event.Deferred, event.OwnKeys, event.Others = nil, nil, nil, nil, nil, nil, nil, nil, nil
		x.recent = append(x.recent, Call{Event: event, Before: slices.Clone(keys), Result: digest(keys, err)})
	}
	return err
}

// Load implements reducer.Holder.
func (x *Examiner) Load(build string, state []byte) (reducer.Held, error) {
	held, err := reducer.Load(x.Reducer, build, state)
	x.held = x.held || held != nil
	return held, err
}

// Fork returns an examiner for another goroutine, with a copy of the exam.
func (x *Examiner) Fork() *Examiner {
	return &Examiner{Reducer: x.Reducer, Exam: &Exam{Calls: slices.Clip(x.Exam.Calls), Bytes: x.Exam.Bytes}, inherited: len(x.Exam.Calls)}
}

// Join adds to the exam what a fork has added to its own, as far as there is room.
func (x *Examiner) Join(fork *Examiner, reach uint64) {
	added, room := fork.Exam.Calls[fork.inherited:], max(examCalls-len(x.Exam.Calls), 0)
	x.recent = added[:min(len(added), room)]
	x.Settle(true, reach)
}

// Wants reports whether the exam has room for more calls.
func (x *Examiner) Wants() bool { return len(x.Exam.Calls) < examCalls && x.Exam.Bytes < examBytes/2 }

// Settle adds the calls since the last Settle to the exam, if they decided something.
func (x *Examiner) Settle(decisive bool, reach uint64) {
	tooLarge := func(call Call) bool {
		return len(call.Before) == 2 && call.Before[0].Key == history.WholeKey && call.Before[1].Key == HashKey && x.Exam.Bytes+call.size() > examBytes
	}
	if decisive && (x.held || slices.ContainsFunc(x.recent, tooLarge)) && !slices.ContainsFunc(x.Exam.Calls, Call.blank) {
		x.Exam.Calls = append(x.Exam.Calls, Call{Reach: reach})
	}
	for _, call := range x.recent {
		repeated := func(other Call) bool { return other.Event.ID == call.Event.ID && other.Result == call.Result }
		if !decisive || x.Exam.Bytes+call.size() > examBytes || slices.ContainsFunc(x.Exam.Calls, repeated) {
			continue
		}
		call.Reach, call.Event.Payload = reach, bytes.Clone(call.Event.Payload)
		call.Event.ID.Origin, call.Event.Build = strings.Clone(call.Event.ID.Origin), strings.Clone(call.Event.Build)
		for i, key := range call.Before {
			call.Before[i] = history.Change{Key: strings.Clone(key.Key), Before: bytes.Clone(key.Before)}
		}
		x.Exam.Calls, x.Exam.Bytes = append(x.Exam.Calls, call), x.Exam.Bytes+call.size()
	}
	x.recent = nil
}
