package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

// wipe brings a node back on a new machine.
func (r *rig) wipe(name string) {
	r.kill(name)
	r.hosts[name].fs = vfs.NewCrashableMem()
	r.start(name)
}

// edit is change, after which every node within the reader's reach has the map.
func (r *rig) edit(edit membership.Edit) {
	r.change(func(m *cluster.Map) { Check(edit(m)) })
	Must(r.reader.Health(r.soon(), time.Hour))
}

// without returns the names of all other nodes.
func (r *rig) without(names ...string) []string {
	return slices.DeleteFunc(r.names(), func(name string) bool { return slices.Contains(names, name) })
}

// saveOnlyOn leaves positions 11 to 20 of room r on two nodes, and those cut off from the rest.
func (r *rig) saveOnlyOn(x, y string) {
	rec := r.recorder("recorder")
	r.save(rec, "r", 1, 10, "x")
	r.awaitWhole()
	for _, party := range []string{"recorder", x, y} {
		r.cut(party, r.without(x, y)...)
	}
	r.save(rec, "r", 11, 20, "y")
	crash(rec)
	time.Sleep(20 * time.Second) // the connections that held records up are gone
}

func (r *rig) expectOneOf(room string, wants ...string) {
	r.Helper()
	if got := r.describe(r.reader, room); !slices.Contains(wants, got) {
		r.Fatalf("room %s is %q, want one of %q", room, got, wants)
	}
}

func TestAWipeDuringADrain(t *testing.T) {
	withCluster(t, 6, func(r *rig) {
		x, y := r.order("r")[0], r.order("r")[1]
		r.saveOnlyOn(x, y)
		r.kill(x)
		r.heal()
		r.cut(y, "*")
		r.edit(membership.SetState(y, cluster.Draining))
		r.wipe(x)
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")

		r.heal()
		r.awaitWhole()
		r.kill(y)
		r.record("r", 21, 30, "x")
		r.expect("r", "x1-10 y11-20 x21-30 closed")
	})
}

// What a spare has compared says nothing of the records, which it must fetch once it is a home.
func TestACatchUpBeginsAgainUnderANewMap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		order := r.order("r")
		x, y := order[3], order[4]
		r.saveOnlyOn(x, y)
		r.kill(x)
		r.heal()
		r.cut(y, order[:3]...)
		r.wipe(x)
		time.Sleep(5 * time.Second)
		r.cut(y, "*")
		r.edit(membership.SetState(order[0], cluster.Draining))
		time.Sleep(5 * time.Second)
		r.expect("r", "unavailable")

		r.heal()
		r.awaitWhole()
		r.kill(y)
		r.expect("r", "x1-10 y11-20 silent")
	})
}

func TestADrainingNodeStandsInUntilItLeaves(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, node := r.recorder("recorder"), r.reader.Map().Nodes[0]
		r.edit(membership.SetState("n0", cluster.Draining))
		r.awaitWhole()
		r.cut("n1", "*")
		r.save(rec, "r", 1, 10, "x")

		r.heal()
		r.edit(membership.Remove(node))
		r.awaitWhole() // from here on it may be gone at any moment
		r.cut("n1", "*")
		give(rec, "r", 11, 20, "y")
		ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
		defer cancel()
		if rec.Flush(ctx) == nil {
			r.Fatal("saved with one copy on the nodes that stay")
		}
		r.heal()
		Check(rec.Close(r.soon()))
		r.edit(membership.Remove(node))
		r.awaitWhole()
		r.kill("n0", "n2")
		r.expect("r", "x1-10 y11-20 closed")
	})
}

func TestANewMachineThatHasHeardNobodyIsNotReady(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.cut("n1", "*")
		r.wipe("n0")
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
		r.heal()
		r.awaitReady("n0")
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}

func TestAnAcknowledgementDiesWithItsDisk(t *testing.T) {
	meanwhile := map[string]func(*rig){
		"nothing":             func(*rig) {},
		"the second restarts": func(r *rig) { r.kill("n1"); r.start("n1") },
		"the second is wiped": func(r *rig) { r.wipe("n1") },
	}
	for what, happen := range meanwhile {
		t.Run(what, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				rec := r.recorder("recorder")
				r.save(rec, "r", 1, 10, "x")
				r.awaitWhole()
				r.cut("recorder", "n1", "n2")
				r.cut("n0", "n1", "n2")
				give(rec, "r", 11, 20, "y")
				time.Sleep(20 * time.Second)

				r.kill("n0")
				r.heal()
				r.cut("recorder", "*")
				r.wipe("n0")
				r.awaitReady("n0")
				happen(r)
				r.awaitReady("n1")

				r.cut("n1", "n0", "n2")
				r.cut("recorder", "n0", "n2")
				r.mend("recorder", "*")
				time.Sleep(20 * time.Second) // the second acknowledges
				r.mend("recorder", "n0")
				Check(rec.Flush(r.soon()))
				r.kill("n1")
				r.expectOneOf("r", "x1-10 y11-20 live", "x1-10 y11-20 silent")
			})
		})
	}
}

func TestRetentionIsRaisedWhileANodeIsCutOff(t *testing.T) {
	for _, wiped := range [][]string{{"n1", "n2"}, {"n2", "n1"}} {
		withCluster(t, 3, func(r *rig) {
			r.retain(shortRetention)
			r.record("r", 1, 40, "x")
			r.awaitWhole()
			r.cut("n0", "*")
			r.retain(8 * shortRetention)
			time.Sleep(3 * shortRetention)
			r.heal()
			for i, name := range wiped {
				r.cut(name, wiped[1-i]) // so that it hears first from the one that was cut off
				r.wipe(name)
				time.Sleep(2 * time.Second)
				r.heal()
				r.awaitWhole()
			}
			r.expect("r", "x1-40 closed")
			Equal(r.T, "records on the node that was cut off", r.holds("n0", "r"), 40)
			time.Sleep(12 * shortRetention)
			r.expect("r", "expired1-40 closed")
		})
	}
}

func TestTheCopyOfATailDoesNotCountAHolderThatIsWipedMeanwhile(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.leaveUnacknowledgedTail("r", 10, 15)
		time.Sleep(20 * time.Second) // the connections that held records up are gone
		r.cut("reader", "n2")
		second := r.hosts["n1"]
		second.stalled.Store(true)
		defer second.stalled.Store(false)
		r.mend("n0", "n1")
		r.awaitReady("n0")
		opened := make(chan protocol.Opened, 1)
		go func() {
			opening := protocol.Opening{Log: logA, Epoch: protocol.EpochAt(time.Now()), Tag: 1}
			opened <- Must(r.reader.Open(r.soon(), protocol.OpenRequest{Logs: []protocol.Opening{opening}})).Logs[0]
		}()
		time.Sleep(8 * time.Second) // the second has the tail in hand
		r.kill("n0")
		r.mend("n0", "n2")
		r.wipe("n0")
		r.awaitReady("n0")
		second.stalled.Store(false)
		if o := <-opened; o.Outcome.Done() && int(o.Tail.Pos) > max(r.holds("n0", "r"), r.holds("n2", "r")) {
			r.Errorf("the run goes on from %d, which is on one node", o.Tail.Pos)
		}
	})
}

func TestAnEmptiedNodeDoesNotWaitForAFullOneWithoutEnd(t *testing.T) {
	for _, copies := range []int{3, 2} {
		withCluster(t, 4, func(r *rig) {
			r.edit(membership.SetCopies(copies))
			r.awaitWhole()
			r.hosts["n0"].full.Store(true)
			time.Sleep(2 * time.Second)
			for i := range 20 {
				r.record(fmt.Sprint("room ", i), 1, 10, "x")
			}
			time.Sleep(2 * time.Second)
			r.wipe("n1")
			// With two copies, what it had acknowledged as a spare may now be on one node only.
			Equal(t, fmt.Sprint("ready with ", copies, " copies"), r.readyWithin(30*time.Second, "n1"), copies == 3)
			Equal(t, "refilled", r.hosts["n1"].node.Status().Refilled, copies == 2)
			r.edit(membership.SetState("n0", cluster.Draining))
			r.awaitReady("n1")
			for _, down := range []string{"n2", "n3"} {
				r.cut(down, "reader")
				for i := range 20 {
					r.expect(fmt.Sprint("room ", i), "x1-10 closed")
				}
				r.heal()
			}
		})
	}
}
