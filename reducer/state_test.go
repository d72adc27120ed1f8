package reducer_test

import (
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// deleteList removes the list that the payload names, and the card that it holds.
func deleteList(event reducer.Event, state reducer.State) error {
	if string(state.Get("locked")) == "true" {
		return nil
	}
	list := string(event.Payload)
	if card := state.Get(list); card != nil {
		state.Set(string(card), nil)
	}
	state.Set(list, nil)
	return nil
}

// Which keys an event touches may depend on the state. One function serves the replica and the replay.
func ExampleTrack() {
	state := reducer.Map{"1": []byte("7"), "7": []byte(`"a card"`), "8": []byte(`"another"`)}
	event := reducer.Event{Payload: []byte("1")}
	changes, err := reducer.Track(state, event, deleteList)
	fmt.Printf("recorded %s, leaving %s: %v\n", changes, state, err)

	var keys []history.Change
	for _, c := range changes {
		keys = append(keys, history.Change{Key: c.Key, Before: c.Before, After: c.Before})
	}
	err = reducer.Func("board", deleteList).Apply(event, keys)
	fmt.Printf("replayed %s: %v\n", keys, err)
	// Output:
	// recorded [{1 7 } {7 "a card" } {locked  }], leaving map[8:"another"]: <nil>
	// replayed [{1 7 } {7 "a card" } {locked  }]: <nil>
}
