package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
)

func TestOpenBugARollbackBeneathTheFileSystemWithNoWitnessUp(t *testing.T) {
	OpenBug(t, "rolled-back-machine-hides-saved-split")
	withCluster(t, 3, func(r *rig) {
		r.kill("n2")
		image := r.snapshot("n0")
		r.record("r", 1, 10, "x")
		r.kill("n1")
		r.rollBack("n0", image)
		r.start("n2")
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
	})
}

func TestOpenBugAFirstFolderThatNoPeerReachesAnswersAFileAsOld(t *testing.T) {
	OpenBug(t, "first-folder-of-grown-cluster-votes-empty")
	withCluster(t, 1, func(r *rig) {
		first := r.hosts["n0"].config
		r.join(membership.Add, false)
		r.awaitWhole()
		r.record("r", 1, 10, "x")
		r.kill("n0", "n1")
		r.hosts["n0"].config = first
		r.wipe("n0")
		time.Sleep(10 * time.Second)
		Equal(t, "room r", r.describe(r.client(r.admin), "r"), "unavailable")
	})
}

func TestOpenBugAnEarlierReleasesBackupPassesForAnyNodes(t *testing.T) {
	OpenBug(t, "foreign-data-folder-accepted")
	withCluster(t, 2, func(r *rig) {
		r.record("r", 1, 10, "x")
		fs := r.snapshot("n0")
		Check(fs.Remove("data/owner"))
		if n, err := node.Open(node.Options{View: cluster.NewView(r.hosts["n1"].config), Dir: "data", FS: fs, Dial: r.dialer("stranger"), Memory: 8 << 20}); err == nil {
			_ = n.Close()
			t.Error("it started on another node's data")
		}
	})
}

func TestOpenBugTheRollIsLostIfAllNodesStopAtOnce(t *testing.T) {
	OpenBug(t, "node-restarts-forget-the-cut-off-recorder")
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		r.kill(r.names()...)
		r.start(r.names()...)
		time.Sleep(5 * time.Second)
		Equal(t, "during the cut", r.answer(r.reader), "refused unflushed")
	})
}
