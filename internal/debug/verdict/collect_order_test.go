package verdict_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// a and c open with a state that is linked to b's, though only b has drifted in what no record holds.
// Two pairs then see one split at the same records.
func TestTheOrderInWhichIncidentsCloseChangesNoFinding(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	for range 3 {
		run(1, "n+1", b)
		b.own("drifted %d", len(b.records))
	}
	for _, each := range []*actor{a, c} {
		delete(each.loads(*b, 3), "from")
	}
	a.own("sound 3")
	for n := 4; n < 6; n++ {
		run(1, "n+1", a, b, c)
		a.own("sound %d", n)
		b.own("drifted %d", n)
		c.own("sound %d", n)
	}
	splits := Must(verdict.SplitsInEitherOrder(t.Context(), p.capture(), verdict.Query{Room: room, Reducer: p.reducer()}))
	Equal(t, "it has a split", len(splits[0]) > 0, true)
	Equal(t, "the splits", fmt.Sprint(splits[1]), fmt.Sprint(splits[0]))
}
