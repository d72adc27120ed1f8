package keepsakes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestABadDeployCrowdsOutOnlyItsOwnOldestCases(t *testing.T) {
	label := func(cause string, found int64) protocol.KeepsakeLabel {
		return protocol.KeepsakeLabel{KeepsakeID: protocol.KeepsakeID{Room: fmt.Sprint(found)}, Cause: cause, Found: found, Size: 1000}
	}
	all := []protocol.KeepsakeLabel{label("rare", 1), label("rare", 2)}
	for found := range int64(6) {
		all = append(all, label("many", 3+found))
	}
	each, random := weigh(all[0]), rand.New(rand.NewPCG(1, 1))
	for range 20 {
		shuffled := slices.Clone(all)
		random.Shuffle(len(all), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		Equal(t, "past a budget of eight", len(pastBudget(shuffled, 8*each)), 0)
		Equal(t, "past a budget of under five", pastBudget(shuffled, 5*each-1), all[2:6])
		Equal(t, "past no budget", len(pastBudget(shuffled, 0)), len(all))
	}
}
