package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/base/disk"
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
	if foreign, err := n.sharesNoRun(); err != nil {
		return err
	} else if foreign {
		return fmt.Errorf("%s seems to hold another cluster's data, since the peers know none of its logs: put this node's own back, or if it is that, say so with an empty file %s",
			dir, fs.PathJoin(dir, ownerFile))
	}
	// It may be that peer's, from before this node joined. With no generation, any witness finds it behind.
	if doubtful {
		if err := saveMeta(n.store, generationKey, 0); errors.Is(err, store.ErrFull) {
			return nil // a full disk must stay readable, and the next start looks again
		} else if err != nil {
			return err
		}
	}
	n.nameData(fs, dir)
	return nil
}

// sharesNoRun reports whether some peer should hold some of the store's first rooms, and no peer knows any run of them.
// Claims outlive their records, and no two runs have one epoch.
func (n *Node) sharesNoRun() (foreign bool, _ error) {
	rooms, _, err := n.roomsFrom("")
	if rooms = slices.DeleteFunc(rooms, n.isErased); err != nil || len(rooms) == 0 {
		return false, err
	}
	m, request := n.view.Map(), protocol.HeadRequest{Rooms: rooms[:min(len(rooms), roomsPerCall)], Some: true}
	peers := slices.DeleteFunc(slices.Clone(m.Nodes), func(node cluster.Node) bool { return node.Name == n.name })
	for p, answer := range client.AskEach(context.Background(), n.cluster, &cluster.Map{Nodes: peers}, 3*peerPatience, protocol.Head, request) {
		for i, theirs := range answer.Reply.Rooms[:min(len(answer.Reply.Rooms), len(request.Rooms))] {
			mine, err := n.store.Room(rooms[i])
			if err != nil || shareARun(mine, theirs) {
				return false, err
			}
			foreign = foreign || (theirs.Standing.Ready && theirs.Standing.Settled && n.view.Map().IsHome(cluster.PartitionOf(rooms[i]), peers[p].Name))
		}
	}
	return foreign, nil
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
