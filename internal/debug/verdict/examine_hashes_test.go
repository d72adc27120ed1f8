package verdict_test

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/internal/debug/verdict"
)

// What the replicas' checks and own hashes say is evidence too.

func TestACheckThatClaimsAnEventShowsItsSkip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // the sweeper waits out a hole's grace
		for _, loads := range []bool{false, true} {
			p, a, b := newPlay()
			b.apply(a.make("x+1"))
			a.make("x+1")
			b.cut["a"] = 2
			a.log("check", "state")
			b.log("check", "state")
			if loads {
				c := p.cast("c")
				c.state, c.cut = b.state, b.cut
				c.log("restore", "state")["from"] = object{"replica": "b", "pos": 2}
				c.apply(a.make("y+1"))
			}
			p.want(t, "skipped a:2 on b [x]")
		}
	})
}

func TestACheckMayClaimAnEventThatIsYetToCome(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.make("x+1"))
	late := a.make("x+1")
	b.cut["a"] = 2
	b.log("check", "state")
	other := b.make("y+1")
	a.apply(other)
	b.apply(late)
	p.want(t, "agree")
	p.want(t, "agree", verdict.Query{Until: at("b:2")})
	b.records[3]["time"], a.records[2]["time"] = "2030-01-01T00:00:09Z", "2030-01-01T00:00:01Z"
	for _, line := range append(a.records[:2:2], b.records[:3]...) {
		line["time"] = "2030-01-01T00:00:00Z"
	}
	p.want(t, "agree", verdict.Query{Until: verdict.Bound{Time: time.Date(2030, 1, 1, 0, 0, 5, 0, time.UTC)}})
}

func TestAReloadDoesNotEraseAnOwnHashThatDiffered(t *testing.T) {
	for _, kind := range []string{"restore", "check"} {
		p, a, b := newPlay()
		for _, hashes := range [][2]string{{"h1", "h1"}, {"h2", "off"}} {
			run(1, "x+1", a, b)
			a.own("%s", hashes[0])
			b.own("%s", hashes[1])
		}
		b.log(kind, "state")
		b.own("h2")
		run(1, "x+1", a, b)
		a.own("h3")
		b.own("h3")
		p.want(t, "drift [] between [1 2] healed")
	}
}

func TestOwnHashesAreComparedAfterADriftThatHealed(t *testing.T) {
	for _, ahead := range []int{0, 1, 30} {
		p, a, b := newPlay()
		for n := range 50 {
			if run(1, "x=1", a, b); n == 0 {
				b.secretly("x=9")
			}
			a.own("h%d", n)
			b.own("h%d%s", n, map[bool]string{true: "-off"}[n > 0])
		}
		run(ahead, "x=1", a)
		p.want(t, "drift on b [x] between [1 2] healed; lasting drift [] between [1 2]")
		p.want(t, "earlier", verdict.Query{Since: at("a:10")})
	}
}

func TestABadSnapshotIsNamedByItsHashInARoomThatHadState(t *testing.T) {
	p, a, b := newPlay()
	run(2, "old+1", a, b)
	beginCapture(a, b)
	a.log("restore", "hash")
	b.log("restore", "hash")
	run(5, "n+1", a, b)
	b.log("check", "hash")
	c := p.cast("c")
	c.state, c.cut = maps.Clone(b.state), maps.Clone(b.cut)
	c.secretly("old=9")
	c.log("restore", "hash")["from"] = object{"replica": "b", "pos": 7}
	run(5, "n+1", a, b, c)
	p.want(t, "drift on c [] between [0 1]")
}
