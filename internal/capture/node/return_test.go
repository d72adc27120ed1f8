package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func (r *rig) callsServed(method wire.Method) (calls uint64) {
	for _, h := range r.hosts {
		for _, m := range h.server.Stats().Methods {
			if m.Name == method.Name {
				calls += m.Calls
			}
		}
	}
	return calls
}

func TestManyChangedRoomsAreComparedWithoutTheIdleOnes(t *testing.T) {
	const changed, idle, nameBytes = 4500, 2000, 200
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		for i := range idle {
			give(rec, fmt.Sprintf("idle %0*d", nameBytes, i), 1, 1, "x")
		}
		Check(rec.Flush(r.soon()))
		time.Sleep(time.Minute)
		r.kill("n0")
		for i := range changed {
			give(rec, fmt.Sprint("c", i), 1, 1, "x")
		}
		Check(rec.Flush(r.soon()))
		time.Sleep(time.Minute)
		before := r.bytesServed(protocol.Inventory.Method, "n1")
		r.latency.Store(int64(2 * time.Millisecond)) // or the patrol would list the idle rooms before the count
		r.start("n0")
		for r.hosts["n0"].node.Status().Lags["n1"] == 0 {
			time.Sleep(time.Millisecond)
		}
		if listed := r.bytesServed(protocol.Inventory.Method, "n1") - before; listed > idle*nameBytes {
			r.Errorf("its peer listed %d bytes of rooms", listed)
		}
		for i := range changed {
			Equal(r.T, "records", r.holds("n0", fmt.Sprint("c", i)), 1)
		}
	})
}

func TestLoadsStopHurryingNodesThatLoseToTheRegistry(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.host("home")
		p.latency.Store(int64(40 * time.Millisecond))
		p.load(home, "a", firstStored)
		time.Sleep(time.Second)
		began, coordinated := time.Now(), p.callsServed(protocol.Open.Method)
		p.load(home, "b", firstStored)
		Equal(p.T, "the load's wait", time.Since(began), time.Duration(0))
		time.Sleep(2 * time.Second)
		Equal(p.T, "calls to coordinators", p.callsServed(protocol.Open.Method)-coordinated, uint64(0))
		Equal(p.T, "rows that are left", p.table.Len(), 0)
		p.expectBare("the room", "agree")

		p.table.Set(time.Hour, false)
		began = time.Now()
		Must(home.Log("other", "a"))
		if took := time.Since(began); took > 500*time.Millisecond {
			p.Errorf("with the registry frozen, a load takes %v", took)
		}
	})
}

func TestAClosedRunEndsWithACheckpoint(t *testing.T) {
	withProduct(t, func(p *product) {
		a := p.load(p.host("home"), "a", firstStored)
		time.Sleep(time.Second)
		a.apply(2, 0)
		time.Sleep(time.Millisecond) // so that the next round is a while off
		a.apply(3, 0)
		a.unload()
		time.Sleep(time.Second)
		end := Must(p.reader.Head(p.soon(), "r")).Logs[0].End
		Equal(p.T, "the last checkpoint", Must(p.reader.Checkpoint(p.soon(), "r", "a", end)).Pos, end)
	})
}
