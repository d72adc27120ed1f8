package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// eventsPerRequest keeps a long replay's requests well inside the timeout, as a rule. But each event may take that long.
// So after one request for several has timed out, all hold a single event.
const eventsPerRequest = 512

var dropMember = []byte(`"drop":true`)

// keeper is a copy of the command that holds states.
type keeper struct {
	child *child
	turn  chan struct{} // holds a token during a request

	// Reducer.mu guards the rest.
	stalled    chan struct{} // closed while slow
	slow, gone bool
	abandoned  []uint64 // handles that it is yet to be told to drop
}

// held is a state in one copy of the command.
type held struct {
	reducer *Reducer
	keeper  *keeper // nil once the state is given up
	handle  uint64
	build   string
	own     [][]byte // the own hashes that the last Apply gave
}

// Load implements reducer.Holder, once an answer has said that the command holds states.
func (r *Reducer) Load(build string, state []byte) (reducer.Held, error) {
	if !r.holds.Load() {
		return nil, nil
	}
	const given = "a state to load"
	h := &held{reducer: r, handle: r.handles.Add(1), build: build}
	for taken := false; !taken; taken = taken || r.await(h.keeper) {
		var err error
		if h.keeper, taken, err = r.chooseKeeper(h.handle); err != nil {
			return nil, r.failure(given, err)
		}
	}
	if err := h.send(given, appendValue([]byte(`"load":`), state), nil, nil); err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

// chooseKeeper takes the turn of the first that is free, so that a lone caller starts,
// and warms up, only one. If no more may be started, it returns one to wait for.
func (r *Reducer) chooseKeeper(handle uint64) (k *keeper, taken bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var busy []*keeper
	for _, k := range slices.Clone(r.keepers) {
		select {
		case k.turn <- struct{}{}:
			if !k.child.reapIfDead() {
				return k, true, nil
			}
			k.gone, r.keepers = true, slices.DeleteFunc(r.keepers, func(other *keeper) bool { return other == k })
			<-k.turn
		default:
			if !k.slow {
				busy = append(busy, k)
			}
		}
	}
	if len(busy) >= cap(r.slots) {
		return busy[handle%uint64(len(busy))], false, nil
	}
	k = &keeper{turn: make(chan struct{}, 1), stalled: make(chan struct{})}
	if k.child, err = start(r.ctx, r.options); err != nil {
		return nil, false, err
	}
	k.turn <- struct{}{}
	r.keepers = append(r.keepers, k)
	return k, true, nil
}

// await takes a keeper's turn, unless its copy is gone or the request under way turns out slow.
func (r *Reducer) await(k *keeper) bool {
	r.mu.Lock()
	stalled := k.stalled
	r.mu.Unlock()
	select {
	case k.turn <- struct{}{}:
	case <-stalled:
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if k.gone {
		<-k.turn
	}
	return !k.gone
}

func (h *held) Apply(events ...reducer.Event) (hashes [][]byte, err error) {
	h.own = nil
	size := eventsPerRequest
	if h.reducer.singly.Load() {
		size = 1
	}
	for some := range slices.Chunk(events, size) {
		list := []byte(`"events":[`)
		for _, event := range some {
			list = append(appendEvent(list, event), "},"...)
			if event.Ordered != nil {
				*event.Ordered = true
			}
		}
		list[len(list)-1] = ']'
		given := fmt.Sprintf("event %q", some[0].ID)
		if len(some) > 1 {
			given += fmt.Sprintf(" and the next %d", len(some)-1)
		}
		answer := []history.Change{{Key: "hashes"}, {Key: "own_hashes"}}
		began := time.Now()
		if err := h.ask(given, list, answer, some[len(some)-1].Threw); err != nil {
			if len(some) > 1 && time.Since(began) >= h.reducer.options.Timeout {
				h.reducer.singly.Store(true)
				return nil, reducer.ErrUnloaded
			}
			return nil, err
		}
		each, own := elements(answer[0].After), elements(answer[1].After)
		if len(each) != len(some) || answer[1].After != nil && len(own) != len(some) {
			return nil, h.reducer.failure(given, errors.New(`its answer has another form: want {"after":{"hashes":[...]}}, with one for each event, and as many of any "own_hashes"`))
		}
		hashes, h.own = append(hashes, each...), append(h.own, own...)
	}
	return hashes, nil
}

// elements returns nothing for what isn't a list.
func elements(list []byte) (each [][]byte) {
	var raw []json.RawMessage
	if json.Unmarshal(list, &raw) == nil {
		for _, element := range raw {
			each = append(each, element)
		}
	}
	return each
}

func (h *held) OwnHashes() [][]byte { return h.own }

func (h *held) Save() ([]byte, error) {
	answer := []history.Change{{Key: history.WholeKey}}
	err := h.ask("a state to save", []byte(`"save":true`), answer, nil)
	return answer[0].After, err
}

func (h *held) Close() {
	_ = h.ask("", dropMember, nil, nil) // a copy that fails is gone, and the state with it
}

// ask sends a request with one more member, and fills in the keys that its answer may have.
func (h *held) ask(given string, member []byte, answer []history.Change, threw *bool) error {
	r, k := h.reducer, h.keeper
	if k == nil {
		return reducer.ErrUnloaded
	}
	if !r.await(k) {
		r.mu.Lock()
		defer r.mu.Unlock()
		h.keeper, k.abandoned = nil, append(k.abandoned, h.handle)
		return reducer.ErrUnloaded
	}
	return h.send(given, member, answer, threw)
}

// send is ask, for a caller that has the keeper's turn. It gives the turn up.
func (h *held) send(given string, member []byte, answer []history.Change, threw *bool) error {
	r, k := h.reducer, h.keeper
	defer func() { <-k.turn }()
	err := r.tell(k, h.handle, member, h.build, answer, reach{threw: threw})
	for r.dropAbandoned(k) {
	}
	return r.failure(given, err)
}

// dropAbandoned drops one state that was given up while its keeper was slow, and reports whether there was one.
func (r *Reducer) dropAbandoned(k *keeper) bool {
	r.mu.Lock()
	if k.gone || len(k.abandoned) == 0 {
		r.mu.Unlock()
		return false
	}
	handle := k.abandoned[0]
	k.abandoned = k.abandoned[1:]
	r.mu.Unlock()
	_ = r.tell(k, handle, dropMember, "", nil, reach{}) // as in held.Close
	return true
}

// tell makes one request of a keeper, whose turn the caller has.
func (r *Reducer) tell(k *keeper, handle uint64, member []byte, build string, keys []history.Change, asked reach) error {
	request := endRequest(append(fmt.Appendf(nil, `{"handle":%d,`, handle), member...), build)
	wait := patience{open: r.options.Timeout, total: r.options.Timeout}
	err := r.ask(k.child, func() error { return k.child.apply(request, keys, asked, wait) }, func() {
		k.slow = true
		close(k.stalled)
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if k.slow {
		k.slow, k.stalled = false, make(chan struct{})
	}
	if k.gone = k.child.spent || err != nil && !errors.Is(err, reducer.ErrRejected); k.gone {
		r.keepers = slices.DeleteFunc(r.keepers, func(other *keeper) bool { return other == k })
	}
	return err
}
