package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// idleRooms are a little more than one page of a listing.
const idleRooms = 9000

func idleRoom(n int) string { return fmt.Sprintf("idle-%04d", n) }

func withIdleRooms(t *testing.T, test func(*rig)) {
	withCluster(t, 3, func(r *rig) {
		claims := make([]store.Claim, idleRooms)
		for n := range claims {
			claims[n] = store.Claim{RunID: store.RunID{Room: idleRoom(n), Replica: "a", Epoch: 1}, Value: protocol.EncodeClaim(protocol.Claim{Epoch: 1, Closed: true})}
		}
		for _, h := range r.hosts {
			Check(h.node.Store().Claim(claims))
		}
		time.Sleep(90 * time.Second)
		test(r)
	})
}

func (r *rig) roomReads() (reads int64) {
	for _, h := range r.hosts {
		reads += h.node.Store().Stats().RoomReads
	}
	return reads
}

func TestAMapThatMovesNoRoomLooksAtNone(t *testing.T) {
	withIdleRooms(t, func(r *rig) {
		before := r.roomReads()
		r.editAsAdmin(membership.Revoke("nobody's"))
		r.awaitWhole()
		time.Sleep(10 * time.Second)
		Equal(t, "rooms read", r.roomReads()-before, int64(0))
	})
}

func TestAfterAPowerCutIdleRoomsAreComparedAPageAtATime(t *testing.T) {
	withIdleRooms(t, func(r *rig) {
		last, mark := idleRoom(idleRooms-1), source.Mark{Key: "k", Version: 1, Value: []byte("swept")}
		r.kill("n0")
		Must(r.reader.SaveMark(r.soon(), last, mark))
		r.record("new", 1, 10, "x") // which sorts after the first page
		r.kill("n1", "n2")
		r.start(r.names()...)
		r.awaitWhole()
		time.Sleep(30 * time.Second)
		Equal(t, "new records on the node that missed them", r.holds("n0", "new"), 10)
		Equal(t, "its last idle room's mark at first", Must(r.hosts["n0"].node.Store().Mark(last, "k")), source.Mark{})
		time.Sleep(2 * time.Minute)
		Equal(t, "and after the next page", Must(r.hosts["n0"].node.Store().Mark(last, "k")), mark)
	})
}

func TestANodeThatRestartsOftenStillPatrolsItsLastRooms(t *testing.T) {
	withIdleRooms(t, func(r *rig) {
		last, mark := idleRoom(idleRooms-1), source.Mark{Key: "k", Version: 1, Value: []byte("swept")}
		r.kill("n0")
		Must(r.reader.SaveMark(r.soon(), last, mark))
		r.start("n0")
		time.Sleep(time.Minute)
		r.kill("n0")
		r.start("n0")
		time.Sleep(time.Minute)
		Equal(t, "its mark", Must(r.hosts["n0"].node.Store().Mark(last, "k")), mark)
	})
}

func TestAnErasedRoomLeavesThePatrolsPlace(t *testing.T) {
	withIdleRooms(t, func(r *rig) {
		r.kill("n0")
		r.start("n0")
		time.Sleep(30 * time.Second)
		endOfPage := idleRoom(8191)
		isNamed := func() bool {
			return bytes.Contains(Must(r.hosts["n0"].node.Store().Meta("patrols")), []byte(endOfPage))
		}
		Equal(t, "named before", isNamed(), true)
		r.editAsAdmin(membership.Erase(endOfPage))
		time.Sleep(30 * time.Second)
		Equal(t, "and after", isNamed(), false)
	})
}

func TestARestartReadsNoClosedRoomButThePatrolsPage(t *testing.T) {
	withIdleRooms(t, func(r *rig) {
		killed := r.recorder("killed")
		r.save(killed, "open", 1, 10, "x")
		crash(killed)
		time.Sleep(2 * time.Minute)
		r.kill("n0")
		r.start("n0")
		time.Sleep(30 * time.Second)
		n0 := r.hosts["n0"].node
		const patrolled = 2 * 8192 // a page for each peer
		if reads := n0.Store().Stats().RoomReads; reads > patrolled+100 {
			t.Errorf("it has read %d rooms", reads)
		}
		Equal(t, "its silent logs", n0.Status().SilentLogs, 1)

		isNamed := func() bool { return bytes.Contains(Must(n0.Store().Meta("open rooms")), []byte("open")) }
		Equal(t, "named before its erasure", isNamed(), true)
		r.editAsAdmin(membership.Erase("open"))
		time.Sleep(5 * time.Second)
		Equal(t, "and after", isNamed(), false)
	})
}
