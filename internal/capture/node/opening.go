package node

import (
	"context"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// heavyReads is how many openings and comparisons may decode source.ReadBytes at once.
const heavyReads = 8

func (n *Node) open(ctx context.Context, _ *wire.Session, request protocol.OpenRequest) (protocol.OpenReply, error) {
	if err := calls.CheckBatch(len(request.Logs), protocol.MaxBatch); err != nil {
		return protocol.OpenReply{}, err
	}
	return n.cluster.Open(ctx, request)
}

func (n *Node) declare(ctx context.Context, _ *wire.Session, request protocol.DeclareRequest) (protocol.DeclareReply, error) {
	if err := calls.CheckBatch(len(request.Logs), protocol.MaxBatch); err != nil {
		return protocol.DeclareReply{}, err
	}
	return n.cluster.Declare(ctx, request)
}

func (n *Node) compare(ctx context.Context, from *wire.Session, request protocol.CompareRequest) (protocol.CompareReply, error) {
	if err := calls.CheckBatch(len(request.Digests), protocol.MaxDigests); err != nil {
		return protocol.CompareReply{}, err
	}
	if request.From == 0 || request.From > history.MaxPos {
		return protocol.CompareReply{}, fmt.Errorf("%w: position %d", protocol.ErrMalformed, request.From)
	}
	return n.cluster.Compare(ctx, request, func(log protocol.LogID) bool { return n.damageWaits.mayPass(repeater{from, log}) })
}
