package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// undoALife has n0 save records in a life that only n1 hears, and rolls its volume back once n1 is down.
func (r *rig) undoALife(beforeItsReturn func()) {
	image := r.snapshot("n0")
	r.start("n0")
	r.record("r", 11, 20, "y")
	r.kill("n1", "n0")
	beforeItsReturn()
	r.rollBack("n0", image)
	time.Sleep(10 * time.Second)
}

func TestAMemoryThatMissedALifeProvesNoDisk(t *testing.T) {
	OpenBug(t, "memory-that-missed-a-life-proves-a-rolled-back-disk")
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2", "n0")
		memory := r.snapshotMemory("n0")
		r.undoALife(func() {
			r.hosts["n0"].witness = memory // as an older release leaves it
			r.start("n2")
		})
		r.expect("r", "unavailable")
	})
}

func TestAPeerThatMissedALifeProvesNoDisk(t *testing.T) {
	OpenBug(t, "peer-that-missed-a-life-proves-a-rolled-back-disk")
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		time.Sleep(20 * time.Second)
		r.kill("n0")
		time.Sleep(time.Second)
		r.cut("n2", "n0", "n1", "recorder")
		r.undoALife(func() {
			time.Sleep(20 * time.Second) // the connections that held records up are gone
			r.reboot("n0")
			r.heal()
		})
		r.expect("r", "unavailable")
	})
}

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
