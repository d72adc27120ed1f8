package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestOpenBugADifferenceThatHealsAtTheEdgeOfRetention(t *testing.T) {
	OpenBug(t, "blind-start-hides-a-healed-split")
	p, a, b := newPlay()
	b.botch(a.make("k=1"), "k=9")
	run(20, "n+1", a, b)
	late := a.make("k=2")
	run(20, "n+1", b, a)
	b.apply(late)
	run(20, "n+1", a, b)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 32)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired")
}
