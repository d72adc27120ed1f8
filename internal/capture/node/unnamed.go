package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

// claimUnnamed is for an open store that doesn't say whose it is, as no earlier release's does. It goes by what is in it, before anyone can read that.
func (n *Node) claimUnnamed(fs disk.FS, dir string) error {
	doubtful := false
	for _, node := range n.view.Map().Nodes { // a node notes the wear of all but itself
		wear, err := n.store.Meta(witnessKey + node.Name)
		if err != nil {
			return err
		} else if node.Name == n.name && wear != nil {
			return fmt.Errorf("%s holds the data of a peer of node %q: put this node's own back, or start it with none", dir, n.name)
		}
		doubtful = doubtful || (node.Name != n.name && wear == nil)
	}
	own, err := n.askIfOwn(context.Background(), fs, dir)
	if err != nil {
		return err
	}
	// It may be that peer's, from before this node joined. With no generation, any witness finds it behind.
	if doubtful {
		if err := saveMeta(n.store, generationKey, 0); errors.Is(err, store.ErrFull) {
			return nil // a full disk must stay readable, and the next start looks again
		} else if err != nil {
			return err
		}
	}
	if n.unproven.Store(!own); own {
		n.nameData(fs, dir)
	}
	return nil
}

var errUnproven = errors.New("the data doesn't say whose it is, and too few peers have answered to tell")

// prove goes on asking about such data. If that turns out to be another cluster's, the next opening refuses it.
func (n *Node) prove(ctx context.Context, fs disk.FS, dir string) {
	for n.unproven.Load() && wait.For(ctx, peerPatience/5) == nil {
		if own, err := n.askIfOwn(ctx, fs, dir); err != nil {
			n.store.Fail(fmt.Errorf("%w: %w", store.ErrStale, err))
			return
		} else if own {
			n.nameData(fs, dir)
			_ = n.wear.checkBirth(fs, dir) // or else the next start notes the new file
			n.unproven.Store(false)
			n.standing.reconsider()
		}
	}
}

// askIfOwn compares the store's first rooms with the peers'. Claims outlive their records, and no two runs have one epoch.
// So the data is the node's own if a peer knows one of their runs, or no peer has any room. It is another cluster's, which
// is an error, if none knows any though a ready home has answered, or all have.
func (n *Node) askIfOwn(ctx context.Context, fs disk.FS, dir string) (own bool, _ error) {
	rooms, _, err := n.roomsFrom("")
	if rooms = slices.DeleteFunc(rooms, n.isErased); err != nil || len(rooms) == 0 {
		return err == nil, err
	}
	m, request := n.view.Map(), protocol.HeadRequest{Rooms: rooms[:min(len(rooms), roomsPerCall)], Some: true}
	peers := &cluster.Map{Nodes: slices.DeleteFunc(slices.Clone(m.Nodes), func(node cluster.Node) bool { return node.Name == n.name })}
	foreign, all := false, true
	for p, answer := range client.AskEach(ctx, n.cluster, peers, 3*peerPatience, protocol.Head, request) {
		all = all && answer.Err == nil
		for i, theirs := range answer.Reply.Rooms[:min(len(answer.Reply.Rooms), len(request.Rooms))] {
			mine, err := n.store.Room(rooms[i])
			if err != nil || shareARun(mine, theirs) {
				return err == nil, err
			}
			foreign = foreign || (theirs.Standing.Ready && theirs.Standing.Settled && n.view.Map().IsHome(cluster.PartitionOf(rooms[i]), peers.Nodes[p].Name))
		}
	}
	if all && !foreign {
		for _, answer := range client.AskEach(ctx, n.cluster, peers, 3*peerPatience, protocol.Rooms, protocol.RoomsRequest{}) {
			all, foreign = all && answer.Err == nil, foreign || len(answer.Reply.Rooms) > 0
		}
	}
	if foreign {
		return false, fmt.Errorf("%s seems to hold another cluster's data, since the peers know none of its logs: put this node's own back, or if it is that, say so with an empty file %s",
			dir, fs.PathJoin(dir, ownerFile))
	}
	return all, nil
}

func shareARun(mine store.Room, theirs protocol.Holding) bool {
	for _, log := range mine.Logs {
		for _, run := range log.Runs {
			if findLog(theirs, log.Replica).Run(run.Epoch) != nil {
				return true
			}
		}
	}
	return false
}
