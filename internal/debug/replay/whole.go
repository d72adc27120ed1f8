package replay

import (
	"bytes"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// HashKey is where a reducer that can't be split by key answers with the
// product's hash of the state that it puts under history.WholeKey.
const HashKey = "hash"

const stateCacheBytes = 256 << 20

// wholeState is the state behind a recorded hash. Equal hashes may hide unequal
// states, so a state is found by its place in a log, never by its hash.
type wholeState struct {
	before *timeline.Entry // the state is the one before this entry,
	state  []byte          // unless it is given
}

// WholeValue pairs a whole state with its hash.
func WholeValue(hash, state []byte) Value {
	return Value{Seen: hash, whole: &wholeState{state: state}}
}

// State returns the whole state behind a value, where it has one and that can be worked out.
func (r *Replayer) State(v Value) (state []byte, known bool, err error) {
	switch {
	case v.whole == nil:
		return nil, false, nil
	case v.whole.before == nil:
		return v.whole.state, true, nil
	}
	return r.stateBefore(v.whole.before)
}

func (r *Replayer) applyWhole(e *timeline.Entry, before Value) ([]Value, error) {
	own := before.whole != nil && before.whole.before == e
	if after, known := r.states.get(e); own && known {
		return []Value{after}, nil
	}
	state, known, err := r.State(before)
	if !known {
		return failed(1, Unsure), err
	}
	after, err := r.step(e, state)
	if own && err == nil {
		r.states.put(e, after)
	}
	return []Value{after}, err
}

func (r *Replayer) step(e *timeline.Entry, state []byte) (Value, error) {
	keys := []history.Change{{Key: history.WholeKey, Before: state, After: state}, {Key: HashKey}}
	if understood, err := r.call(e, keys); !understood {
		return Value{Status: Rejected}, err
	}
	hash, err := canonical(e, keys[1].After)
	return WholeValue(hash, keys[0].After), err
}

// stateBefore replays forward from the nearest snapshot or remembered state.
// It passes over a record that the replica ignored, such as a repeat. Past any
// other that doesn't reproduce it is blind, until the next snapshot.
func (r *Replayer) stateBefore(target *timeline.Entry) ([]byte, bool, error) {
	if target.Extra.Snapshot != nil {
		return target.Extra.Snapshot, true, nil
	}
	var path []*timeline.Entry // backwards
	var current Value
	first := target.Log.Expired + 1
	if lacking := target.Log.Lacks(first, target.Pos); len(lacking) > 0 {
		first = lacking[len(lacking)-1].To + 1
	}
	for e, err := range target.Log.Backward(first, target.Pos-1) {
		if err != nil || e.Kind == history.Restore {
			return nil, false, err
		}
		if !e.Whole() {
			continue
		}
		if after, known := r.states.get(e); known && bytes.Equal(after.Seen, e.Changes[0].After) {
			current = after
			break
		} else if known && e.Changed() {
			return nil, false, nil
		}
		if path = append(path, e); e.Extra.Snapshot != nil {
			current = WholeValue(e.Changes[0].Before, e.Extra.Snapshot)
			break
		}
	}
	for _, e := range slices.Backward(path) {
		if current.whole == nil || !bytes.Equal(current.Seen, e.Changes[0].Before) {
			return nil, false, nil
		}
		after, err := r.step(e, current.whole.state)
		if err != nil {
			return nil, false, err
		}
		if r.states.put(e, after); bytes.Equal(after.Seen, e.Changes[0].After) {
			current = after
		} else if e.Changed() {
			return nil, false, nil
		}
	}
	if current.whole == nil || !bytes.Equal(current.Seen, target.Changes[0].Before) {
		return nil, false, nil
	}
	return current.whole.state, true, nil
}

// stateCache remembers the state after recently replayed entries.
type stateCache struct {
	mu     sync.Mutex
	after  map[place]Value
	oldest []place
	bytes  int
}

type place struct {
	log *timeline.Log
	pos history.Pos
}

func (c *stateCache) get(e *timeline.Entry) (Value, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	value, known := c.after[place{e.Log, e.Pos}]
	return value, known
}

func (c *stateCache) put(e *timeline.Entry, after Value) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := place{e.Log, e.Pos}
	if _, known := c.after[at]; known || after.whole == nil {
		return
	}
	if c.after == nil {
		c.after = map[place]Value{}
	}
	c.after[at], c.oldest, c.bytes = after, append(c.oldest, at), c.bytes+len(after.whole.state)+256
	for c.bytes > stateCacheBytes && len(c.oldest) > 8 {
		c.bytes -= len(c.after[c.oldest[0]].whole.state) + 256
		delete(c.after, c.oldest[0])
		c.oldest = c.oldest[1:]
	}
}
