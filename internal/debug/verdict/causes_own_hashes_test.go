package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestOwnHashesAreComparedAfterAHarmlessSkip(t *testing.T) {
	for name, c := range map[string]struct {
		skipped  string
		from, to int // the rounds in which b's hash differs
		want     string
	}{
		"equal":                 {"k<1", 0, 0, "agree"},
		"apart":                 {"k<1", 30, 90, "drift [] between [31 32]"},
		"apart for a while":     {"k<1", 30, 40, "drift [] between [31 32] healed"},
		"apart from the skip":   {"k<1", 0, 90, "drift [] between [0 2]"},
		"an event with no keys": {"nothing", 30, 40, "drift [] between [31 32] healed"},
	} {
		t.Run(name, func(t *testing.T) {
			p, a, b := newPlay()
			b.apply(a.make("k=9"))
			a.make("%s", c.skipped)
			for i := range 90 {
				b.apply(a.make("x+1"))
				a.own("h%d", i)
				if b.own("h%d", i); c.from <= i && i < c.to {
					b.own("other")
				}
			}
			p.want(t, c.want)
		})
	}
}

func TestOwnHashesAreComparedAfterAMergeThatChangedNothing(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.make("k=9"))
	a.own("h")
	b.own("h")
	a.make("k<1")
	a.own("h")
	b.cut["a"]++
	b.log("check", "state")
	b.own("h")
	b.apply(a.make("x+1"))
	a.own("next")
	b.own("next")
	p.want(t, "agree")
	b.own("other")
	p.want(t, "drift [] between [2 3]")
}

// The parent changes only state that isn't recorded.
func TestOwnHashesThatDifferByALateParentAreNoDrift(t *testing.T) {
	p, a, b := newPlay()
	run(3, "k+1", a, b)
	parent := a.makeAs("p", "nothing")
	for i := range 40 {
		b.apply(a.make("x+1"))
		a.own("with %d", i)
		b.own("without %d", i)
	}
	b.apply(parent)
	b.own("with 39")
	p.want(t, "agree")
	Equal(t, "before it came", gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Until: at("a:30")})), "agree")
}
