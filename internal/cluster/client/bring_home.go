package client

import (
	"context"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

// BringHome has a room's other homes fetch a part from its holder. It returns what
// they then hold of the log, for those that have done so and are up to date. Two of them are enough.
func (c *Client) BringHome(ctx context.Context, holder string, part protocol.Part) (answers []succession.Answer) {
	homes := slices.DeleteFunc(cluster.Names(c.Map().Homes(cluster.PartitionOf(part.Log.Room))), func(home string) bool { return home == holder })
	ask := func(ctx context.Context, node *wire.Peer) (protocol.HeadReply, error) {
		if _, err := protocol.Fetch.Call(ctx, node, protocol.FetchRequest{From: holder, Parts: []protocol.Part{part}}); err != nil {
			return protocol.HeadReply{}, err
		}
		return protocol.Head.Call(ctx, node, protocol.HeadRequest{Rooms: []string{part.Log.Room}, Replicas: []string{part.Log.Replica}})
	}
	for r := range askAll(ctx, c, homes, 2*patience, ask) {
		if r.err != nil || len(r.value.Rooms) != 1 {
			continue
		}
		if held := r.value.Rooms[0]; held.Standing.Ready && held.Standing.Settled {
			answers = append(answers, succession.Answer{Node: r.node, Holding: held})
		}
		if len(answers) == 2 {
			break
		}
	}
	return answers
}
