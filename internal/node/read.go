package node

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wire"
)

const (
	replyBytes   = 8 << 20 // a reply of blocks or marks ends once it has passed this
	roomsPerPage = 8192
	// repairReadTime ends a reply whose blocks have to be made first, so that the asker can tell work from a stall.
	repairReadTime = 100 * time.Millisecond
)

func (n *Node) head(ctx context.Context, _ *wire.Session, request protocol.HeadRequest) (reply protocol.HeadReply, err error) {
	if err := checkBatch(len(request.Rooms), protocol.MaxBatch); err != nil {
		return reply, err
	}
	reply.Rooms = make([]protocol.Holding, len(request.Rooms))
	for i, room := range request.Rooms {
		var only *string
		if i < len(request.Replicas) {
			only = &request.Replicas[i]
		}
		if reply.Rooms[i], err = n.holding(room, only); err != nil || ctx.Err() != nil {
			return reply, cmp.Or(err, ctx.Err())
		}
	}
	if len(reply.Rooms) == 1 {
		reply.Live = n.vouches.live(cluster.PartitionOf(request.Rooms[0]), reply.Rooms[0].Logs)
	}
	return reply, nil
}

func (n *Node) read(ctx context.Context, _ *wire.Session, parts []protocol.Part) (protocol.ReadReply, error) {
	return n.readWhile(ctx, parts, func() bool { return true })
}

// readForRepair is read in the background. While a node catches up, every
// acknowledgement needs both of its peers, so they keep most of their cores for that.
func (n *Node) readForRepair(ctx context.Context, _ *wire.Session, parts []protocol.Part) (protocol.ReadReply, error) {
	if err := n.copier.serving.Acquire(ctx, 1); err != nil {
		return protocol.ReadReply{}, err
	}
	defer n.copier.serving.Release(1)
	began := time.Now()
	return n.readWhile(ctx, parts, func() bool {
		runtime.Gosched()
		return time.Since(began) < repairReadTime
	})
}

// readWhile reads the first room's parts, and the next room's as long as more approves.
func (n *Node) readWhile(ctx context.Context, parts []protocol.Part, more func() bool) (reply protocol.ReadReply, err error) {
	for budget := replyBytes; len(parts) > 0 && budget > 0 && ctx.Err() == nil && (len(reply.Blocks) == 0 || more()); {
		room := parts[0].Log.Room
		var wants []store.Want
		for ; len(parts) > 0 && parts[0].Log.Room == room; parts = parts[1:] {
			wants = append(wants, store.Want{Replica: parts[0].Log.Replica, Epoch: parts[0].Epoch, From: parts[0].From, To: parts[0].To})
		}
		blocks, err := n.store.Read(room, wants, budget)
		if err != nil {
			return reply, err
		}
		now := n.store.Now()
		for _, b := range blocks {
			var age time.Duration
			if !b.Arrived.IsZero() {
				age = max(0, now.Sub(b.Arrived))
			}
			reply.Blocks, reply.Ages, budget = append(reply.Blocks, b.Data), append(reply.Ages, age), budget-len(b.Data)
		}
	}
	return reply, ctx.Err()
}

func (n *Node) checkpoint(_ context.Context, _ *wire.Session, parts []protocol.Part) (history.Checkpoint, error) {
	for _, p := range parts {
		if found, err := n.store.Checkpoint(runID(p.Log, p.Epoch), p.To); err != nil || found.Pos > 0 {
			return found, err
		}
	}
	return history.Checkpoint{}, nil
}

func (n *Node) seek(_ context.Context, _ *wire.Session, request protocol.SeekRequest) (history.Pos, error) {
	for _, p := range request.Parts {
		if found, err := n.store.SeekTime(runID(p.Log, p.Epoch), p.From, p.To, time.Unix(0, request.Time)); err != nil || found > 0 {
			return found, err
		}
	}
	return 0, nil
}

func (n *Node) rooms(_ context.Context, _ *wire.Session, request protocol.RoomsRequest) (reply protocol.RoomsReply, err error) {
	reply.Ready = n.standing.isReady() || n.standing.newcomer.Load()
	reply.Rooms, reply.More, err = n.roomsFrom(request.From)
	return reply, err
}

func (n *Node) roomsFrom(from string) (page []string, more bool, err error) {
	for room, err := range n.store.Rooms(from) {
		if err != nil || len(page) == roomsPerPage {
			return page, true, err
		}
		page = append(page, room)
	}
	return page, false, nil
}

// Changed returns a page of the rooms that have changed since a cursor.
func (n *Node) Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error) {
	next = since
	if since.From == "" {
		rooms, now, complete := n.store.Changed(store.Cursor{Life: since.Life, Serial: since.Serial})
		if next = (protocol.Cursor{Life: now.Life, Serial: now.Serial}); complete && since != (protocol.Cursor{}) {
			return rooms, next, nil
		}
	}
	rooms, more, err := n.roomsFrom(since.From)
	if next.From = ""; more && err == nil {
		next.From = rooms[len(rooms)-1] + "\x00"
	}
	return rooms, next, err
}

func (n *Node) mark(_ context.Context, _ *wire.Session, request protocol.MarkRequest) (source.Mark, error) {
	return n.store.Mark(request.Room, request.Key)
}

// listMarks answers for as many of the rooms, from the first on, as fit in a reply.
func (n *Node) listMarks(_ context.Context, _ *wire.Session, rooms []string) (reply []protocol.RoomMarks, err error) {
	for budget := replyBytes; len(reply) < len(rooms) && budget > 0; {
		listed := protocol.RoomMarks{Room: rooms[len(reply)]}
		for mark, err := range n.store.Marks(listed.Room) {
			if err != nil {
				return nil, err
			}
			listed.Marks, budget = append(listed.Marks, mark), budget-len(mark.Key)-len(mark.Value)
			if budget < -replyBytes {
				break // a room with a million splits has hundreds of megabytes, and readers ask every home
			}
		}
		reply = append(reply, listed)
	}
	return reply, nil
}
