package node

import (
	"cmp"
	"context"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// Changed returns a page of the rooms that have changed since a cursor.
func (n *Node) Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error) {
	return n.rooms.Changed(since)
}

// Busy lists the rooms that may be getting many records.
func (n *Node) Busy() []string { return n.store.Busy() }

// followStep is how long one turn takes, of a call about thousands of rooms.
const followStep = 5 * time.Millisecond

func (n *Node) followRooms(ctx context.Context, requests []protocol.FollowRequest, reply *protocol.FollowWriter) error {
	if err := calls.CheckBatch(len(requests), protocol.MaxBatch); err != nil {
		return err
	}
	var memory store.RoomMemory
	hasMore := func() bool { return len(requests) > 0 && len(reply.Body) < calls.ReplyBytes }
	for hasMore() {
		err := n.schedule.Reading(schedule.Sweep).Do(ctx, func() (err error) {
			for began := time.Now(); err == nil && hasMore() && time.Since(began) < followStep; requests = requests[1:] {
				reply.Room()
				err = n.followRoom(&requests[0], &memory, reply)
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) followRoom(request *protocol.FollowRequest, memory *store.RoomMemory, reply *protocol.FollowWriter) error {
	standing := n.standing.in(cluster.PartitionOf(request.Room))
	room, err := n.store.RoomIn(memory, request.Room)
	if err != nil || !standing.Ready {
		return err
	}
	areRetiredSame := true
	if retired := request.TakeRetired(); retired != nil {
		room, areRetiredSame = holdings.Omission{Retired: retired}.Apply(room)
	}
	if !areRetiredSame || len(room.Logs) != len(request.Logs) {
		return nil
	}
	type end struct {
		epoch uint64
		pos   history.Pos
		chain history.ChainHash
	}
	ends, wants, wanted := make([]end, 0, 8), make([]store.Want, 0, 8), make([]int, 0, 8) // wanted has each want's log
	for i, mark := range request.Logs {
		run := &room.Logs[i].Runs[len(room.Logs[i].Runs)-1]
		if ends = append(ends, end{epoch: run.Epoch}); !n.continues(request.Room, room.Logs[i:i+1], mark) {
			return nil
		}
		if len(run.Extents) == 0 {
			continue
		}
		last := &run.Extents[len(run.Extents)-1]
		if ends[i] = (end{run.Epoch, last.To, last.Chain}); min(last.To, mark.To) < mark.From {
			continue
		}
		if last.From > mark.From || mark.To-mark.From >= source.MaxSequel {
			return nil
		}
		wants, wanted = append(wants, store.Want{Replica: mark.Replica, Epoch: run.Epoch, From: mark.From, To: min(last.To, mark.To)}), append(wanted, i)
	}
	for _, e := range ends {
		reply.End(e.epoch, e.pos, e.chain)
	}
	if len(wants) == 0 {
		reply.Finish()
		return nil
	}
	take := func(l store.Loose) { reply.Loose(wanted[l.Want], l.Pos, l.Twin, l.Content) }
	// A room gets a whole budget, since half an answer is of no use.
	return n.store.ReadLoose(request.Room, wants, calls.ReplyBytes, take, func(blocks []store.Block) {
		encoded := make([][]byte, len(blocks))
		for i, b := range blocks {
			encoded[i] = b.Data
		}
		reply.Finish(encoded...)
	})
}

// continues reports whether a log has only grown since its follower last saw it.
func (n *Node) continues(room string, log []store.Log, mark protocol.Bookmark) bool {
	if runs := log[0].Runs; log[0].Replica != mark.Replica || len(runs) == 1 {
		return log[0].Replica == mark.Replica && runs[0].Epoch == mark.Epoch
	}
	held, err := holdings.Describe(n.store, room, store.Room{Logs: log}, nil)
	return err == nil && succession.Continues(held.Logs[0], mark.Epoch, mark.From)
}
