package verdict_test

import (
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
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

// keyCounter counts the keys that a reducer is given.
type keyCounter struct {
	reducer.Reducer
	given *atomic.Int64
}

func (c keyCounter) Apply(event reducer.Event, keys []history.Change) error {
	c.given.Add(int64(len(keys)))
	return c.Reducer.Apply(event, keys)
}

func TestOpenBugAWidePartitionTakesNoTimeByTheSquare(t *testing.T) {
	OpenBug(t, "wide-stretch-of-kv-batches-hangs-bisect")
	const events = 2000
	p, a, b := newPlay()
	var toA, toB []deed
	for i := range events {
		toA, toB = append(toA, b.make("k%d+1 k%d+1", i, (7*i+1)%events)), append(toB, a.make("k%d+1 k%d+1", i, (3*i+1)%events))
	}
	a.apply(toA...)
	b.apply(toB[:events/2]...)
	b.botch(toB[events/2], "k0+3")
	b.apply(toB[events/2+1:]...)
	counter := keyCounter{p.reducer(), new(atomic.Int64)}
	if ask(t, p.capture(), verdict.Query{Reducer: counter}); counter.given.Load() > 200*events {
		t.Errorf("the reducer was given %d keys for each event", counter.given.Load()/(2*events))
	}
}
