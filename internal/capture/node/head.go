package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/node/liveness"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func (n *Node) head(ctx context.Context, from *wire.Session, request protocol.HeadRequest) (reply protocol.HeadReply, err error) {
	if len(request.Rooms) == 1 { // every question begins so
		var leave func()
		ctx, leave = n.promote(ctx, from, cluster.PartitionOf(request.Rooms[0]))
		defer leave()
	}
	gate := n.schedule.Reading(classOf(from))
	switch classOf(from) {
	case schedule.Opening: // only its polls name replicas
		if gate = gate.For(len(request.Replicas)); request.Haste != nil {
			gate = n.schedule.Reading(schedule.OfRepair(*request.Haste))
		}
	case schedule.Sweep:
		gate = n.schedule.Reading(schedule.Poll)
	default:
		if len(request.Rooms) == 1 {
			gate = n.schedule.Reading(schedule.Glance)
		}
	}
	err = gate.Do(ctx, func() (err error) {
		reply, err = n.findHead(ctx, request)
		return err
	})
	return reply, err
}

func (n *Node) findHead(ctx context.Context, request protocol.HeadRequest) (reply protocol.HeadReply, err error) {
	if err := calls.CheckBatch(len(request.Rooms), protocol.MaxBatch); err != nil {
		return reply, err
	}
	isOfOneRoom := len(request.Rooms) == 1 && len(request.Replicas) == 0
	if isOfOneRoom { // first, so that the holding has all that those vouches cover
		reply.Heard, reply.HeardAll = n.roll.HeardThrough(ctx, cluster.PartitionOf(request.Rooms[0]))
		reply.WriteOffs, reply.Arrivals = n.roll.WriteOffs(ctx), n.arrivals(request.Rooms[0])
		reply.Unconfirmed = n.wear.Unconfirmed()
		reply.Unmet, reply.Silent = n.standing.unheard(n.view.Map())
	}
	reply.Rooms = make([]protocol.Holding, len(request.Rooms))
	budget := calls.ReplyBytes
	for i, room := range request.Rooms {
		if request.Some && budget <= 0 {
			reply.Rooms = reply.Rooms[:i]
			break
		}
		var only *string
		if i < len(request.Replicas) {
			only = &request.Replicas[i]
		}
		var since uint64
		if i < len(request.Since) {
			since = request.Since[i]
		}
		switch {
		case isOfOneRoom && (request.Retired != nil || len(request.Known) > 0):
			wasRestored := len(n.wear.Restore().Standing()) > 0 // which bears on the room if any of its records is older
			omission := holdings.Omission{Retired: request.Retired, By: request.RetiredBy, Known: request.Known, OnlyExpired: wasRestored}
			reply.Rooms[i], reply.IsShort, reply.Abridged, err = n.rooms.HoldingWithout(room, omission)
		case since == protocol.LastRuns && only != nil:
			isHome := n.view.Map().IsHome(cluster.PartitionOf(room), n.name)
			if reply.Rooms[i], since, err = n.rooms.HoldingToOpen(protocol.LogID{Room: room, Replica: *only}, isHome); since > 0 {
				reply.Shortened = append(reply.Shortened, i)
			}
		default:
			reply.Rooms[i], err = n.rooms.HoldingSince(room, only, since)
		}
		if err != nil || ctx.Err() != nil {
			return reply, cmp.Or(err, ctx.Err())
		}
		budget -= holdings.SizeOf(reply.Rooms[i])
	}
	if isOfOneRoom {
		if reply.IsShort {
			reply.Arrivals = slices.DeleteFunc(reply.Arrivals, func(a protocol.Arrival) bool { return holdings.FindLog(reply.Rooms[0], a.Replica).Runs == nil })
		}
		reply.Founded = n.compareFounding(request.Founded)
		reply.WriteOffs = slices.Concat(reply.WriteOffs, n.restores(reply.Rooms[0]))
	}
	if len(request.Rooms) == 1 {
		reply.Live, reply.Buffered, reply.Calling = n.roll.Writers(ctx, cluster.PartitionOf(request.Rooms[0]), reply.Rooms[0].Logs)
	}
	return reply, nil
}

func (n *Node) listRooms(_ context.Context, _ *wire.Session, request protocol.RoomsRequest) (reply protocol.RoomsReply, err error) {
	reply.Ready, reply.Mended = n.standing.Overall()
	reply.Settled = n.standing.IsSettled(n.view.Map())
	reply.Rooms, reply.More, err = holdings.Names(n.store, request.From)
	return reply, err
}

// restores lists the times that restores of several nodes may have lost, as far as they may bear on a room.
func (n *Node) restores(room protocol.Holding) (all []protocol.WriteOff) {
	for _, lapse := range n.wear.Restore().Standing() {
		if n.wear.MapInDoubt() || liveness.MayBearOnRecords(lapse, n.now(), n.view.Map().Retention) || keepsOlder(room, time.UnixMicro(lapse.Through)) {
			all = append(all, protocol.WriteOff{Lapse: lapse, Restored: true})
		}
	}
	return all
}

// keepsOlder reports whether a room has records from before some time, whose expiry may have been held up for any while.
func keepsOlder(room protocol.Holding, than time.Time) bool {
	return slices.ContainsFunc(room.Logs, func(l protocol.Log) bool {
		return slices.ContainsFunc(l.Runs, func(r protocol.Run) bool {
			if r.Last() <= r.Expired || !protocol.TimeOf(r.Claim.Epoch).Before(than) {
				return false
			}
			return r.Expired == 0 || r.Extents[len(r.Extents)-1].Time < than.UnixNano()
		})
	})
}
