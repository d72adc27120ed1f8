package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// Whether a fault is a split depends on its own records, and not on what else lies in its stretch.

func TestARepeatCountsThoughThePeerIsBehind(t *testing.T) {
	for _, between := range []int{1, 200} { // the second lets the peer's lane end first
		p, a, b := newPlay()
		twice := b.make("likes+10")
		a.apply(twice)
		for range between {
			a.make("views+1")
		}
		a.apply(twice)
		p.want(t, "duplicate b:1 on a [likes]")
	}
}

func TestTheFirstOfSeveralOrderSplitsIsNamed(t *testing.T) {
	p, a, b := newPlay()
	xs := []deed{a.make("title=1 edits+1"), a.make("likes+1 edits+1"), a.make("color=1 edits+1")}
	ys := []deed{b.make("title=2 edits+1"), b.make("likes+1 edits+1"), b.make("color=2 edits+1")}
	a.apply(ys...)
	b.apply(xs...)
	p.want(t, "order a:1 with b:1 [title]")
	b.apply(a.make("title=3"))
	p.want(t, "order a:1 with b:1 [title] healed; lasting order a:3 with b:3 [color]")
}

func TestManyOrderSplitsInOneStretchTakeFewReplays(t *testing.T) {
	const keys = 400
	p, a, b := newPlay()
	var xs, ys []deed
	for i := range keys {
		xs, ys = append(xs, a.make("k%d=1 edits+1", i)), append(ys, b.make("k%d=2 edits+1", i))
	}
	a.apply(ys...)
	b.apply(xs...)
	if report := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}); gist(report) != "order a:1 with b:1 [k0]" || report.Replayed > 50*keys {
		t.Errorf("%s, from %d replays", gist(report), report.Replayed)
	}
}

func TestHarmlessPayloadsDontTakeTheBlameForAnOrder(t *testing.T) {
	p, a, b := newPlay()
	xs := []deed{a.make("doc+1"), a.make("doc+1"), a.make("doc=10")}
	ys := []deed{b.make("doc+0"), b.make("doc=20")}
	for to, deeds := range map[*actor][]deed{a: ys, b: xs} {
		for _, d := range deeds {
			d.payload += " relayed"
			to.apply(d)
		}
	}
	p.want(t, "order a:3 with b:2 [doc]")
}

func TestAFaultOnABusyKeyIsNamedAfterOpeningRestores(t *testing.T) {
	add := func(int) string { return "n+1" }
	for _, c := range []struct {
		want    string
		payload func(int) string
		fault   func(b *actor, d deed) bool
	}{
		{"skipped a:50 on b [n]", add, func(*actor, deed) bool { return true }},
		{"duplicate a:50 on b [n]", add, func(b *actor, d deed) bool { b.apply(d); return false }},
		{"drift on b [n] between [80 81]", add, func(b *actor, _ deed) bool { b.secretly("n+5"); return false }},
		{"drift on b [n] between [80 81] healed", func(i int) string { return fmt.Sprint("n<", i) }, func(b *actor, _ deed) bool { b.secretly("n=-5"); return false }},
		{"order a:100 with b:100 [n]", func(i int) string { return map[bool]string{false: "n+0", true: fmt.Sprint("n=", i)}[i >= 198] }, func(*actor, deed) bool { return false }},
	} {
		t.Run(c.want, func(t *testing.T) {
			p, a, b := newPlay()
			exchange(a, b, 100, c.payload, func(round int, d deed) bool {
				if round == 10 {
					b.apply(d)
					beginCapture(a, b)
					a.log("restore", "state")
					b.log("restore", "state")
					return true
				}
				return round == 50 && c.fault(b, d)
			})
			p.want(t, c.want)
		})
	}
}

func TestDriftsFarApartOnABusyKeyDontCancel(t *testing.T) {
	for want, payload := range map[string]func(int) string{
		"drift on b [n] between [20 21]":        func(int) string { return "n+1" },
		"drift on b [n] between [20 21] healed": func(i int) string { return fmt.Sprint("n<", i) },
	} {
		p, a, b := newPlay()
		exchange(a, b, 100, payload, func(round int, _ deed) bool {
			if drifter := map[int]*actor{10: b, 90: a}[round]; drifter != nil {
				drifter.secretly(fmt.Sprint("n+", -round*1000))
			}
			return false
		})
		p.want(t, want)
	}
}

func TestAKeyMayBeNamedLikeAWholeState(t *testing.T) {
	p, a, b := newPlay()
	x, y := a.make("*=1"), b.make("*=2")
	a.apply(y)
	b.apply(x)
	p.want(t, "order a:1 with b:1 [*]")

	p, a, b = newPlay()
	b.apply(a.make("*=5"))
	beginCapture(a, b)
	a.log("restore", "state")
	b.log("restore", "state")
	b.secretly("*=8")
	b.apply(a.make("*+1"))
	p.want(t, "drift on b [*] between [1 2]")
}

// move is "CARD COLUMN RANK". The highest rank wins, and each column counts its cards. All moves commute.
func move(event reducer.Event, state reducer.State) error {
	w := words(event)
	column, rank, card := number(w[1]), number(w[2]), number(string(state.Get(w[0])))
	was, held := card%10, card/10
	if held >= rank {
		return nil
	}
	state.Set(w[0], fmt.Append(nil, 10*rank+column))
	if old := fmt.Sprint("c", was); held > 0 && string(state.Get(old)) == "1" {
		state.Set(old, nil)
	} else if held > 0 {
		Check(compute(reducer.Event{Payload: fmt.Appendf(nil, `"%s+-1"`, old)}, state))
	}
	return compute(reducer.Event{Payload: fmt.Appendf(nil, `"c%d+1"`, column)}, state)
}

func TestAHealthyRoomAgreesHoweverManyKeysItsStretchHas(t *testing.T) {
	p, a, b := newPlay()
	p.rule = move
	c := p.cast("c")
	first := a.make("k 1 1")
	b.apply(first)
	c.apply(first)
	a.make("k 2 9")
	for i := range 300 {
		d := c.make("card%d 1 1", i)
		a.apply(d)
		b.apply(d)
	}
	x, y := c.make("k 3 3"), b.make("k 4 5")
	a.apply(x, y)
	b.apply(x)
	c.apply(y)
	p.want(t, "agree")
}

// vote is "TICKET", which counts where that was merged to, or "KEEP LOSE", which merges two. All commute.
func vote(event reducer.Event, state reducer.State) error {
	root := func(key string) string {
		for strings.HasPrefix(string(state.Get(key)), `"`) {
			key = strings.Trim(string(state.Get(key)), `"`)
		}
		return key
	}
	w := words(event)
	if len(w) == 0 {
		return nil
	}
	keep, votes := root(w[0]), "1"
	if len(w) == 2 {
		lose := root(w[1])
		keep, lose = min(keep, lose), max(keep, lose)
		votes = string(state.Get(lose))
		state.Set(lose, fmt.Appendf(nil, "%q", keep))
		state.Set(w[1], fmt.Appendf(nil, "%q", keep))
	}
	return compute(reducer.Event{Payload: fmt.Appendf(nil, `"%s+%s"`, keep, votes)}, state)
}

func TestADroppedEventIsTriedOnAllTheKeysOfItsStretch(t *testing.T) {
	p, a, b := newPlay()
	p.rule = vote
	dropped, merge := a.make("t3"), b.make("t2 t3")
	b.botch(dropped, "")
	b.apply(a.make("t1 t3"))
	a.apply(merge)
	p.want(t, "misapplied a:1 on b [t2]")
}

func TestASecondFaultInAWholeStateIsMisappliedToo(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	b.apply(a.make("x=1"))
	b.botch(a.make("x=2"), "x=7")
	b.apply(a.make("x=3"))
	b.botch(a.make("y=1"), "y=7")
	p.want(t, "misapplied a:2 on b [*] healed; lasting misapplied a:4 on b [*]")
}

func TestAReducerIsTriedPastTheCulpritIfNothingPrecedesIt(t *testing.T) {
	idle := verdict.Query{Reducer: reducer.Func("idle", func(reducer.Event, reducer.State) error { return nil })}
	p, a, b := newPlay()
	x, y := a.make("title<1"), b.make("title<2")
	b.apply(x)
	for range 2 {
		if got := gist(ask(t, p.capture(), idle)); got != "reducer" {
			t.Errorf("got %s", got)
		}
		a.apply(y)
		b.apply(a.make("title<5"))
	}
}

// The reducer is wrong from one state on, as one is that loads a document lossily. Replica c has drifted to where it is right.
func TestAReducerThatLosesBothHealthyReplicasNamesNeither(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	a.whole, b.whole, c.whole = true, true, true
	first := a.make("conflict=1")
	b.apply(first)
	c.apply(first)
	c.secretly("conflict=2")
	c.log("restore", "state")["whole"] = object{"state": c.values()}
	x, y, z := a.make("x=1"), b.make("y=1"), c.make("z=1")
	a.apply(y, z)
	b.apply(x, z)
	c.apply(x, y)
	p.rule = func(event reducer.Event, state reducer.State) error {
		if len(state.Get("conflict")) > 0 {
			state.Set("conflict", []byte("2"))
		}
		return compute(event, state)
	}
	p.want(t, "reducer")
}
