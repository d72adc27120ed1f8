package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// eventsPerRequest keeps a long replay's requests well inside the timeout.
const eventsPerRequest = 512

// keeper is a copy of the command that holds states.
type keeper struct {
	sync.Mutex        // held for a request
	child      *child // nil until it is needed, and after a failure
}

// held is a state in one copy of the command.
type held struct {
	reducer *Reducer
	keeper  *keeper
	child   *child
	handle  uint64
	build   string
}

// Load implements reducer.Holder, once an answer has said that the command holds states.
func (r *Reducer) Load(build string, state []byte) (reducer.Held, error) {
	if !r.holds.Load() {
		return nil, nil
	}
	h := &held{reducer: r, handle: r.handles.Add(1), build: build}
	// The first copy that is free: a lone caller then starts, and warms up, only one.
	for i := 0; h.keeper == nil; i++ {
		if i == len(r.keepers) {
			h.keeper = &r.keepers[h.handle%uint64(i)]
			h.keeper.Lock()
		} else if r.keepers[i].TryLock() {
			h.keeper = &r.keepers[i]
		}
	}
	var err error
	if h.keeper.child == nil {
		h.keeper.child, err = start(r.ctx, r.options)
	}
	h.child = h.keeper.child
	h.keeper.Unlock()
	if err != nil {
		return nil, r.failure("a state to load", err)
	}
	if _, err := h.ask("a state to load", appendValue([]byte(`"load":`), state), ""); err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func (h *held) Apply(events ...reducer.Event) (hashes [][]byte, err error) {
	for some := range slices.Chunk(events, eventsPerRequest) {
		list := []byte(`"events":[`)
		for _, event := range some {
			list = append(appendEvent(list, event), "},"...)
		}
		list[len(list)-1] = ']'
		given := fmt.Sprintf("event %q", some[0].ID)
		if len(some) > 1 {
			given += fmt.Sprintf(" and the next %d", len(some)-1)
		}
		answer, err := h.ask(given, list, "hashes")
		if err != nil {
			return nil, err
		}
		var each []json.RawMessage
		if json.Unmarshal(answer, &each) != nil || len(each) != len(some) {
			return nil, h.reducer.failure(given, errors.New(`its answer has another form: want {"after":{"hashes":[...]}}, with one for each event`))
		}
		for _, hash := range each {
			hashes = append(hashes, hash)
		}
	}
	return hashes, nil
}

func (h *held) Save() ([]byte, error) {
	return h.ask("a state to save", []byte(`"save":true`), history.WholeKey)
}

func (h *held) Close() {
	_, _ = h.ask("", []byte(`"drop":true`), "") // a copy that fails is gone, and the state with it
}

// ask sends a request with one more member, and returns the one key that its answer may have.
func (h *held) ask(given string, member []byte, key string) ([]byte, error) {
	h.keeper.Lock()
	defer h.keeper.Unlock()
	if h.keeper.child != h.child {
		return nil, reducer.ErrUnloaded
	}
	keys := []history.Change{{Key: key}}
	request := endRequest(append(fmt.Appendf(nil, `{"handle":%d,`, h.handle), member...), h.build)
	err := h.child.apply(request, keys, h.child.timeout)
	if h.child.spent || err != nil && !errors.Is(err, reducer.ErrRejected) {
		h.keeper.child = nil
	}
	return keys[0].After, h.reducer.failure(given, err)
}
