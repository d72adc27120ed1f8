package uplink

import (
	"context"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// HeedSummonses tells of the partitions for which people wait, until the context ends.
func (l *Link) HeedSummonses(ctx context.Context, heed func([]cluster.Partition)) {
	if _, inProcess := l.to.(singleNode); inProcess { // it vouches only for all
		return
	}
	l.withEachNode(ctx, func(ctx context.Context, node string) {
		for ctx.Err() == nil {
			if l.to.Map().Level < protocol.SummonsLevel || !l.heedOne(ctx, node, heed) {
				_ = wait.For(ctx, time.Second/2)
			}
		}
	})
}

// heedOne makes no Link.call, since its failure is no trouble for saving.
func (l *Link) heedOne(ctx context.Context, node string, heed func([]cluster.Partition)) (well bool) {
	var partitions []cluster.Partition
	body, err := l.to.Call(ctx, node, protocol.Summons.Method, protocol.Encode(protocol.None{}))
	if err != nil || protocol.Decode(body, &partitions) != nil {
		return false
	}
	if len(partitions) > 0 {
		heed(partitions)
	}
	return true
}
