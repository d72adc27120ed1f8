package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestRelistingsConvergeOnTheLatestInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var claims []protocol.Claim
	var kept []protocol.Relisting
	old := protocol.Members{"a"}
	for n := range uint64(4 * protocol.MostRelistings) {
		list := protocol.Members{"a", fmt.Sprint("viewer-", random.IntN(2*protocol.MostRelistings))}
		kept, old = protocol.Relist(kept, old, list, protocol.Relisting{Number: n, Age: time.Duration(n) * time.Second}), list
		claims = append(claims, protocol.Claim{})
		claims[n].AddRelistings(kept)
	}
	Equal(t, "how many are kept", len(kept), protocol.MostRelistings)
	random.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	var merged protocol.Claim
	for _, c := range claims {
		merged = merged.Merge(Must(protocol.DecodeClaim(protocol.EncodeClaim(c))))
	}
	Equal(t, "the merged claim has the recorder's", slices.Equal(merged.Relistings(), kept), true)
	Equal(t, "renewals", len(merged.Renewals()), 0)
	sealed := merged.Merge(merged.NextSeal(7, time.Time{}))
	Equal(t, "a seal beside them stands", sealed.SealCovers(7), true)
}
