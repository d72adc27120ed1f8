package verdict_test

import (
	"testing"

	"example.com/splitpoint/internal/debug/verdict"
)

// Replica a is cut off from b and c for so long that the pass ends its pairs side by side.
func TestAnUntilInsideALongPartition(t *testing.T) {
	const events, botched = 1500, 1300
	p, a, b := newPlay()
	c := p.cast("c")
	var fromA, fromB []deed
	for i := range events {
		fromA, fromB = append(fromA, a.make("k%d+1", i%700)), append(fromB, b.make("k%d+1", i%700))
	}
	a.apply(fromB...)
	b.apply(fromA...)
	c.apply(fromB...)
	c.apply(fromA[:botched-1]...)
	c.botch(fromA[botched-1], "k599+2")
	c.apply(fromA[botched:]...)
	p.want(t, "agree", verdict.Query{Until: at("a:1299")})
	p.want(t, "misapplied a:1300 on c [k599]", verdict.Query{Until: at("a:1400")})
}
