package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

func TestOpenBugADivertedCascadeIsADrift(t *testing.T) {
	OpenBug(t, "cascade-after-a-drift-is-called-misapplied")
	p, a, b := newPlay()
	p.rule = sweepList
	run(1, "list=1 card=1", a, b)
	b.secretly("card=2")
	b.apply(a.make("sweep"))
	for _, side := range []string{"before", "after"} {
		delete(b.records[1][side].(object), "card")
	}
	Equal(t, "the kind", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit.Kind, verdict.Drift)
}

func TestOpenBugAReducerWithTheWrongReplicasBugBlamesNoOther(t *testing.T) {
	OpenBug(t, "reducer-wrong-on-a-rare-operation-blames-the-healthy")
	p, a, b := newPlay()
	c := p.cast("c")
	run(5, "k+1", a, b, c)
	ignored := deed{id: history.ID{Origin: "kim", Seq: 6}, payload: "negative"}
	a.botch(ignored, "k+-7")
	b.botch(ignored, "k+-7")
	c.botch(ignored, "k+0")
	if named := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit.Replica; named != "c" && named != "" {
		t.Errorf("%s is named", named)
	}
}

func TestOpenBugMarksOfAnotherReducerChangeNoAnswer(t *testing.T) {
	OpenBug(t, "marks-of-another-reducer-hide-a-split")
	p, a, b := newPlay()
	run(40, "n+1", a, b)
	low, high := a.make("k<1"), b.make("k<2")
	a.apply(high)
	b.apply(low)
	run(40, "n+1", a, b)
	src := p.capture()
	q := verdict.Query{Reducer: reducer.Func("overwrites", func(event reducer.Event, state reducer.State) error {
		if event.ID == low.id {
			event.Payload = []byte(`"k=1"`)
		}
		return compute(event, state)
	})}
	unswept := gist(ask(t, src, q))
	p.sweep(t, src)
	Equal(t, "swept", gist(ask(t, src, q)), unswept)
}

func TestOpenBugAnUntilInsideAPartitionTakesFewReplays(t *testing.T) {
	OpenBug(t, "until-inside-a-partition-replays-it-all")
	p, a, b := newPlay()
	var fromA, fromB []deed
	for range 20000 {
		fromA, fromB = append(fromA, a.make("n+1")), append(fromB, b.make("n+1"))
	}
	a.apply(fromB...)
	b.apply(fromA...)
	src := p.capture()
	p.sweep(t, src)
	if report := ask(t, src, verdict.Query{Reducer: p.reducer(), Until: at("a:15000")}); report.Replayed > 10000 {
		t.Errorf("%d replays for %s", report.Replayed, gist(report))
	}
}
