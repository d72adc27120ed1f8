package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

// drain returns how long a node takes to hold no room, while something goes on.
func (r *rig) drain(name string, meanwhile func()) time.Duration {
	r.Helper()
	began := time.Now()
	r.edit(membership.SetState(name, cluster.Draining))
	for time.Sleep(2 * time.Second); r.hosts[name].node.Status().Strays != 0; time.Sleep(time.Second) {
		if meanwhile(); time.Since(began) > 2*time.Minute {
			r.Fatalf("%s is still handing rooms off", name)
		}
	}
	return time.Since(began)
}

func TestADrainKeepsTheLastSoundCopy(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 100, "x")
		r.awaitWhole()
		r.rot("n0")
		r.rot("n1")
		r.drain("n2", func() {})
		r.kill("n2")
		r.expect("r", "x1-100 closed")
	})
}

func TestADrainEndsThoughALogIsOpenedAgainAndAgain(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		pos := 1
		r.record("r", pos, pos, "x")
		took := r.drain(r.order("r")[0], func() { pos++; r.record("r", pos, pos, "x") })
		Equal(t, "it took one pair of receipts", took < 20*time.Second, true)
		r.expect("r", fmt.Sprintf("x1-%d closed", pos))
	})
}

// An opening goes on once two nodes have answered, and one of those may be the draining one.
func TestAnOpeningCopiesNothingBackToADrainedNode(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.drain("n2", func() {})
		for pos := 1; pos <= 60; pos++ {
			r.record("r", pos, pos, "x")
			if held := r.holds("n2", "r"); held > 0 {
				r.Fatalf("after %d openings it holds %d records", pos, held)
			}
		}
		r.expect("r", "x1-60 closed")
	})
}

func TestADrainDoesNotWaitForARoomToStopExpiring(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		r.retain(time.Minute)
		rec, pos := r.recorder("recorder"), 0
		write := func() { pos++; r.save(rec, "r", pos, pos, "x") }
		for range 120 {
			write()
			time.Sleep(time.Second)
		}
		r.retain(30 * time.Second)
		Equal(t, "it took one pair of receipts", r.drain(r.order("r")[0], write) < 20*time.Second, true)
	})
}

func TestAPeerIsToldOfNoMoreRoomsThanFitInAReply(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		var rooms []string
		var claims []protocol.LogClaim
		for i := range 12 {
			rooms = append(rooms, fmt.Sprint("room ", i))
			r.record(rooms[i], 1, 1, "x")
			claim := protocol.Claim{Epoch: 1}
			for member := range 250 {
				claim.Members = append(claim.Members, fmt.Sprintf("%03d%s", member, strings.Repeat("m", 4000)))
			}
			claims = append(claims, protocol.LogClaim{Log: protocol.LogID{Room: rooms[i], Replica: "b"}, Claim: claim})
		}
		peer := r.reader.Wire().Peer("n0")
		Must(protocol.PutClaims.Call(r.soon(), peer, claims))
		Equal(t, "rooms in a reply", len(Must(protocol.Head.Call(r.soon(), peer, protocol.HeadRequest{Rooms: rooms, Some: true})).Rooms), 9)
		r.awaitWhole()
		r.drain("n0", func() {})
	})
}

func TestACutOffNodeKeepsTheClusterFromBeingWhole(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.awaitWhole()
		r.cut("n2", "n0", "n1", "recorder")
		r.record("r", 1, 10, "x")
		for range 10 {
			Equal(t, "whole", Must(r.reader.Health(r.soon(), 3*time.Minute)).Whole, false)
		}
		r.heal()
		r.awaitWhole()
	})
}

func TestAnEmptiedNodeCatchesUpWhileADrainedOneIsOff(t *testing.T) {
	for _, ended := range []bool{false, true} {
		withCluster(t, 4, func(r *rig) {
			r.record("r", 1, 10, "x")
			r.edit(membership.Drain("n0"))
			r.awaitWhole()
			r.edit(func(m *cluster.Map) error { m.Nodes[0].Drained = ended; return nil })
			r.kill("n0")
			r.wipe("n1")
			Equal(r.T, "the emptied node is ready", r.readyWithin(time.Minute, "n1"), ended)
			if ended {
				Equal(r.T, "what it holds", r.holds("n1", "r"), 10)
				r.kill("n2")
				r.expect("r", "x1-10 closed")
			}
		})
	}
}
