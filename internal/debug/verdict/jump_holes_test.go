package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/stored"
)

// b goes on without an event, and restarts from a snapshot whose cut claims it. When the event comes at last, b's log takes it for a repeat.
func TestAJumpSeesAnEventThatFillsAHoleWhichARestoreHasClaimed(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	late := a.make("k=1")
	b.apply(a.make("k=2"))
	b.restores(b, "", "state", true)
	run(600, "n+1", a, b)
	b.botch(late, "k=2")
	run(600, "n+1", a, b)
	src := stored.Source{Source: p.capture(), Size: 16}
	for _, exhaustive := range []bool{false, true} {
		answer := ask(t, src, verdict.Query{Reducer: p.reducer(), Exhaustive: exhaustive})
		Equal(t, "the answer", gist(answer), "misapplied a:1 on b [k] healed unwitnessed")
	}
}
