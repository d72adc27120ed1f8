package casefile

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// watched is a reducer that notes whether a replay reached a key that it wasn't given. Repeats call it side by side,
// and say nothing of keys, since each has only one record's. All else is for one goroutine.
// A reducer that doesn't vouch for its keys could read another unseen. So the culprit's
// events are replayed again beside all the keys that the case knows, and must do the same.
type watched struct {
	reducer.Reducer
	events  [2]history.ID
	known   map[string][]byte
	tried   map[string]bool // inputs that have been replayed beside those
	reached bool            // the reducer says so
	swayed  bool            // more keys changed its answer
}

func watch(r reducer.Reducer, events [2]history.ID, earlier []*timeline.Entry) *watched {
	w := &watched{Reducer: r, events: events, known: map[string][]byte{}, tried: map[string]bool{}}
	for _, e := range earlier {
		for _, c := range e.Changes {
			if w.known[c.Key] = c.After; len(c.After) == 0 {
				delete(w.known, c.Key)
			}
		}
	}
	return w
}

func (w *watched) Apply(event reducer.Event, keys []history.Change) error {
	if event.Repeated {
		return w.Reducer.Apply(event, keys)
	}
	var beyond, reached, confined bool
	event.Beyond, event.Reached, event.Confined = &beyond, &reached, &confined
	err := w.Reducer.Apply(event, keys)
	w.reached = w.reached || reached || beyond
	if err == nil && !confined && slices.Contains(w.events[:], event.ID) {
		w.swayed = w.swayed || w.differsBeside(reducer.Event{ID: event.ID, IDDigits: event.IDDigits, Payload: event.Payload, Build: event.Build}, keys)
	}
	return err
}

func (w *watched) differsBeside(event reducer.Event, gave []history.Change) bool {
	before, want := maps.Clone(w.known), maps.Clone(w.known)
	input := fmt.Sprintf("%s %q %s", event.ID, event.Build, event.Payload)
	for _, c := range gave {
		before[c.Key], want[c.Key] = c.Before, c.After
		input += fmt.Sprint(history.KeyHash(c.Key, c.Before))
	}
	if len(before) == len(gave) || w.tried[input] {
		return false
	}
	w.tried[input] = true
	var keys []history.Change
	for _, key := range slices.Sorted(maps.Keys(before)) {
		keys = append(keys, history.Change{Key: key, Before: before[key], After: before[key]})
	}
	if w.Reducer.Apply(event, keys) != nil {
		return true
	}
	departures := slices.DeleteFunc(keys, func(c history.Change) bool {
		return bytes.Equal(c.After, want[c.Key]) || canon.RoundAlike(c.After, want[c.Key])
	})
	isOwn := func(c history.Change) bool {
		return slices.ContainsFunc(gave, func(own history.Change) bool { return own.Key == c.Key })
	}
	return len(departures) > 0 && (slices.ContainsFunc(departures, isOwn) || !w.writesAnyKey(event))
}

// writesAnyKey reports whether the reducer takes each key that it is given for the event's own, as a request allows.
// It then writes even one that is absent and that no event names, so its writing others says nothing of a replica.
func (w *watched) writesAnyKey(event reducer.Event) bool {
	keys := []history.Change{{Key: "a key that no event names"}}
	return w.Reducer.Apply(event, keys) == nil && len(keys[0].After) > 0 && string(keys[0].After) != "null"
}
