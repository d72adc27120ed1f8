package recorder

import (
	"time"

	"example.com/splitpoint/history"
)

// Event is an event that a replica has applied. JSON may have any spelling.
type Event struct {
	// Pos is the event's place in the replica's apply order, from 1. Zero means
	// the next one. A log's records either all give a position, or none does.
	Pos     history.Pos
	ID      history.ID
	Parents []history.ID // the direct causal parents, in any order
	Payload []byte       // JSON
	// Changes holds every key that the event may read or write, in any order,
	// with its JSON values. A value that is empty or null is absent.
	Changes []history.Change
	Time    time.Time // when it was applied; zero leaves that to the recorder
	Build   string    // the reducer build that applied it; empty means "kv"
	OwnHash string    // the product's own state hash after it, if there is one
	Whole   *Whole    // in place of Changes, for a reducer that can't be split by key
}

// Whole is what an event did to a state that can't be split by key.
type Whole struct {
	Before, After string // the product's own state hashes
	// State is the state before the event, as JSON. Replay starts from the
	// nearest one, so give it with the first event and then at intervals.
	State []byte
}

// State describes a replica's whole state, for Restore and Check.
type State struct {
	Pos history.Pos // as in Event
	// Cut holds, for each origin, the last event in the state. Check ignores it.
	Cut map[string]uint64
	// Values lists every key with its JSON value, which lets a report name the
	// keys that differ. For a large state leave it nil, and give Hash.
	Values  map[string][]byte
	Hash    history.StateHash // from HashState
	Time    time.Time
	OwnHash string
}
