package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
)

func TestRenewalsAreBoundedAndMergeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	claims := []Claim{Seal(1, 7, 0)}
	for range 4 * mostRenewals {
		claims = append(claims, Renewal{history.Pos(random.IntN(50)), time.Unix(random.Int64N(2*mostRenewals), 0)}.Claim(1))
	}
	mergeAll := func() Claim {
		var halves [2]Claim
		for _, i := range random.Perm(len(claims)) {
			half := &halves[random.IntN(2)]
			*half = half.Merge(claims[i])
		}
		return halves[0].Merge(halves[1])
	}
	all := mergeAll()
	expect.Equal(t, "renewals", len(all.Renewals()), mostRenewals)
	expect.Equal(t, "the seal stands", all.SealCovers(7) && !all.SealCovers(8), true)
	expect.Equal(t, "another order", string(EncodeClaim(mergeAll())), string(EncodeClaim(all)))
	for _, c := range claims {
		expect.Equal(t, "nothing is left to repair", all.Includes(c), true)
	}
}
