package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
)

// Their disks are full, so they fetch nothing, and an eighth of the rooms have no home that holds them.
func TestRoomsAreWholeWhileANewNodeInEachZoneHasYetToFill(t *testing.T) {
	const rooms = 48
	zones := []string{"x", "y", "z"}
	withClusterAs(t, 3, func(m *cluster.Map) {
		keepingADay(m)
		for i, zone := range zones {
			m.Nodes[i].Zone = zone
		}
	}, func(r *rig) {
		r.recordInRooms(rooms, 1, 10)
		for _, zone := range zones {
			r.join(func(n cluster.Node) membership.Edit { n.Zone = zone; return membership.Add(n) }, true)
			time.Sleep(3 * time.Second)
		}
		expectAll := func(want string) {
			for i := range rooms {
				r.expect(fmt.Sprint("r", i), want)
			}
		}
		r.kill("n0")
		expectAll("x1-10 closed")
		r.start("n0")
		for _, name := range []string{"n3", "n4", "n5"} {
			r.hosts[name].full.Store(false)
		}
		r.recordInRooms(rooms, 11, 20)
		r.kill("n1", "n4")
		expectAll("x1-20 closed")
	})
}
