package repair

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

func TestDealingLosesAndRepeatsNoPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		from, length := 1+history.Pos(random.IntN(100)), history.Pos(random.IntN(2*longPart))
		if random.IntN(4) == 0 {
			length = history.MaxPos - from - history.Pos(random.IntN(lanes))
		}
		var dealt []protocol.Interval
		var positions history.Pos
		shares := deal([]protocol.Part{{From: from, To: from + length}})
		for _, p := range slices.Concat(shares[:]...) {
			dealt, positions = append(dealt, protocol.Interval{From: p.From, To: p.To}), positions+p.To-p.From+1
		}
		Equal(t, "positions", positions, length+1)
		if got := succession.SetOf(dealt); !slices.Equal(got, succession.Between(from, from+length)) {
			t.Fatalf("%d-%d was dealt as %v", from, from+length, got)
		}
	}
}
