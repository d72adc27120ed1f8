package client

import (
	"context"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/succession"
)

// To open a room takes many small reads side by side, such as one for each log's restore. Most lie in the same few blocks,
// which a node spells out whole for each read. A question can't wait to find that out, but a sweeper's visit can.

// smallRead is in records.
const smallRead = 1024

// visit is what one visit has fetched of its room.
type visit struct {
	learnt
	room string
	turn chan struct{}

	records atomic.Int64 // in all its blocks
}

type visitKey struct{}

// ForVisit returns the context for all the reads of one visit to a room. They keep their first blocks, and the small ones take turns.
func ForVisit(ctx context.Context, room string) context.Context {
	return context.WithValue(ctx, visitKey{}, &visit{room: room, turn: make(chan struct{}, 1)})
}

func visitOf(ctx context.Context, room string) *visit {
	if v, _ := ctx.Value(visitKey{}).(*visit); v != nil && v.room == room {
		return v
	}
	return nil
}

// RecordsFetched counts those in the blocks that the reads of a visit have fetched.
func RecordsFetched(ctx context.Context, room string) int {
	if v := visitOf(ctx, room); v != nil {
		return int(v.records.Load())
	}
	return 0
}

// count takes a nil visit too.
func (v *visit) count(blocks []fetched) {
	for i := 0; i < len(blocks) && v != nil; i++ {
		for j := range blocks[i].Extents {
			v.records.Add(int64(blocks[i].Extents[j].Len()))
		}
	}
}

// atHand returns where a visit or a question keeps a room's blocks, or nil.
func (c *Client) atHand(ctx context.Context, room string) *learnt {
	if v := visitOf(ctx, room); v != nil {
		return &v.learnt
	}
	return c.learnt(ctx, room)
}

// nextBlocks is fetch, unless some of what is needed is at hand.
func (s roomStore) nextBlocks(ctx context.Context, needs []succession.Need) ([]fetched, []succession.Need, error) {
	kept := s.atHand(ctx, s.room)
	blocks, rest := kept.blocksFor(needs)
	if len(blocks) == 0 && len(needs[0].Left) > 0 && kept.awaitReadsOf(ctx, needs[0], needs[0].Left[0].From) {
		blocks, rest = kept.blocksFor(needs)
	}
	if v := visitOf(ctx, s.room); v != nil && len(blocks) == 0 && areSmall(needs) && len(kept.kept()) < keptBlocks {
		select {
		case v.turn <- struct{}{}:
			defer func() { <-v.turn }()
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
		blocks, rest = kept.blocksFor(needs)
	}
	if len(blocks) > 0 {
		return blocks, rest, nil
	}
	return s.fetch(ctx, s.room, needs)
}

func areSmall(needs []succession.Need) bool {
	var records history.Pos
	for _, n := range needs {
		for _, r := range n.Left {
			records += r.To + 1 - r.From
		}
	}
	return records < smallRead
}
