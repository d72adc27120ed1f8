package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// The manual's step after a rollback that no node can see.
func TestARestoredVolumeWhoseWearFileIsDeletedWaitsForEveryPeer(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill("n2")
		image := r.snapshot("n0")
		r.record("r", 1, 10, "x")
		r.kill("n1")
		Check(image.Remove("data.wear"))
		r.rollBack("n0", image)
		r.start("n2")
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
		r.start("n1")
		r.awaitWhole()
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}
