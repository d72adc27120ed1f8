// Package reducer is how the debugger learns what an event should have done.
package reducer

import (
	"errors"

	"example.com/splitpoint/history"
)

// AllKeys is a key that is always absent. It tells a reducer which has set Event.Unwatched that the other keys are the whole state.
const AllKeys = "(all keys)"

// ViewKey is a further key beside a whole state that is a text, such as an encoded document. A reducer may
// set it to that state's content as JSON, and need not apply the event then. Reports show the paths that differ in it.
const ViewKey = "view"

// Event is what a reducer is told about an event.
type Event struct {
	ID      history.ID
	Payload []byte // canonical JSON, but a zero that was negative is -0.0, as in the keys' values
	Build   string // the build that applied it on the replica being replayed
	// IDDigits is the width of the id's number if that was written with zeros before it, and otherwise zero. ID.Padded gives that text.
	IDDigits int `cbor:",omitempty" json:"-"`
	// Beyond, if it isn't nil, is for Apply to set if the event writes to a key that wasn't given.
	// On inputs that no replica had, the outcome then counts as unknown.
	Beyond *bool `cbor:"-" json:"-"`
	// Reached, if it isn't nil, is for Apply to set if the event reads, writes or deletes a key that wasn't given.
	// A case can't judge a fix that does.
	Reached *bool `cbor:"-" json:"-"`
	// Others, if it isn't nil, is for Apply to add those keys to, as far as it knows them. A comparison or a rebuild then asks again with them.
	Others *[]string `cbor:"-" json:"-"`
	// Confined, if it isn't nil, is for Apply to set if more keys would have made no difference: the event asked for no other.
	// That spares a replay on all the keys of a long partition.
	Confined *bool `cbor:"-" json:"-"`
	// Unwatched, if it isn't nil, is for Apply to set if the event may have read other keys with no way to tell, as from a copy.
	// Where the whole state is known, it may then be given that, and the absent key AllKeys.
	Unwatched *bool `cbor:"-" json:"-"`
	// Ordered, if it isn't nil, is for Apply to set if the order of an object's fields may matter to it. Records don't keep
	// that order. So an outcome that isn't the recorded one is tried with other orders, and is unknown if it changes.
	Ordered *bool `cbor:"-" json:"-"`
	// Threw, if it isn't nil, is for Apply to set if the event broke off, as it may have on a replica that then went on.
	// What it left counts only if the reducer reproduces the event's record. Otherwise the outcome is unknown.
	Threw *bool `cbor:"-" json:"-"`
	// Deferred, if it isn't nil, is for Apply to set if it rejects an event that a replica would try again later. No state is worked out past it.
	Deferred *bool `cbor:"-" json:"-"`
	// OwnKeys, if it isn't nil, is for Apply to set if its outcome rests on what the build's marks say of the record's own keys.
	// It is then unknown if the event needed any other.
	OwnKeys *bool `cbor:"-" json:"-"`
	// Exact says that the replica's decimals aren't doubles, so none may be rounded.
	Exact bool `cbor:"-" json:"-"`
	// Repeated says that the event is replayed many times, to see whether it has one outcome. A reducer that runs as
	// several processes should spread those calls over them, since each may keep to an order of its own, as Python's sets do.
	Repeated bool `cbor:"-" json:"-"`
}

// Caveats says why the replica's outcome may be one that no replay gives. They are part of Build.
func (e Event) Caveats() history.Caveats {
	_, caveats := history.ParseBuild(e.Build)
	return caveats
}

// Reducer replays events. It must be deterministic and safe for concurrent use.
type Reducer interface {
	// Name identifies the reducer in reports.
	Name() string

	// Apply sets After in each of keys, from the event and the keys' Before
	// values. The keys are all those that the event may read or write, and perhaps more, in
	// order. After starts out equal to Before. Values are JSON, and empty where
	// a key is absent. Apply must not write into the bytes that it is given.
	//
	// An error that wraps ErrRejected counts as a replay that failed to
	// reproduce its record. Any other error ends the query.
	Apply(event Event, keys []history.Change) error
}

// ErrRejected says that the reducer doesn't understand an event or a value.
var ErrRejected = errors.New("the reducer rejects the event")
