package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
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

func TestOpenBugABadRestartAfterASkip(t *testing.T) {
	OpenBug(t, "bad-restart-after-a-skip-is-refused-as-earlier")
	p, a, b := newPlay()
	b.apply(a.make("y+1"))
	a.make("k=2")
	b.apply(a.make("x+1"))
	delete(b.state, "y")
	b.log("restore", "state")
	b.apply(a.make("x+1"), a.make("y+1"))
	Equal(t, "the outcome", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome, verdict.Split)
}

func TestOpenBugUntilBeforeALateLogsFirstHole(t *testing.T) {
	OpenBug(t, "until-blames-a-drift-on-a-late-log-of-a-room-that-agrees")
	p, a, b := newPlay()
	b.apply(a.makeAs("y", "x+1"))
	beginCapture(b)
	concurrent := deed{id: history.ID{Origin: "z", Seq: 1}, payload: "x+1"}
	a.apply(concurrent)
	b.apply(concurrent, a.make("w+1"))
	if report := ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Until: verdict.Bound{Replica: "a", Pos: 2}}); report.Outcome == verdict.Split {
		t.Errorf("a healthy room got %s", gist(report))
	}
}

func TestOpenBugABadFirstSnapshotIsNamedFromFewReplays(t *testing.T) {
	OpenBug(t, "bad-first-snapshot-replays-the-whole-lone-log")
	p, a, b := newPlay()
	for i := range 20_000 {
		b.apply(a.make("k%d+1", i%50))
	}
	beginCapture(b)
	b.secretly("k1+7")
	b.log("restore", "state")
	run(5, "k1+1", a, b)
	src := p.capture()
	p.sweep(t, src)
	if replayed := ask(t, src, verdict.Query{Reducer: p.reducer()}).Replayed; replayed > 5000 {
		t.Errorf("a swept room took %d replays", replayed)
	}
}
