package client

import (
	"context"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// MarksAtHand implements source.MarkBatcher.
func (c *Client) MarksAtHand(ctx context.Context, room string, keys []string) []source.Mark {
	homes := cluster.Names(c.Map().Homes(cluster.PartitionOf(room)))
	marks, _ := askAny(ctx, c, c.pace.quickFirst(homes), func(ctx context.Context, node *wire.Peer) ([]source.Mark, error) {
		return protocol.MarkBatch.Call(ctx, node, protocol.MarkBatchRequest{Room: room, Keys: keys})
	}) // Mark meets any error that matters again
	return marks
}
