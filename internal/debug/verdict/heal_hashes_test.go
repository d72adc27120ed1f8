package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestChecksSettleASplitThatWasMendedAfterItExpired(t *testing.T) {
	for _, c := range []struct{ form, mend, want string }{{"state", "k=2", "agree"}, {"hash", "k=2", "agree"}, {"state", "k=3", "expired"}} {
		t.Run(c.form+" "+c.mend, func(t *testing.T) {
			p, a, b := newPlay()
			run(1, "k=1", a, b)
			b.botch(a.make("k=2"), "k=7")
			run(40, "n+1", a, b)
			src := p.capture()
			p.sweep(t, src)
			src.Expire(room, "a", 16)
			src.Expire(room, "b", 16)
			b.secretly(c.mend)
			for range 3 {
				a.log("check", c.form)
				b.log("check", c.form)
				run(2, "n+1", a, b)
			}
			p.captureMore(src, 42)
			Equal(t, "before the sweep", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), c.want)
			Equal(t, "nothing is listed", p.sweep(t, src).Unexplained == "", c.want == "agree")
			for _, exhaustive := range []bool{false, true} {
				Equal(t, "after it", gist(ask(t, src, verdict.Query{Reducer: p.reducer(), Exhaustive: exhaustive})), c.want)
			}
		})
	}
}

func TestAHashThatUndoesASplitHealsIt(t *testing.T) {
	p, a, b := newPlay()
	run(1, "k=1", a, b)
	b.botch(a.make("k=2"), "k=7")
	run(5, "n+1", a, b)
	b.secretly("k=2")
	b.log("check", "hash")
	run(5, "n+1", a, b)
	p.want(t, "misapplied a:1 on b [k] healed")
}

// Replica a is sound and one event behind, and b drifts like c and d, but later.
func TestEqualityWithAThirdThatDriftedAlikeHealsNothing(t *testing.T) {
	p, a, b := newPlay()
	c, d := p.cast("c"), p.cast("d")
	step := func(payload string, replicas ...*actor) {
		for _, payload := range []string{payload, "idle"} {
			run(1, payload, replicas[0], replicas[1:]...)
			for _, replica := range replicas {
				replica.own("%s", replica.hash())
			}
		}
	}
	step("k+1", a, b, c, d)
	c.secretly("k+5")
	d.secretly("k+5")
	step("k+1", a, b, c, d)
	b.secretly("k+5")
	step("k+1", b, c)
	p.want(t, "drift on c [k] between [1 3] healing unknown; lasting drift on d [k] between [1 3]")
}
