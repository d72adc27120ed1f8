package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestAClosedLogWithNoRetainedEventNeedsNoMatch(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(16, "n+1", b, a, c)
	a.log("check", "state")
	run(20, "n+1", b, c)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 32)
	src.Expire(room, "c", 32)
	Equal(t, "the room", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	Equal(t, "if it is named", gist(ask(t, src, verdict.Query{Reducer: p.reducer(), Replicas: []string{"a", "b", "c"}})), "expired")
}

func TestAClosedLogThatHasExpiredIsNotListedAsBehind(t *testing.T) {
	p, a, b := newPlay()
	run(15, "n+1", a, b)
	b.log("check", "state")
	run(20, "n+1", a)
	src := p.capture()
	Equal(t, "what has expired", int(src.Expire(room, "b", 16)), 16)
	Equal(t, "replicas that are behind", len(p.sweep(t, src).Lagging), 0)
}

func TestASplitThatHasExpiredWholeIsSettledByRestores(t *testing.T) {
	p, a, b := newPlay()
	b.botch(a.make("k+1"), "k+2")
	run(15, "n+1", a, b)
	b.restores(a, "", "state", false)
	a.log("restore", "state")
	run(1, "n+1", a, b)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
}
