package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/node/liveness"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// vouch adds to the roll's reply what a recorder must know of the node.
func (n *Node) vouch(ctx context.Context, from *wire.Session, request protocol.VouchRequest) (protocol.VouchReply, error) {
	if request.Yields && request.Echo != (protocol.Token{}) { // before an echo it may have heard no node
		n.shedder.Heed(request.Shed, time.Now())
	}
	if n.view.Map().Level >= protocol.RegistryEntryLevel {
		n.roll.RememberRegistry(from.Prefix, &request)
	}
	reply, err := n.roll.Vouch(ctx, from, request)
	reply.Map, reply.Refuses = n.view.Map().Version, n.wear.Behind() && !n.standing.mayAcknowledge()
	reply.Incarnations, reply.Shedding = n.wear.Incarnations(), n.shedding()
	reply.Founded = n.compareFounding(request.Founded)
	if !n.store.Saturated() {
		reply.Backlog = 0
	}
	if n.standing.isCredible(n.view.Map()) { // before that, a peer may yet tell it that it is behind
		reply.Began, reply.Wear = n.wear.ForRecorders()
	}
	return reply, err
}

// speaksForRoll fails on a node that may have lost its roll, and has yet to copy its peers'.
func (n *Node) speaksForRoll(partition cluster.Partition) error {
	if partition >= cluster.Partitions {
		return protocol.ErrMalformed
	} else if !n.standing.in(partition).Ready {
		return errors.New("the node is still catching up")
	}
	return nil
}

func (n *Node) callRoll(ctx context.Context, from *wire.Session, partition cluster.Partition) (protocol.RollReply, error) {
	if err := n.speaksForRoll(partition); err != nil {
		return protocol.RollReply{}, err
	}
	ctx, leave := n.promote(ctx, from, partition)
	defer leave()
	return n.roll.Call(ctx, partition, n.store.Saturated())
}

func (n *Node) muster(ctx context.Context, from *wire.Session, request protocol.MusterRequest) (protocol.MusterReply, error) {
	if err := n.speaksForRoll(request.Partition); err != nil {
		return protocol.MusterReply{}, err
	}
	ctx, leave := n.promote(ctx, from, request.Partition)
	defer leave()
	return n.roll.Muster(ctx, from, request)
}

func (n *Node) poke(ctx context.Context, from *wire.Session, request protocol.PokeRequest) (bool, error) {
	if request.Partition == nil { // it asks only for a sign of life
		return n.roll.Poke(ctx, from, request)
	}
	ctx, leave := n.promote(ctx, from, *request.Partition)
	defer leave()
	return n.roll.Poke(ctx, from, request)
}

func (n *Node) readRegistry(ctx context.Context, from *wire.Session, query protocol.RegistryQuery) ([]protocol.Row, error) {
	if classOf(from) == schedule.Page {
		ctx = liveness.Urgent(ctx)
	}
	return n.roll.ReadRegistry(ctx, n.cluster, query)
}

func (n *Node) missesRunOf(row protocol.Row) bool {
	if len(cluster.Among(protocol.Candidates(n.view.Map(), cluster.PartitionOf(row.Log.Room)), n.name)) == 0 {
		return false
	}
	held, err := n.rooms.Holding(row.Log.Room, &row.Log.Replica)
	return err != nil || !slices.ContainsFunc(holdings.FindLog(held, row.Log.Replica).Runs, func(r protocol.Run) bool { return r.Claim.Tag == row.Tag })
}

// startLiveness loads the roll, and keeps it and the list of silent logs until ctx ends.
func (n *Node) startLiveness(ctx context.Context, fs disk.FS, dir string) {
	n.rollFile = n.roll.Load(liveness.FileOptions{FS: fs, Dir: dir, Disk: n.wear, Index: n.store, HeardAllPeers: n.standing.heardAllPeers, Logger: n.log})
	n.silence = liveness.NewSilence(liveness.SilenceOptions{
		Name: n.name, Roll: n.roll, Rooms: n.rooms, Bookmark: n.rooms.NewBookmark(meta.OpenRooms, n.view),
		RefusesWrites: n.store.Refuses, Nodes: n.cluster, Gate: n.schedule.Reading(schedule.Repair), Logger: n.log,
	})
	n.workers.Go(func() { n.rollFile.Keep(ctx) })
	n.workers.Go(func() { n.roll.Tend(ctx, n.cluster, n.name, n.standing.sinceAllAnswered) })
	n.workers.Go(func() { n.roll.ShareNewcomers(ctx, n.cluster) })
	n.workers.Go(func() { n.roll.WatchHangUps(ctx, n.cluster) })
	n.workers.Go(func() {
		select {
		case <-n.Ready():
			n.workers.Go(func() { n.roll.WatchRows(ctx, n.cluster, n.missesRunOf) })
			n.workers.Go(func() { n.silence.KeepSealing(ctx) })
			n.silence.Watch(ctx)
		case <-ctx.Done():
		}
	})
}
