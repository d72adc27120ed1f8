package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestTheLastCheckCatchesWhatTheJudgeMisses(t *testing.T) {
	for want, end := range map[string]func(a, b *actor){
		"<nil>":             func(a, b *actor) { b.apply(a.make("k=1")) },
		`differ on key "k"`: func(a, b *actor) { b.botch(a.make("k=1"), "k=7") },
		"differ in the product's own hash": func(a, b *actor) {
			a.own("one")
			b.own("another")
		},
		"differ in the hash of the state": func(a, b *actor) {
			b.secretly("k=7")
			a.log("check", "hash")
			b.log("check", "hash")
		},
	} {
		p, a, b := newPlay()
		openEmpty(a, b)
		run(40, "n+1", a, b)
		end(a, b)
		err := verdict.DecideWithNoFindings(t.Context(), p.capture(), verdict.Query{Room: room, Reducer: p.reducer()})
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAReplicaThatStoppedBeforeASplitHealedContradictsNothing(t *testing.T) {
	p, a, b := newPlay()
	stopped := p.cast("c")
	a.whole, b.whole, stopped.whole = true, true, true
	run(3, "n+1", a, b, stopped)
	d := a.make("k=1")
	b.botch(d, "k=7")
	stopped.apply(d)
	b.apply(a.make("k=2"))
	a.apply(b.make("n+1"))
	run(3, "n+1", a, b)
	b.records = b.records[:5]
	p.want(t, "misapplied a:1 on b [*] healed")
}

func TestARepeatLastsThoughOnlyAReplicaThatLeftWasLevel(t *testing.T) {
	p, a, b := newPlay()
	left := p.cast("c")
	twice := a.make("likes+10")
	b.apply(twice)
	left.apply(twice)
	a.apply(left.make("views+1"), twice)
	left.make("views+1")
	src := p.capture()
	src.SetMembers(room, "a", "b")
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "duplicate a:1 on a [likes]")
}
