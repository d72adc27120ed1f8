package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/reducer"
)

// overwritesWithOne is compute, but takes "k<1" for "k=1".
func overwritesWithOne(event reducer.Event, state reducer.State) error {
	if words(event)[0] == "k<1" {
		event.Payload = []byte(`"k=1"`)
	}
	return compute(event, state)
}

// The replicas go from build v1 to v2, and their sweeper follows a little later.
func TestAQueryReplaysOnlyWhatAnotherReducerClearedForABuildNotItsOwn(t *testing.T) {
	const each, lag = 1000, 20
	p, a, b := newPlay()
	src := p.capture()
	goOn := func(rounds int, build, sweeper string) {
		sent := len(a.records)
		if build != sweeper {
			low, high := a.make("k<1"), b.make("k<2")
			a.apply(high)
			b.apply(low)
		}
		for range rounds {
			x, y := a.make("n+1"), b.make("n+2")
			a.apply(y)
			b.apply(x)
		}
		for i := sent; i < len(a.records); i++ {
			a.records[i]["reducer"], b.records[i]["reducer"] = build, build
		}
		p.captureMore(src, sent)
		s := visit.NewSweeper(src, src, reducer.Func(sweeper, compute))
		s.Pace = pace
		sweep(t, s)
	}
	goOn(each, "v1", "v1")
	goOn(lag, "v2", "v1")
	goOn(each, "v2", "v2")
	alike := ask(t, src, verdict.Query{Reducer: reducer.Func("v2", compute)})
	Equal(t, "the answer of a reducer that does the same", gist(alike), "agree")
	if alike.Replayed < 2*lag || alike.Replayed > each/2 {
		t.Errorf("it has replayed %d records, for %d events that v1 cleared for v2", alike.Replayed, 2*lag)
	}
	other := ask(t, src, verdict.Query{Reducer: reducer.Func("v2", overwritesWithOne)})
	Equal(t, "that of one which doesn't", gist(other), "misapplied a:1001 on b [k] healed unwitnessed")
}

func TestAQueryReplaysNothingForEventsThatAllRecordedAlike(t *testing.T) {
	p, a, b := newPlay()
	run(3000, "n+1", a, b)
	src := p.capture()
	p.sweep(t, src)
	read := func(name string) int64 {
		return ask(t, src, verdict.Query{Reducer: reducer.Func(name, compute)}).BytesRead
	}
	if own, other := read(p.reducer().Name()), read("another name"); other > 2*own {
		t.Errorf("it reads %d bytes, and %d under the sweeper's own name", other, own)
	}
}

func TestOpenBugAReducerThatKeepsItsNameReplaysWhatItsFormerSelfCleared(t *testing.T) {
	OpenBug(t, "reducer-that-keeps-its-name-inherits-the-marks")
	p, a, b := newPlay()
	low, high := a.make("k<1"), b.make("k<2")
	a.apply(high)
	b.apply(low)
	run(40, "n+1", a, b)
	src, q := p.capture(), verdict.Query{Reducer: reducer.Func(p.reducer().Name(), overwritesWithOne)}
	p.sweep(t, src)
	swept := gist(ask(t, src, q))
	q.Exhaustive = true
	Equal(t, "the answer", swept, gist(ask(t, src, q)))
}
