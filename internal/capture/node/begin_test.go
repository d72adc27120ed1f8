package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestOldFoldersBeginAClusterOnlyOnAnAdminsWord(t *testing.T) {
	for _, size := range []int{1, 3} {
		withCluster(t, size, func(r *rig) {
			r.reboot(r.names()...)
			for _, name := range r.names() {
				r.hosts[name].config.Issued = time.Now().Add(-25 * time.Hour)
				r.wipe(name)
			}
			for range 2 {
				Equal(t, "ready", r.readyWithin(10*time.Second, "n0"), false)
				r.expect("r", "unavailable")
				Equal(t, "nodes that acknowledge", len(r.sendAsLevelZero(r.names(), "other")), 0)
				r.kill(r.names()...)
				r.start(r.names()...)
			}
			for _, name := range r.names() {
				Must(protocol.Begin.Call(r.soon(), r.client(r.admin).Wire().Peer(name), protocol.None{}))
			}
			r.awaitReady(r.names()...)
			r.record("r", 1, 10, "x")
			r.expect("r", "x1-10 closed")
		})
	}
}
