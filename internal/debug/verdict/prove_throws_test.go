package verdict_test

import (
	"testing"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// throwingOn is a reducer that breaks off on some payloads, before it has changed anything.
func throwingOn(throws func(payload string) bool) verdict.Query {
	return verdict.Query{Reducer: reducer.Func("play", func(event reducer.Event, state reducer.State) error {
		if !throws(words(event)[0]) {
			return compute(event, state)
		} else if event.Threw != nil {
			*event.Threw = true
		}
		return nil
	})}
}

func TestAReplayThatThrowsBlamesNoReplica(t *testing.T) {
	p, a, b := newPlay()
	run(5, "n+1", a, b)
	b.botch(a.make("k+1"), "nothing") // so a throw that counted as an outcome would side with b
	run(1, "k+5", a, b)
	for want, throws := range map[string]func(string) bool{
		"misapplied a:1 on b [k]": func(payload string) bool { return payload == "k+5" },
		"disputed a:1 [k]":        func(payload string) bool { return payload == "k+1" },
		"reducer":                 func(payload string) bool { return payload == "n+1" },
	} {
		if got := gist(ask(t, p.capture(), throwingOn(throws))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
