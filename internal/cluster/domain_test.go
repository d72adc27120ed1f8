package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestZonesCountJustWhereEveryRoomHasHomesInThree(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &Map{Copies: 2 + random.IntN(4)}
		for i := range 2 + random.IntN(8) {
			zone, state := []string{"", "a", "a", "b", "b", "c", "n0"}[random.IntN(7)], []State{Active, Active, Active, Draining}[random.IntN(4)]
			m.Nodes = append(m.Nodes, Node{Name: fmt.Sprint("n", i), Zone: zone, State: state})
		}
		for p := range Partition(16) {
			zones := map[Domain]bool{}
			for _, home := range m.Homes(p) {
				zones[zoneOf(home)] = true
			}
			Equal(t, fmt.Sprintf("seed %d, partition %d: zoned", seed, p), m.Zoned(), len(zones) >= 3)
		}
		for _, one := range m.Nodes {
			for _, other := range m.Nodes {
				var holders Holders
				holders.Add(m.Domain(one))
				holders.Add(m.Domain(other))
				together := one == other || (m.Zoned() && one.Zone != "" && one.Zone == other.Zone)
				Equal(t, fmt.Sprintf("seed %d: %s and %s save", seed, one.Name, other.Name), holders.Save(m), !together)
			}
		}
	}
}
