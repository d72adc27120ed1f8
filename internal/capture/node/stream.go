package node

import (
	"context"
	"fmt"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// These keep a page to a few milliseconds of work.
const streamPageBlocks, streamPageBytes = 1024, 4 << 20

var pageMemory = sync.Pool{New: func() any { return new([streamPageBytes]byte) }}

func (n *Node) stream(ctx context.Context, from *wire.Session, request protocol.StreamRequest) (page protocol.StreamPage, _ error) {
	// Its blocks would pass for all that is new, while the others save logs that it never hears of.
	if n.store.Now().Sub(n.standing.heardQuorumSince(n.view.Map())) > protocol.MaxLag {
		return page, fmt.Errorf("%w: this node is out of touch with them", source.ErrUnavailable)
	}
	wanted := func(room string) bool {
		return request.Share.Has(cluster.PartitionOf(room)) && from.Prefix.Covers(room)
	}
	err := n.schedule.Reading(schedule.Stream).Do(ctx, func() error {
		memory := pageMemory.Get().(*[streamPageBytes]byte)
		found, err := n.store.NewBlocks(store.BlocksWanted{
			Reader: from, Rooms: wanted, After: store.Cursor{Life: request.After.Life, Serial: request.After.Serial}, Back: request.Back,
			Had:        func(room string) bool { return request.Had.Has(cluster.PartitionOf(room)) },
			HadThrough: store.Cursor{Life: request.HadThrough.Life, Serial: request.HadThrough.Serial},
			Count:      streamPageBlocks, Bytes: streamPageBytes * 7 / 8, Memory: memory[:0],
		})
		page = protocol.StreamPage{
			Blocks: make([]protocol.StreamBlock, len(found.Blocks)), Next: protocol.Cursor{Life: found.Next.Life, Serial: found.Next.Serial},
			Continues: found.Continues, Behind: found.Behind, Within: found.Within, Release: func() { pageMemory.Put(memory) },
		}
		for i, b := range found.Blocks {
			page.Blocks[i] = protocol.StreamBlock{Room: b.Room, Data: b.Data, Age: b.Age, Logs: b.Logs, Others: b.Others, Closed: closedEnds(b.Ends)}
		}
		return err
	})
	return page, err
}

// closedEnds takes a claim that can't be read for an open one's, which costs only a visit.
func closedEnds(logs []store.LogEnd) (ends []history.Place) {
	for _, log := range logs {
		if end, isClosed := protocol.ClosedEnd(log.Claim); isClosed && end == log.Pos {
			ends = append(ends, log.Place)
		}
	}
	return ends
}
