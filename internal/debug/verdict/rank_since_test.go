package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestASkipBelongsToTheFirstRangeThatShowsIt(t *testing.T) {
	const a = "a: check, p:1 x=1, q:1 y=1, p:2 z=1, q:2 y+1\n"
	const skip, later = "skipped p:1 on b [x]", "misapplied q:2 on b [y]"
	for name, c := range map[string]struct{ b, before, after string }{
		"its descendant overtook the cut": {"b: check, p:2 z=1, q:1 y=1, q:2 y+1 as y+2", skip, later},
		"and the replica restarted":       {"b: check, p:2 z=1, from b:2, q:1 y=1, q:2 y+1 as y+2", skip, later},
		"its descendant follows the cut":  {"b: check, q:1 y=1, p:2 z=1, q:2 y+1 as y+2", "agree", skip},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(a + c.b)
			Equal(t, "before", gist(ask(t, w, verdict.Query{Reducer: calculator, Until: at("a:3")})), c.before)
			Equal(t, "after", gist(ask(t, w, verdict.Query{Reducer: calculator, Since: at("a:4")})), c.after)
		})
	}
}

// Replica b skips p:1 and r:1. Tried before the first descendant, p:1 changes x. But the range
// before has no record of r:1, so it tries p:1 later, where it changes nothing.
func TestASkipThatTheRangeBeforeFindsHarmlessStaysInRange(t *testing.T) {
	p, a, b := newPlay()
	a.log("restore", "state")
	b.log("restore", "state")
	raise, child := a.makeAs("p", "x<1"), a.makeAs("q", "y=1")
	a.heads = []string{raise.id.String()}
	a.makeAs("r", "z=1")
	grandchild, higher, last := a.makeAs("s", "w=1"), a.makeAs("s", "x<5"), a.makeAs("s", "v=1")
	b.apply(grandchild, higher, child, last)
	p.want(t, "agree", verdict.Query{Until: at("a:3")})
	p.want(t, "skipped p:1 on b [x] healed; lasting skipped r:1 on b [z]", verdict.Query{Since: at("a:4")})
}

// The drift of w leaves a trace in b's running hash, so no constructed state shows the replicas equal.
func TestASplitThatTheBoundsEventsHealedRefusesNoLaterRange(t *testing.T) {
	const a = "a: p:1 w=1, p:2 w=2, p:3 x=1, p:4 x=3, q:1 y=1\n"
	const b = "b: p:1 w=1, secretly w=7, p:2 w=2, p:3 x=1 as x=2, q:1 y=1, p:4 x=3\n"
	const c = "c: p:1 w=1, p:2 w=2, p:3 x=1, q:1 y=1, p:4 x=3\n"
	// Here the damage spreads to y, which only q:1 heals. Replica a isn't compared.
	const spread = `a: p:1 y=5, p:2 x=1, p:3 x?y, p:4 x=3, q:1 y=1
		b: p:1 y=5, p:2 x=1 as x=0, p:3 x?y, q:1 y=1, p:4 x=3
		c: p:1 y=5, p:2 x=1, p:3 x?y, q:1 y=1, p:4 x=3`
	for name, c := range map[string]struct {
		script, since, want string
		replicas            []string
	}{
		"healed in the range":           {a + b, "a:4", "earlier", nil},
		"overtaken on one replica":      {a + b, "a:5", "agree", nil},
		"overtaken on two":              {a + b + c, "a:5", "agree", nil},
		"what overtook it healed a key": {spread, "a:5", "earlier", []string{"b", "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			q := verdict.Query{Reducer: calculator, Since: at(c.since), Replicas: c.replicas}
			Equal(t, "the answer", gist(ask(t, newWorld(c.script), q)), c.want)
		})
	}
}
