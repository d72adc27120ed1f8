package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestFoldedWriteOffsCoverEveryLapse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var all []protocol.WriteOff
	for range 100 {
		from := random.Int64N(1000)
		all = append(all, protocol.WriteOff{Lapse: protocol.Lapse{From: from, Through: from + 1 + random.Int64N(300)}})
		folded := foldOldest(slices.Clone(all))
		Equal(t, "their number", len(folded), min(len(all), mostWriteOffs+1))
		for _, w := range all {
			covers := func(f protocol.WriteOff) bool { return f.From <= w.From && w.Through <= f.Through }
			Equal(t, "covered", slices.ContainsFunc(folded, covers), true)
		}
	}
}
