package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

// callsOf counts the calls that some nodes have received.
func (r *rig) callsOf(names ...string) (calls int) {
	for _, name := range names {
		for _, method := range r.hosts[name].server.Stats().Methods {
			calls += int(method.Calls)
		}
	}
	return calls
}

func (r *rig) recordInRooms(rooms, from, to int) {
	r.Helper()
	rec := r.recorder("recorder")
	for i := range rooms {
		give(rec, fmt.Sprint("r", i), from, to, "x")
	}
	Check(rec.Close(r.soon()))
	r.awaitWhole()
}

func (r *rig) expectExpired(name string, rooms, upTo, held int) {
	r.Helper()
	for i := range rooms {
		room := fmt.Sprint("r", i)
		run := Must(r.hosts[name].node.Store().Room(room)).Logs[0].Runs[0]
		if int(run.Expired) != upTo || r.holds(name, room) != held {
			r.Fatalf("%s has %+v of room %s, and %d records in all", name, run, room, r.holds(name, room))
		}
	}
}

// A cluster that is older than its retention has a floor in every log.
func TestARefillTakesFloorsInBulk(t *testing.T) {
	const rooms = 1500
	withCluster(t, 3, func(r *rig) {
		r.recordInRooms(rooms, 1, 2)
		time.Sleep(retention * 3 / 2)
		r.kill("n0")
		r.hosts["n0"].fs = vfs.NewCrashableMem()
		before := r.callsOf("n1", "n2")
		r.start("n0")
		r.awaitReady("n0")
		if calls := r.callsOf("n1", "n2") - before; calls >= rooms {
			r.Errorf("the refill made %d calls for %d logs", calls, rooms)
		}
		r.expectExpired("n0", rooms, 2, 0)
	})
}

func TestRecordsThatExpireDuringARefillAreNoHoles(t *testing.T) {
	const rooms = 200
	withCluster(t, 3, func(r *rig) {
		r.recordInRooms(rooms, 1, 2)
		time.Sleep(retention * 3 / 4)
		r.recordInRooms(rooms, 3, 5)
		h := r.hosts["n0"]
		r.kill("n0")
		h.fs = vfs.NewCrashableMem()
		h.stalled.Store(true)
		defer h.stalled.Store(false)
		r.start("n0")
		time.Sleep(retention * 3 / 4)
		h.stalled.Store(false)
		r.awaitReady("n0")
		time.Sleep(10 * time.Second) // what it copied before the stall expires here too
		r.expectExpired("n0", rooms, 2, 3)
	})
}

// What a node has listed and not yet copied shows as missing. It is one record for each log here.
func TestARefillListsNoMoreThanItsMemoryAllows(t *testing.T) {
	const rooms, replicas = 100, 50
	withCluster(t, 2, func(r *rig) {
		rec := r.recorder("recorder")
		for i := range rooms * replicas {
			addOne(Must(rec.Log(fmt.Sprint("r", i/replicas), fmt.Sprint("a", i%replicas))), 1, 1)
		}
		Check(rec.Close(r.soon()))
		r.awaitWhole()
		r.kill("n0", "n1")
		r.hosts["n0"].fs = vfs.NewCrashableMem()
		r.hosts["n0"].memory, r.hosts["n1"].memory = 1<<20, 1<<20
		r.pace.Store(int64(time.Microsecond))
		r.start("n1", "n0")
		var most uint64
		for began := time.Now(); !r.readyWithin(time.Millisecond, "n0") && time.Since(began) < time.Minute; {
			most = max(most, r.hosts["n0"].node.Status().Missing)
		}
		if most == 0 || most > rooms*replicas/2 {
			r.Errorf("it had %d logs listed at once", most)
		}
		for i := range rooms {
			Equal(r.T, "the records that it holds once it is ready", r.holds("n0", fmt.Sprint("r", i)), replicas)
		}
	})
}

func TestAPausedHomeHoldsUpFloorsOnlyOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill("n0")
		rec := r.recorder("recorder")
		for i := range 200 {
			give(rec, fmt.Sprint("r", i), 1, 2, "x")
		}
		Check(rec.Close(r.soon()))
		r.outlive()
		r.cut("n0", "n2")
		r.start("n0")
		Equal(r.T, "it is ready", r.readyWithin(4*time.Second, "n0"), true)
		r.expectExpired("n0", 200, 2, 0)
	})
}
