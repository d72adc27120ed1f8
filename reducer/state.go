package reducer

import (
	"bytes"
	"slices"
	"strings"

	"example.com/splitpoint/history"
)

// State is a replica's keys. Values are JSON, and empty where a key is absent.
// Code that reaches the state only through it can be both run by [Track] and
// replayed by [Func], so that no key goes undeclared.
type State interface {
	// Get returns a value, which the caller must not change. Under Track and Func a null reads as absent, as it is recorded.
	Get(key string) []byte
	// Set keeps the value that it is given.
	Set(key string, value []byte)
}

// Map is a State in memory.
type Map map[string][]byte

// Get implements State.
func (m Map) Get(key string) []byte { return m[key] }

// Set implements State.
func (m Map) Set(key string, value []byte) {
	if m[key] = value; len(value) == 0 {
		delete(m, key)
	}
}

// Track applies an event to a replica's state, and returns every key that was
// read or written, in order, with copies of its values. They are the event's
// Changes for the recorder, also if apply fails half way.
func Track(state State, event Event, apply func(Event, State) error) ([]history.Change, error) {
	state = withoutNulls{state}
	t := tracked{state: state, before: map[string][]byte{}}
	err := apply(event, t)
	changes := make([]history.Change, 0, len(t.before))
	for key, before := range t.before {
		changes = append(changes, history.Change{Key: key, Before: before, After: bytes.Clone(state.Get(key))})
	}
	slices.SortFunc(changes, func(a, b history.Change) int { return strings.Compare(a.Key, b.Key) })
	return changes, err
}

// withoutNulls shows a replica what a replay will see.
type withoutNulls struct{ State }

func (s withoutNulls) Get(key string) []byte {
	if value := s.State.Get(key); string(bytes.TrimSpace(value)) != "null" {
		return value
	}
	return nil
}

type tracked struct {
	state  State
	before map[string][]byte
}

func (t tracked) Get(key string) []byte {
	value := t.state.Get(key)
	if _, noted := t.before[key]; !noted {
		t.before[key] = bytes.Clone(value)
	}
	return value
}

func (t tracked) Set(key string, value []byte) {
	t.Get(key)
	t.state.Set(key, value)
}

// Func is the Reducer that replays with the function which replicas give to
// Track. Keys that the records don't list start out absent, and are not compared.
func Func(name string, apply func(Event, State) error) Reducer { return function{name, apply} }

type function struct {
	name  string
	apply func(Event, State) error
}

func (f function) Name() string { return f.name }

func (f function) Apply(event Event, keys []history.Change) error {
	state := make(Map, len(keys))
	for _, key := range keys {
		state.Set(key.Key, key.Before)
	}
	given := &bounded{Map: state, keys: keys, others: event.Others}
	err := f.apply(event, withoutNulls{given})
	if event.Reached != nil {
		*event.Reached = given.left
	}
	if event.Confined != nil {
		*event.Confined = !given.left
	}
	for i := range keys {
		keys[i].After = state[keys[i].Key]
		delete(state, keys[i].Key)
	}
	if event.Beyond != nil {
		*event.Beyond = len(state) > 0
	}
	return err
}

// bounded notes whether an event asks for a key that wasn't given.
type bounded struct {
	Map
	keys   []history.Change
	left   bool
	others *[]string // as in Event
}

func (b *bounded) note(key string) {
	_, given := slices.BinarySearchFunc(b.keys, key, func(c history.Change, key string) int { return strings.Compare(c.Key, key) })
	b.left = b.left || !given
	if !given && b.others != nil {
		*b.others = append(*b.others, key)
	}
}

func (b *bounded) Get(key string) []byte {
	b.note(key)
	return b.Map.Get(key)
}

func (b *bounded) Set(key string, value []byte) {
	b.note(key)
	b.Map.Set(key, value)
}
