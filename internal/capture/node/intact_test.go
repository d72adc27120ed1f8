package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// starveRepair leaves n0 down and 10,000 records behind, where no round of repair ends soon, as in an overload.
func (r *rig) starveRepair(stopsInOrder bool) {
	r.awaitWhole()
	time.Sleep(time.Second)
	if stopsInOrder {
		r.hosts["n0"].node.ShowLastWear() // nothing is being recorded
	}
	r.kill("n0")
	r.record("r", 1, 10000, "x")
	r.cut("n1", "n2")
	r.pace.Store(int64(150 * time.Microsecond))
	r.Cleanup(func() { r.pace.Store(0); time.Sleep(10 * time.Second) })
}

func (r *rig) awaitVote(name string) {
	r.await(name+" votes", func() bool { return r.hosts[name].node.Votes() })
}

func TestANodeWhoseDiskIsProvedIntactWaitsForNoRepair(t *testing.T) {
	for _, movesInOrder := range []bool{false, true} {
		withClusterAs(t, 3, keepingADay, func(r *rig) {
			r.record("closed", 1, 10, "y")
			if r.starveRepair(movesInOrder); movesInOrder {
				r.reboot("n0")
			}
			r.start("n0")
			r.awaitVote("n0")
			Equal(t, "it has yet to fetch what it missed", r.holds("n0", "r") < 10000, true)
			r.kill("n1")
			r.expect("closed", "y1-10 closed")
			r.expect("r", "x1-10000 closed")
		})
	}
}

func TestADiskThatMayHaveLostALifeIsNotIntact(t *testing.T) {
	for doubt, cast := range map[string]func(r *rig){
		"its machine has lost power": func(r *rig) { r.reboot("n0") },
		"only an earlier life has stopped in order": func(r *rig) {
			r.start("n0")
			r.awaitReady("n0")
			time.Sleep(time.Second)
			r.reboot("n0")
		},
		"a peer has restarted": func(r *rig) { r.kill("n2"); r.start("n2") },
		"one peer has heard a short life on another machine": func(r *rig) {
			image, memory := r.snapshot("n0"), r.snapshotMemory("n0")
			r.reboot("n0")
			r.cut("n0", "n2")
			r.start("n0")
			time.Sleep(time.Second)
			Equal(r.T, "that life votes", r.hosts["n0"].node.Votes(), false)
			r.kill("n0")
			r.mend("n0", "n2")
			r.hosts["n0"].fs, r.hosts["n0"].witness = image, memory
		},
	} {
		withClusterAs(t, 3, keepingADay, func(r *rig) {
			r.starveRepair(doubt != "its machine has lost power")
			cast(r)
			r.start("n0")
			r.awaitVote("n0")
			Equal(t, "what it holds when it votes, if "+doubt, r.holds("n0", "r"), 10000)
		})
	}
}

func TestOpenBugANodeWhoseMachineLosesPowerWaitsForNoRepair(t *testing.T) {
	OpenBug(t, "node-that-restarts-in-an-overload-never-votes")
	withClusterAs(t, 3, keepingADay, func(r *rig) {
		r.starveRepair(false)
		r.reboot("n0")
		r.start("n0")
		r.awaitVote("n0")
		Equal(t, "it has yet to fetch what it missed", r.holds("n0", "r") < 10000, true)
	})
}
