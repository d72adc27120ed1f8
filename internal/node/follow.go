package node

import (
	"context"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wire"
)

// Busy lists the rooms that may be getting many records.
func (n *Node) Busy() []string { return n.store.Busy() }

func (n *Node) followRooms(ctx context.Context, _ *wire.Session, requests []protocol.FollowRequest) ([]protocol.FollowReply, error) {
	if err := checkBatch(len(requests), protocol.MaxBatch); err != nil {
		return nil, err
	}
	replies := make([]protocol.FollowReply, len(requests))
	for i, budget := 0, replyBytes; i < len(requests) && budget > 0 && ctx.Err() == nil; i++ {
		var err error
		if replies[i], err = n.followRoom(&requests[i], &budget); err != nil {
			return nil, err
		}
	}
	return replies, ctx.Err()
}

func (n *Node) followRoom(request *protocol.FollowRequest, budget *int) (reply protocol.FollowReply, err error) {
	standing := n.standing.in(cluster.PartitionOf(request.Room))
	room, err := n.store.Room(request.Room)
	if err != nil || !standing.Ready || len(room.Logs) != len(request.Logs) {
		return reply, err
	}
	ends := make([]protocol.End, len(room.Logs))
	var wants []store.Want
	var wanted []uint // each want's log
	for i, mark := range request.Logs {
		run := &room.Logs[i].Runs[len(room.Logs[i].Runs)-1]
		if room.Logs[i].Replica != mark.Replica || run.Epoch != mark.Epoch {
			return reply, nil
		}
		if len(run.Extents) == 0 {
			continue
		}
		last := &run.Extents[len(run.Extents)-1]
		if ends[i] = (protocol.End{Pos: last.To, Chain: last.Chain}); min(last.To, mark.To) < mark.From {
			continue
		}
		if last.From > mark.From || mark.To-mark.From >= source.MaxSequel {
			return reply, nil
		}
		wants, wanted = append(wants, store.Want{Replica: mark.Replica, Epoch: mark.Epoch, From: mark.From, To: min(last.To, mark.To)}), append(wanted, uint(i))
	}
	if reply.Ends = ends; len(wants) == 0 {
		return reply, nil
	}
	blocks, loose, err := n.store.ReadLoose(request.Room, wants, *budget)
	for _, b := range blocks {
		reply.Blocks, *budget = append(reply.Blocks, b.Data), *budget-len(b.Data)
	}
	for _, l := range loose {
		reply.Loose, *budget = append(reply.Loose, protocol.Loose{Log: wanted[l.Want], From: l.From, Contents: l.Contents}), *budget-len(l.Contents)
	}
	return reply, err
}
