package node_test

import (
	"bytes"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

func placeOf(rooms ...string) (place protocol.SweptPlace) {
	for _, room := range rooms {
		place.Share.Add(cluster.PartitionOf(room))
	}
	return place
}

// notePlace tells n0 that some rooms' partitions are swept up to now, but for those rooms.
func (r *rig) notePlace(rooms ...string) protocol.Cursor {
	_, now, _ := r.hosts["n0"].node.Store().Changed(store.Cursor{})
	place := placeOf(rooms...)
	place.Cursor, place.Owed = protocol.Cursor{Life: now.Life, Serial: now.Serial}, protocol.PackNames(rooms)
	Must(protocol.NotePlace.Call(r.soon(), r.reader.Wire().Peer("n0"), place))
	return place.Cursor
}

func (r *rig) findPlace(wanted protocol.SweptPlace) []any {
	found := Must(protocol.FindPlace.Call(r.soon(), r.reader.Wire().Peer("n0"), wanted))
	return []any{found.Cursor, found.Owed.List()}
}

func TestASweeperGetsTheEarliestPlaceOfItsPartitions(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("last", 1, 1, "x")
		r.awaitWhole()
		first, second := r.notePlace("a", "b"), r.notePlace("b", "c")
		time.Sleep(time.Minute)
		r.kill("n0")
		r.start("n0")
		r.awaitWhole()
		Equal(t, "of one sweeper's", r.findPlace(placeOf("b")), []any{second, []string{"b", "c"}})
		Equal(t, "of two", r.findPlace(placeOf("a", "c")), []any{first, []string{"a", "b", "c"}})
		Equal(t, "with one that nobody has swept", r.findPlace(placeOf("a", "d")), []any{protocol.Cursor{}, []string{"last", "a"}})
		other := placeOf("a")
		other.Rules++
		Equal(t, "under other rules", r.findPlace(other), []any{protocol.Cursor{}, []string{"last"}})
		other.Cursor = second
		_, err := protocol.NotePlace.Call(r.soon(), r.reader.Wire().Peer("n0"), other)
		Equal(t, "a cursor of the last life is refused", err != nil, true)
	})
}

func TestAnErasedRoomLeavesTheFeedAndTheSweepersPlaces(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("secret", 1, 1, "x")
		r.awaitWhole()
		r.notePlace("secret")
		r.editAsAdmin(membership.Erase("secret"))
		time.Sleep(time.Minute)
		r.kill("n0")
		r.start("n0")
		s := r.hosts["n0"].node.Store()
		Equal(t, "rooms in the feed", len(Must(s.LastChanged())), 0)
		Equal(t, "a place names it", bytes.Contains(Must(s.Meta("swept")), []byte("secret")), false)
	})
}
