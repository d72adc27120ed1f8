package verdict_test

import (
	"maps"
	"testing"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestALoadOfAPeersDriftDoesNotPassForABadRollback(t *testing.T) {
	for _, whole := range []bool{true, false} {
		p, a, b := newPlay()
		c := p.cast("c")
		a.whole, b.whole, c.whole = whole, whole, whole
		first := a.make("n+1")
		b.apply(first)
		c.restores(a, "", "state", false)
		ownEvent := c.make("k+1")
		second := a.make("n+2")
		b.secretly("n=9")
		c.state, c.cut = maps.Clone(b.state), maps.Clone(b.cut)
		c.log("restore", "state")
		c.apply(second, ownEvent)
		b.apply(second, ownEvent)
		a.apply(ownEvent)
		r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
		if r.Outcome != report.Split || r.Culprit.Replica == "c" {
			t.Errorf("whole %t: got %s, though c only loaded b's state", whole, gist(r))
		}
	}
}

func TestASourcesOpeningRestoreConvictsNoLoader(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a)
	a.secretly("x=9")
	b.restores(a, "", "state", true)
	b.apply(a.make("n+1"))
	r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
	if r.Outcome != report.Split || r.Culprit.Replica == "b" {
		t.Errorf("got %s, though b only loaded a's state", gist(r))
	}
}
