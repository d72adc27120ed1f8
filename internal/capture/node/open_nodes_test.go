package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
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

func TestOpenBugAnotherClustersOldBackupPassesWhileAllPeersAreDown(t *testing.T) {
	OpenBug(t, "foreign-data-folder-accepted")
	var staging *vfs.MemFS
	withCluster(t, 2, func(r *rig) {
		r.record("r", 1, 10, "y")
		staging = r.snapshot("n0")
	})
	withCluster(t, 2, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.kill("n0", "n1")
		Equal(t, "refused", r.startUnnamed("n0", staging) != "", true)
	})
}

func TestOpenBugTwoFirstFoldersAnswerAsANewCluster(t *testing.T) {
	OpenBug(t, "emptied-node-and-new-node-answer-for-the-cluster")
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.kill(r.names()...)
		r.wipe("n0")
		r.wipe("n2")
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
