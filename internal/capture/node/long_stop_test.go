package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// stopUnnoticed keeps a node down for a time that its wall clock doesn't show, so that it lags the others in expiry.
func (r *rig) stopUnnoticed(name string, stop time.Duration) {
	r.kill(name)
	time.Sleep(stop)
	r.hosts[name].leap.Add(-int64(stop))
}

// recordAndShelve leaves ten records in every node's blocks.
func (r *rig) recordAndShelve() {
	r.record("r", 1, 10, "x")
	r.awaitWhole()
	r.shelveAll()
	time.Sleep(time.Minute)
}

func TestOpenBugAStopCountsTowardsRetentionOnceAPeerHasRunThroughIt(t *testing.T) {
	OpenBug(t, "stopped-node-keeps-records-past-retention")
	for stop, heldAfter := range map[time.Duration]int{retention / 2: 10, 2 * retention: 0} {
		withCluster(t, 3, func(r *rig) {
			r.recordAndShelve()
			r.record("in the log", 1, 10, "x")
			r.awaitWhole()
			r.kill("n2")
			time.Sleep(stop)
			r.start("n2")
			r.awaitReady("n2")
			r.record("new", 1, 10, "x")
			time.Sleep(20 * time.Second)
			Equal(t, "held after the stop", [2]int{r.holds("n2", "r"), r.holds("n2", "in the log")}, [2]int{heldAfter, heldAfter})
			time.Sleep(retention - time.Minute)
			Equal(t, "old and new records, as the new ones' retention ends", [2]int{r.holds("n2", "r"), r.holds("n2", "new")}, [2]int{0, 10})
		})
	}
}

func TestAStopCountsOnlyAsFarAsAWallClockAndAPeerAgree(t *testing.T) {
	for _, leaping := range [][]string{{"n2"}, {"n0", "n1", "n2"}} {
		withCluster(t, 3, func(r *rig) {
			r.recordAndShelve()
			r.kill(leaping...)
			for _, name := range leaping {
				r.hosts[name].leap.Store(int64(2 * retention))
			}
			r.start(leaping...)
			time.Sleep(retention / 2)
			for _, name := range r.names() {
				Equal(t, "held by "+name, r.holds(name, "r"), 10)
			}
		})
	}
}

// The first peer that it hears was stopped too. Counting the stop later would age what it has taken since.
func TestAStopNeverAgesTheRecordsThatCameAfterIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordAndShelve()
		r.kill("n1", "n2")
		time.Sleep(2 * retention)
		r.cut("n0", "*")
		r.start("n1", "n2")
		r.awaitReady("n1", "n2")
		r.record("new", 1, 10, "x")
		r.shelveAll()
		r.kill("n1")
		r.start("n1")
		r.heal()
		time.Sleep(retention - time.Minute)
		Equal(t, "held", [2]int{r.holds("n1", "new"), r.holds("n2", "new")}, [2]int{10, 10})
	})
}
