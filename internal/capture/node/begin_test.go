package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// countAcknowledgements gives every node a pack.
func (r *rig) countAcknowledgements(room string) (count int) {
	sender := r.client(Must(r.admin.Authority.Issue("recorder", cluster.RoleRecorder, r.admin.Map))).Wire()
	for _, node := range r.names() {
		if _, err := sender.Peer(node).Call(r.soon(), protocol.Append, packtest.Pack(packtest.NewLog(room, "a", 1, 10).Run(1, 1, 10))); err == nil {
			count++
		}
	}
	return count
}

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
				Equal(t, "nodes that acknowledge", r.countAcknowledgements("other"), 0)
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
