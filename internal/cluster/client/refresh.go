package client

import (
	"context"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// RefreshMap makes the client's map as new as that of a quorum.
func (c *Client) RefreshMap(ctx context.Context) error {
	ask := func(ctx context.Context, node *wire.Peer) (protocol.NodeStatus, error) {
		return protocol.Status.Call(ctx, node, protocol.None{}) // any answer brings the node's map
	}
	m := c.Map()
	var heard []cluster.Node
	for r := range askAll(ctx, c, cluster.Names(m.Nodes), patience, ask) {
		if r.err != nil {
			continue
		}
		node, _ := m.Node(r.node)
		heard = append(heard, node)
		if m.IsQuorum(heard) {
			return nil
		}
	}
	return source.ErrUnavailable
}
