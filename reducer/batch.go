package reducer

import "example.com/splitpoint/history"

// Call is the arguments of one Apply, and its result.
type Call struct {
	Event Event
	Keys  []history.Change
	Err   error
}

// Batcher is a Reducer for which many calls at once cost less than each by itself.
type Batcher interface {
	Reducer
	// ApplyAll is Apply for calls that don't depend on each other. After an
	// error that would end the query, it may give the later calls that error too.
	ApplyAll(calls []*Call)
}
