package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestAnOpeningCopiesNoneOfAClosedRun(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.change(func(m *cluster.Map) { m.Copies = 2 })
		r.awaitWhole()
		r.record("r", 1, 100, "x")
		r.awaitWhole()
		r.kill(r.order("r")[0])
		time.Sleep(time.Second)
		r.record("r", 101, 101, "y")
		Equal(t, "the records on the spare", r.holds(r.order("r")[2], "r"), 1)
		r.expect("r", "x1-100 y101-101 closed")
	})
}
