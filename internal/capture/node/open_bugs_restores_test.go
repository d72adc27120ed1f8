package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestFirstFoldersBeginNoSecondClusterOnTheFirstDay(t *testing.T) {
	OpenBug(t, "first-folders-begin-anew-within-a-day")
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.reboot(r.names()...)
		for _, name := range r.names() {
			r.wipe(name)
		}
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
	})
}
