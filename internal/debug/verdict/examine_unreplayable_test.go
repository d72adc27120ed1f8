package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// clashing gives a rule under which x commutes with every event but one.
func clashing(with string) func(reducer.Event, reducer.State) error {
	return func(event reducer.Event, state reducer.State) error {
		if words(event)[0] == "x=1" && state.Get(with) != nil {
			state.Set("clash", []byte("1"))
		}
		return compute(event, state)
	}
}

// One replica applies x before y and z, and the other after both. Only the order y, x tells with which it clashes.
// No replica took that, and the reducer fails on it, as Yjs may where two writers share a client id.
//
// Limit: If two Yjs writers share a client id and Yjs throws on an order that no replica took, the room is refused as `undecided`.
// What to do: give each writer its own id.
func TestAnOrderThatTheReducerFailsOnHidesWhichEventsClash(t *testing.T) {
	event := func(origin string) deed { return deed{id: history.ID{Origin: origin, Seq: 1}, payload: origin + "=1"} }
	var twins []*play
	for _, with := range []string{"y", "z"} {
		p, a, b := newPlay()
		p.rule, a.whole, b.whole = clashing(with), true, true
		a.log("restore", "state")
		b.log("restore", "state")
		a.apply(event("x"), event("y"), event("z"))
		b.apply(event("y"), event("z"), event("x"))
		twins = append(twins, p)
		c := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit
		Equal(t, "under a reducer that takes any order", fmt.Sprintln(c.Kind, c.ID, c.With), "order x:1 "+with+":1\n")

		p.rule = func(event reducer.Event, state reducer.State) error {
			if words(event)[0] == "x=1" && state.Get("y") != nil && state.Get("z") == nil {
				return reducer.ErrRejected
			}
			return clashing(with)(event, state)
		}
		refused := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", doubts(refused), "undecided")
		Equal(t, refused.Detail, strings.Contains(refused.Detail, "the reducer fails on an order that no replica took"), true)
	}
	sameRecords(t, twins[0], twins[1])
}
