package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestALeadAfterASealHasTheWholeRangeThatProvesIt(t *testing.T) {
	w := newWorld(`
		a: p:1 x+1, p:2 x+1, p:3 x+1, p:4 x+1, p:5 x+1
		b: p:1 x+1, p:2 x+1, from a:3, p:4 x+1, p:5 x+1
		c: p:1 x+1, p:2 x+1, p:3 x+1, p:4 x+1, p:5 x+1 as x+9`)
	src := sealedAfter{w.Source, []history.Pos{2}}
	refusal := ask(t, src, verdict.Query{})
	Equal(t, "the refusal's range", refusal.Whole, &report.Range{Since: "b:3"})
	Equal(t, "the lead is no mere suspect besides", refusal.Suspect == refusal.Lead, true)
	proved := ask(t, src, verdict.Query{Since: at("b:3")})
	Equal(t, "what that names", spell(proved.Culprit), spell(refusal.Lead))
}
