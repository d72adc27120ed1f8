package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A reader hears n0, on which a fork has expired, and n2, which keeps it. It could repeat its last answer only by knowing what n1 had.
//
// Limit: Where retention begins may depend on which nodes answer. Each answer is true of its range. What to do: bring all nodes
// back.
func TestNoReaderCanTellWhatASilentNodeHasExpired(t *testing.T) {
	var before, heard [2]string
	for i, secondKeeps := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			first, second := r.recorder("first"), r.recorder("second")
			Must(first.Log("r", "a"))
			r.flush(first)
			r.save(second, "r", 1, 10, "y")
			r.save(first, "r", 1, 10, "x")
			r.awaitWhole()
			if secondKeeps {
				r.kill("n1")
			} else {
				r.kill("n2")
			}
			if time.Sleep(retention * 7 / 10); secondKeeps {
				r.start("n1")
				r.awaitReady("n1")
				r.kill("n2")
			}
			time.Sleep(retention * 7 / 10)
			r.start("n2")
			r.awaitWhole()
			r.cut("reader", map[bool]string{false: "n2", true: "n0"}[secondKeeps])
			before[i] = r.describe(r.reader, "r")
			r.heal()
			time.Sleep(10 * time.Second)
			for _, node := range []string{"n0", "n2"} {
				for _, run := range Must(protocol.Head.Call(r.soon(), r.reader.Wire().Peer(node), protocol.HeadRequest{Rooms: []string{"r"}})).Rooms[0].Logs[0].Runs {
					heard[i] += fmt.Sprintln(node, "has expired", run.Expired, "of", run.Last())
				}
			}
		})
	}
	Equal(t, "what the two nodes say", heard[1], heard[0])
	Equal(t, "what n1 and the node that is like it gave", before, [2]string{"expired1-10 live", "chain1-10 live"})
}

// Without data/owner, as earlier releases wrote it, a folder has nothing of its cluster's keys. So the same bytes may be
// a node's own or another cluster's, and it answers from neither until its peer has told which.
func TestNoNodeCanTellItsOwnOldBackupFromAnothersWhileItsPeerIsDown(t *testing.T) {
	var backup *vfs.MemFS
	var answers [2]string
	for i, letter := range []string{"y", "x"} {
		withCluster(t, 2, func(r *rig) {
			r.record("r", 1, 10, letter)
			r.awaitWhole()
			if r.kill("n0", "n1"); backup == nil {
				for _, h := range r.hosts {
					Equal(t, "files that name the cluster", r.traces(h.config.ClusterID(), h.config.ID), []string{"n0/data/owner", "n1/data/owner"})
				}
				backup = r.snapshot("n0")
			}
			r.hosts["n0"].fs = backup.CrashClone(vfs.CrashCloneCfg{})
			unname(r.hosts["n0"].fs)
			r.start("n0")
			time.Sleep(10 * time.Second)
			answers[i] = r.describe(r.reader, "r")
			if own := i == 0; own {
				r.start("n1")
				r.awaitReady("n0", "n1")
				r.kill("n1")
				Equal(t, "once its peer has known the data", r.describe(r.reader, "r"), "y1-10 closed")
			}
		})
	}
	Equal(t, "its own", answers[0], "unavailable")
	Equal(t, "another's", answers[1], answers[0])
}
