package verdict_test

import (
	"testing"

	"example.com/splitpoint/internal/debug/report"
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

// A sale breaks off once its item is gone, and the server goes on.
func TestAnEventThatThrowsInOneOrderIsAnOrderSplit(t *testing.T) {
	for _, busy := range []bool{true, false} {
		p, a, b := newPlay()
		p.rule = func(event reducer.Event, state reducer.State) error {
			if words(event)[0] != "sell" || string(state.Get("item")) != "0" {
				return compute(event, state)
			} else if event.Threw != nil {
				*event.Threw = true
			}
			return nil
		}
		run(5, "item+1 sold+1", a, b)
		removal, sale := a.make("item=0"), b.make("sell sold+1")
		a.apply(sale)
		b.apply(removal)
		if busy {
			a.make("sold+1")
			b.make("sold+1")
		}
		p.want(t, "order a:1 with b:1 [sold]")
	}
}

func TestARejectionConvictsNoRecordThatListsNoKey(t *testing.T) {
	p, a, b := newPlay()
	run(3, "j+1", a, b)
	rejected, other := b.makeAs("ann", "j+0"), a.makeAs("kim", "j+1")
	b.records[3]["before"], b.records[3]["after"] = object{}, object{}
	a.apply(rejected)
	b.apply(other)
	p.rule = func(event reducer.Event, state reducer.State) error {
		if event.ID == rejected.id {
			return reducer.ErrRejected
		}
		return compute(event, state)
	}
	if r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Exhaustive: true}); r.Outcome == report.Split {
		t.Errorf("a healthy room gets %s", gist(r))
	}
}

func TestEventsThatRejectEachOtherAreAnOrderSplit(t *testing.T) {
	for key, whole := range map[string]bool{"j": false, "*": true} {
		p, a, b := newPlay()
		a.whole, b.whole = whole, whole
		run(3, "n+1", a, b)
		var ifSold error
		p.rule = func(event reducer.Event, keys reducer.State) error {
			if words(event)[0][0] != 'j' || keys.Get("j") == nil {
				return compute(event, keys)
			} else if event.Threw != nil {
				*event.Threw = true
			}
			return ifSold
		}
		x, y := a.make("j+4"), b.make("j+3")
		a.apply(y)
		b.apply(x)
		ifSold = reducer.ErrRejected
		p.want(t, "order a:1 with b:1 ["+key+"]")
	}
}
