package node

import (
	"context"

	"example.com/splitpoint/internal/capture/node/expectations"
	"example.com/splitpoint/internal/capture/node/keepsakes"
	"example.com/splitpoint/internal/cluster/wire"
)

func (n *Node) startKeepsakes(ctx context.Context) {
	n.keepsakes = &keepsakes.Keeper{Store: n.store, View: n.view, Now: n.now, Ready: n.hasItsKeepsakes, MapInDoubt: n.wear.MapInDoubt}
	n.workers.Go(func() { n.keepsakes.Run(ctx, n.log) })
	n.expectations = expectations.NewKeeper(n.store, n.view, n.now, n.hasItsKeepsakes)
}

// copyKeepsakes takes what every node keeps, whatever its rooms: incidents and expectations.
func (n *Node) copyKeepsakes(ctx context.Context, peer *wire.Peer) error {
	if err := n.expectations.CopyFrom(ctx, peer); err != nil {
		return err
	}
	return n.keepsakes.CopyFrom(ctx, peer)
}

// hasItsKeepsakes goes by the node's standing, since each round of repair copies the keepsakes before the records.
func (n *Node) hasItsKeepsakes() bool {
	ready, mended := n.standing.Overall()
	return ready && mended && n.standing.filled.Load() && !n.wear.Behind()
}
