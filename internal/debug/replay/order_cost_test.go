package replay

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

func TestAReducerThatReproducesNothingIsTriedInFewOrders(t *testing.T) {
	replayer := New(reducer.Func("wrong", func(event reducer.Event, _ reducer.State) error {
		if event.Ordered != nil {
			*event.Ordered = true
		}
		return nil
	}))
	const events = 1000
	for n := range events {
		change := history.Change{Key: "k", Before: fmt.Append(nil, n), After: fmt.Append(nil, n+1)}
		e := &timeline.Entry{Record: &history.Record{Payload: []byte(`{"key":"k","n":1,"op":"add"}`), Changes: []history.Change{change}}}
		Must(replayer.Apply(e, []Value{{Seen: change.Before}}))
	}
	if calls := replayer.Calls(); calls > 2*events {
		t.Errorf("%d calls for %d events", calls, events)
	}
}
