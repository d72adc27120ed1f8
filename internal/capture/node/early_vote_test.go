package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func keepingADay(m *cluster.Map) { m.Level, m.Retention = cluster.TopLevel, 24*time.Hour }

// await looks every millisecond, for a minute.
func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatal("it never happened that " + what)
		}
	}
}

// wipeAndRefillSlowly gives a node an empty disk, to which ten thousand records take seconds.
func (r *rig) wipeAndRefillSlowly(name string) {
	r.pace.Store(int64(50 * time.Microsecond))
	r.Cleanup(func() { r.pace.Store(0); time.Sleep(10 * time.Second) })
	r.wipe(name)
}

func TestAnEmptiedNodeVotesOnlyOnceItHasRefilled(t *testing.T) {
	withClusterAs(t, 3, keepingADay, func(r *rig) {
		r.record("r", 1, 30000, "x")
		r.awaitWhole()
		r.wipeAndRefillSlowly("n0")
		r.await("it votes", func() bool { return r.hosts["n0"].node.Status().Votes })
		Equal(t, "what it holds by then", r.holds("n0", "r"), 30000)
		r.kill("n1")
		r.expect("r", "x1-30000 closed")
		r.record("new", 1, 10, "x")
		r.expect("new", "x1-10 closed")
	})
}

func TestAnEmptiedNodeDoesNotConfirmAnOldRetention(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		first := r.hosts["n1"].config
		r.kill("n2")
		r.edit(func(m *cluster.Map) error { m.Retention = 100 * retention; return nil })
		r.kill("n0", "n1")
		r.cut("reader", "n1", "n2")
		r.hosts["n1"].config = first
		r.wipe("n1")
		r.start("n2")
		time.Sleep(3 * retention)
		Equal(t, "what the node with the old map holds", r.holds("n2", "r"), 10)
	})
}

func TestAnEmptiedNodeDoesNotVoteWhileARecordHasOneCopy(t *testing.T) {
	withClusterAs(t, 3, keepingADay, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		r.cut("n2", "recorder", "n0", "n1")
		r.save(rec, "r", 11, 30000, "y")
		crash(rec)
		time.Sleep(20 * time.Second) // the connections that held records up are gone
		r.kill("n0")
		r.mend("n2", "n0")
		r.wipeAndRefillSlowly("n0")
		r.await("it votes", func() bool { return r.hosts["n0"].node.Status().Votes })
		Equal(t, "records with a second copy", max(r.holds("n0", "r"), r.holds("n2", "r")), 30000)
	})
}

func TestARefillTakesTheNewestFirst(t *testing.T) {
	for name, c := range map[string]struct {
		rooms, records int
		memory         int64
	}{"in one listing": {20, 1000, 0}, "in several": {1500, 20, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			withClusterAs(t, 2, func(m *cluster.Map) { m.Level = cluster.TopLevel }, func(r *rig) {
				r.recordInRooms(c.rooms, 1, c.records)
				time.Sleep(retention / 2)
				r.recordInRooms(c.rooms, c.records+1, 2*c.records)
				r.kill("n0", "n1")
				r.hosts["n0"].memory, r.hosts["n1"].memory = c.memory, c.memory
				r.start("n1")
				r.pace.Store(int64(10 * time.Microsecond))
				r.wipe("n0")
				var old, recent int
				for began := time.Now(); old == 0 && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
					old, recent = r.roomsWith("n0", c.rooms, 1), r.roomsWith("n0", c.rooms, 2*c.records)
				}
				r.pace.Store(0)
				Equal(t, "rooms that have their newest records when the first has its oldest", recent, c.rooms)
				r.awaitReady("n0")
				Equal(t, "rooms that have their oldest in the end", r.roomsWith("n0", c.rooms, 1), c.rooms)
				time.Sleep(time.Second) // for the last paced read
			})
		})
	}
}

// roomsWith counts those of recordInRooms of which a node holds a position.
func (r *rig) roomsWith(name string, rooms, pos int) (count int) {
	for i := range rooms {
		for _, log := range Must(r.hosts[name].node.Store().Room(fmt.Sprint("r", i))).Logs {
			for _, run := range log.Runs {
				for _, e := range run.Extents {
					if int(e.From) <= pos && pos <= int(e.To) {
						count++
					}
				}
			}
		}
	}
	return count
}
