package node

import (
	"context"

	"example.com/splitpoint/internal/capture/node/keepsakes"
)

func (n *Node) startKeepsakes(ctx context.Context) {
	n.keepsakes = &keepsakes.Keeper{Store: n.store, View: n.view, Now: n.now, Ready: n.hasItsKeepsakes, MapInDoubt: n.wear.MapInDoubt}
	n.workers.Go(func() { n.keepsakes.Run(ctx, n.log) })
}

// hasItsKeepsakes goes by the node's standing, since each round of repair copies the keepsakes before the records.
func (n *Node) hasItsKeepsakes() bool {
	ready, mended := n.standing.Overall()
	return ready && mended && n.standing.filled.Load() && !n.wear.Behind()
}
