package lodging

import (
	"context"
	"errors"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// shipEvery lets many blocks share an import's two fsyncs.
	shipEvery = 200 * time.Millisecond
	// leadSilence is how long a lead may say nothing before its sections are opened.
	leadSilence = 5 * time.Second
)

var errRestarted = errors.New("it has restarted")

// Register has a server answer the node's followers.
func (k *Keeper) Register(server *wire.Server) { protocol.Ship.Handle(server, k.ship) }

func (k *Keeper) ship(_ context.Context, from *wire.Session, since protocol.Cursor) (protocol.ShipReply, error) {
	if err := k.store.Err(); err != nil { // it makes no more blocks
		return protocol.ShipReply{}, err
	}
	m := k.view.Map()
	isTheirs := func(room string) bool { return m.IsHome(cluster.PartitionOf(room), from.Name) }
	shipment := k.store.Shipped(store.Cursor{Life: since.Life, Serial: since.Serial}, isTheirs, calls.ReplyBytes)
	reply := protocol.ShipReply{
		Placed: m.PlacedSince(), From: shipment.From, More: shipment.More, Blocks: shipment.Blocks,
		Next: protocol.Cursor{Life: shipment.Next.Life, Serial: shipment.Next.Serial},
	}
	for _, cover := range shipment.Covers {
		reply.Covers = append(reply.Covers, protocol.Cover{Section: cover.Section, From: cover.From})
	}
	return reply, nil
}

// receiver is how far the node has followed one lead.
type receiver struct {
	*Keeper
	lead   *wire.Peer
	cursor protocol.Cursor
	// It has taken every block of its rooms from the item unbroken on, and all of those under the placement placed.
	unbroken, placed uint64
}

// Receive takes a lead's blocks whenever sections of it are lodged, until ctx ends. If that fails it opens them.
func (k *Keeper) Receive(ctx context.Context, lead *wire.Peer) {
	r := &receiver{Keeper: k, lead: lead}
	failing := false
	for wait.For(ctx, shipEvery) == nil {
		if !k.store.Lodges(lead.Name()) {
			continue
		}
		err := r.catchUp(ctx)
		if err != nil && ctx.Err() == nil {
			if !failing {
				k.log.Info("opening what a peer leads", "peer", lead.Name(), "reason", err)
			}
			_ = k.store.OpenLedBy(lead.Name()) // it has failed the store
		}
		failing = err != nil
	}
}

func (r *receiver) catchUp(ctx context.Context) error {
	for {
		limited, cancel := context.WithTimeout(ctx, leadSilence)
		reply, err := protocol.Ship.Call(limited, r.lead, r.cursor)
		cancel()
		if err == nil {
			err = r.unload(&reply)
		}
		if err != nil || !reply.More {
			return err
		}
	}
}

func (r *receiver) unload(reply *protocol.ShipReply) error {
	before := r.cursor
	r.cursor = reply.Next
	if reply.Next.Life != before.Life || reply.From != before.Serial || reply.Placed != r.placed {
		r.unbroken, r.placed = reply.From, reply.Placed
	}
	if err := r.store.ImportShipped(reply.Blocks); err != nil {
		r.unbroken = reply.Next.Serial
		return err
	}
	m, name := r.view.Map(), r.view.Config().Name
	homeToAll := len(m.Nodes) == m.HomeCount()
	for _, cover := range reply.Covers {
		unbroken := cover.From >= r.unbroken && r.placed == m.PlacedSince()
		r.store.Cover(r.lead.Name(), cover.Section, func(tag uint32) bool {
			return unbroken && (homeToAll || m.IsHome(cluster.Partition(tag%cluster.Partitions), name))
		})
	}
	if before.Life != 0 && reply.Next.Life != before.Life {
		return errRestarted
	}
	return nil
}
