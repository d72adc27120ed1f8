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
		"apart from the skip":   {"k<1", 0, 90, "earlier"},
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

// The own hashes meet once while the key is wrong, and never after it has been overwritten.
func TestOwnHashesSpeakOnlyOfTheCutAtWhichTheyWereCompared(t *testing.T) {
	for name, spoil := range map[string]func(a, b *actor){
		"a drift": func(a, b *actor) {
			b.secretly("k=9")
			run(1, "n+1", a, b)
			a.checkWithOwnHash("")
			b.checkWithOwnHash("")
		},
		"a bad load": func(_, b *actor) {
			b.checkWithOwnHash("")
			b.restores(b, "k=9", "state", true)
			b.own("%s", b.hash())
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, a, b := newPlay()
			run(1, "k=1", a, b)
			a.checkWithOwnHash("")
			b.checkWithOwnHash("")
			spoil(a, b)
			run(1, "k=2", a, b)
			for _, checker := range []*actor{a, b, a, b} {
				run(1, "n+1", a, b)
				checker.checkWithOwnHash("")
			}
			healed := map[string]string{"a drift": "drift on b [k] between [2 4] healed", "a bad load": "drift on b [k] between [3 4] healed"}[name]
			p.want(t, healed)

			run(1, "n+1", a, b)
			a.checkWithOwnHash("")
			b.checkWithOwnHash("drifted")
			if got := gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})); got == healed {
				t.Errorf("once they differ at a later cut: got %s", got)
			}
		})
	}
}
