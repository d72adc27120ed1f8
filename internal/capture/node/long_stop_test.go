package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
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

// fewMinutes is a retention that keeps tests quick, and is long beside the seconds that expiry may be late.
const fewMinutes = 3 * time.Minute

func keepingAFewMinutes(m *cluster.Map) { m.Retention = fewMinutes }

// The node is killed again just after it has taken new records.
func TestAStopCountsTowardsRetentionOnceThePeersHaveRunThroughIt(t *testing.T) {
	for stop, heldAfter := range map[time.Duration]int{fewMinutes * 2 / 3: 10, 2 * fewMinutes: 0} {
		withClusterAs(t, 3, keepingAFewMinutes, func(r *rig) {
			r.record("r", 1, 10, "x")
			r.awaitWhole()
			r.shelveAll()
			time.Sleep(5 * time.Second)
			r.kill("n2")
			time.Sleep(stop)
			r.start("n2")
			r.awaitReady("n2")
			r.record("new", 1, 10, "x")
			r.kill("n2")
			r.start("n2")
			time.Sleep(fewMinutes / 6)
			Equal(r.T, "held after the stop", r.holds("n2", "r"), heldAfter)
			time.Sleep(fewMinutes * 3 / 4)
			Equal(r.T, "old and new records, as the new ones' retention ends", [2]int{r.holds("n2", "r"), r.holds("n2", "new")}, [2]int{0, 10})
		})
	}
}

func TestOpenBugAStopCountsForTheRecordsOfAKilledNodesLastMinute(t *testing.T) {
	OpenBug(t, "stopped-node-keeps-records-past-retention")
	withClusterAs(t, 3, keepingAFewMinutes, func(r *rig) {
		r.record("in the log", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		time.Sleep(2 * fewMinutes)
		r.start("n2")
		r.awaitReady("n2")
		time.Sleep(fewMinutes / 3)
		Equal(r.T, "held after the stop", r.holds("n2", "in the log"), 0)
	})
}

// Its peers haven't heard it for over a retention, though it has been running.
func TestALeapOfTheWallClockAfterALongSilenceAgesNoRecord(t *testing.T) {
	withClusterAs(t, 3, keepingAFewMinutes, func(r *rig) {
		r.awaitWhole()
		r.cut("n2", "n0", "n1")
		time.Sleep(fewMinutes * 3 / 2)
		r.record("r", 1, 10, "x")
		r.shelveAll()
		time.Sleep(5 * time.Second)
		r.kill("n2")
		r.heal()
		r.hosts["n2"].leap.Store(int64(2 * fewMinutes))
		r.start("n2")
		time.Sleep(fewMinutes * 3 / 4)
		Equal(r.T, "held", r.holds("n2", "r"), 10)
	})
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
