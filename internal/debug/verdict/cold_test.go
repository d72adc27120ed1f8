package verdict_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestAColdKeysDriftPastRetentionIsNamedAfterEqualHashes(t *testing.T) {
	drift := func(p *play) { p.actors[0].secretly("cold=9") }
	check := func(p *play) { checkAll(p.actors...) }
	checkOn := func(i int) func(*play) { return func(p *play) { checkAll(p.actors[i]) } }
	event := func(payload string) func(*play) {
		return func(p *play) { run(1, payload, p.actors[0], p.actors[1:]...) }
	}
	use, work := event("cold+1"), event("n+1")
	type steps = []func(*play)
	for name, c := range map[string]struct {
		replicas int
		steps    steps
		want     string
	}{
		"two against one":       {3, steps{check, drift, use}, "drift on a [cold] between [42 43] [drift shared_fault]"},
		"one against one":       {2, steps{check, drift, use}, "drift [cold] between [42 43] []"},
		"its next check":        {2, steps{check, drift, use, checkOn(0)}, "drift on a [cold] between [42 43] []"},
		"the other's check":     {2, steps{check, drift, use, checkOn(1)}, "drift on a [cold] between [42 43] []"},
		"a check on each":       {3, steps{check, drift, use, check}, "drift on a [cold] between [42 43] []"},
		"checks at other cuts":  {2, steps{checkOn(0), work, checkOn(1), work, drift, use}, "drift [cold] between [43 45] []"},
		"it is overwritten":     {3, steps{check, drift, event("cold=2"), check}, "drift on a [cold] between [42 43] healed []"},
		"no hash came before":   {3, steps{drift, use}, "expired"},
		"it preceded the check": {3, steps{drift, check, use}, "expired"},
	} {
		for _, swept := range []string{"never", "before the expiry", "after it"} {
			p, _, _ := newPlay()
			if c.replicas == 3 {
				p.cast("c")
			}
			event("cold=1")(p)
			run(40, "n+1", p.actors[0], p.actors[1:]...)
			for _, step := range c.steps {
				step(p)
			}
			src := p.capture()
			if swept == "before the expiry" {
				p.sweep(t, src)
			}
			for _, each := range p.actors {
				src.Expire(room, each.name, 16)
			}
			if swept == "after it" {
				Equal(t, name+": it is listed", len(p.sweep(t, src).Splits) > 0, c.want != "expired")
			}
			for _, exhaustive := range []bool{false, true} {
				report := ask(t, src, verdict.Query{Reducer: p.reducer(), Exhaustive: exhaustive})
				got := gist(report)
				if report.Culprit != nil {
					got += fmt.Sprint(" ", report.Culprit.Readings)
				}
				Equal(t, name+", swept "+swept, got, c.want)
			}
		}
	}
}

// The overwritten drift leaves its trace in the running hashes, and only marks or a check tell that from an older difference.
func TestAColdDriftThatHealedUncheckedIsALead(t *testing.T) {
	p, a, b := newPlay()
	run(1, "cold=1", a, b)
	run(40, "n+1", a, b)
	checkAll(a, b)
	a.secretly("cold=9")
	run(1, "cold=2", a, b)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", doubts(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired; lead drift [cold] between [42 43] healed")
}
