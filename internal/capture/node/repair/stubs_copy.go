package repair

import (
	"bytes"
	"context"
	"slices"

	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A stub comes whole in a listing of all rooms, and takes no further call. Its nodes have all expired the room
// (stubs.go), so its floors can bar no record that another still has.

// stubRunBytes is about what a run takes in a reply, apart from its claim and its cuts.
const stubRunBytes = 96

func (r *round) stubListing() protocol.StubListing {
	switch {
	case r.m.Level < protocol.StubLevel:
		return protocol.SummarizeStubs
	case r.skipsStubs:
		return protocol.SkipStubs
	}
	return protocol.SendStubs
}

// addStub reports false for a room that needs a summary, as one with marks does.
func (s *server) addStub(reply *protocol.InventoryReply, room string) (size int64, isStub bool, err error) {
	stub, isStub, err := s.store.Stub(room)
	if err != nil || !isStub {
		return 0, false, err
	} else if len(stub.Floors) == 0 { // it was made on a spare
		return 0, !s.view.Map().IsHome(cluster.PartitionOf(room), s.view.Config().Name), nil
	}
	if written, err := lastMarked(s.store, room); !written.IsZero() {
		return 0, false, err
	}
	sent := protocol.Stub{Room: room}
	for _, c := range stub.Claims {
		sent.Runs = append(sent.Runs, protocol.StubRun{Replica: c.Replica, Epoch: c.Epoch, Claim: c.Value, Floors: stub.Floors[c.RunID]})
		size += int64(stubRunBytes + len(c.Value))
		for _, floor := range stub.Floors[c.RunID] {
			size += int64(len(floor.Cut))
		}
	}
	reply.Stubs = append(reply.Stubs, sent)
	return size, true, nil
}

// takeStubs adopts those that the node lacks, and returns the rooms of which the node holds something else.
func (r *round) takeStubs(ctx context.Context, stubs []protocol.Stub) (differing []string, _ error) {
	var memory store.RoomMemory
	err := schedule.InSteps(ctx, r.schedule.Writing(r.class()), stubs, func(sent protocol.Stub) error {
		stub := stubOf(sent, r.isHome(sent.Room))
		mine, err := r.store.RoomIn(&memory, sent.Room)
		if err != nil || holdsAllOf(mine, stub) {
			return err
		}
		if adopted, err := r.store.AdoptStub(stub); adopted || err != nil {
			return err
		}
		if mine, err = r.store.RoomIn(&memory, sent.Room); err == nil && !holdsAllOf(mine, stub) { // another round may just have brought it
			differing = append(differing, sent.Room)
		}
		return err
	})
	return differing, err
}

// stubOf leaves out the floors for a spare, which keeps only claims.
func stubOf(sent protocol.Stub, isHome bool) store.Stub {
	stub := store.Stub{Room: sent.Room, Floors: store.Floors{}}
	for _, run := range sent.Runs {
		id := store.RunID{Room: sent.Room, Replica: run.Replica, Epoch: run.Epoch}
		if stub.Claims = append(stub.Claims, store.Claim{RunID: id, Value: run.Claim}); isHome && len(run.Floors) > 0 {
			stub.Floors[id] = run.Floors
		}
	}
	return stub
}

func holdsAllOf(mine store.Room, stub store.Stub) bool {
	return !slices.ContainsFunc(stub.Claims, func(c store.Claim) bool {
		run, floors := mine.Run(c.Replica, c.Epoch), stub.Floors[c.RunID]
		return !bytes.Equal(run.Claim, c.Value) || len(floors) > 0 && run.Expired < floors[len(floors)-1].Pos
	})
}
