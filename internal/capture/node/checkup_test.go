package node_test

import (
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestASilenceCountsFromANodesListingOrItsDisksFailure(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		r.change(func(m *cluster.Map) { m.HealAfter = time.Hour })
		time.Sleep(2 * time.Minute)
		r.hosts["n3"].node.Store().Fail(syscall.EIO)
		r.change(func(m *cluster.Map) {
			m.Nodes = append(m.Nodes, cluster.Node{Name: "new", Addr: "new:1", State: cluster.Active, Credential: "x"})
		})
		_ = r.reader.RefreshMap(r.soon())
		time.Sleep(time.Minute)
		silences := r.hosts["n0"].node.Status().Silences
		for name, want := range map[string]time.Duration{"n1": 0, "n3": time.Minute, "new": time.Minute} {
			Equal(t, "the silence of "+name, silences[name].Round(time.Minute), want)
		}
	})
}
