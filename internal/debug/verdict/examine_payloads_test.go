package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

func TestAHarmlessPayloadIsNotBlamedForWhatTwoBuildsDo(t *testing.T) {
	p, a, b := newPlay()
	p.rule = func(event reducer.Event, state reducer.State) error {
		if event.Build == "twice" && event.ID.Seq == 2 {
			Check(compute(event, state))
		}
		return compute(event, state)
	}
	b.apply(a.make("n+1"))
	relayed := a.make("n+1")
	relayed.payload = "n+1 relayed"
	b.botch(relayed, "n+2")
	b.records[1]["reducer"] = "twice"
	p.want(t, "disputed a:2 [n]")
}

func TestMarksDontClearPayloadsThatTheirReducerCouldNotTry(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	for range 5 {
		b.apply(a.make("n+1"))
	}
	altered, overwrite, concurrent := a.make("k=1"), a.make("k=3"), b.make("m+1")
	altered.payload = "k=2"
	b.apply(altered, overwrite)
	a.apply(concurrent)
	for range 5 {
		b.apply(a.make("n+1"))
	}
	src := p.capture()
	want := gist(ask(t, src, verdict.Query{Reducer: p.reducer()}))
	Equal(t, "unswept", want, "content a:6 [*] healed")
	p.rule = func(event reducer.Event, state reducer.State) error {
		if event.ID.Seq == 2 {
			return nil
		}
		return compute(event, state)
	}
	p.sweep(t, src)
	p.rule = compute
	Equal(t, "swept", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), want)
}
