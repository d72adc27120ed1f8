package verdict_test

import (
	"testing"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

func TestALoadOfAPeersDriftDoesNotPassForABadRollback(t *testing.T) {
	for way := range 4 {
		whole, named := way&1 != 0, way&2 != 0
		p, a, b := newPlay()
		c := p.cast("c")
		a.whole, b.whole, c.whole = whole, whole, whole
		first := a.make("n+1")
		b.apply(first)
		c.restores(a, "", "state", false)
		ownEvent := c.make("k+1")
		second := a.make("n+2")
		b.secretly("n=9")
		c.restores(b, "", "state", named)
		c.apply(second, ownEvent)
		b.apply(second, ownEvent)
		a.apply(ownEvent)
		r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
		split := r.Culprit
		if !named && r.Reason == source.Undecided { // a rollback that went wrong leaves the same records
			split = r.Suspect
		}
		if split == nil || split.Replica == "c" {
			t.Errorf("whole %t, from %t: got %s, though c only loaded b's state", whole, named, doubts(r))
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
