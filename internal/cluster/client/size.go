package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// Size returns how many bytes one copy of a room takes. It first asks the node that holds the most of it.
func (c *Client) Size(ctx context.Context, room string) (bytes int64, err error) {
	err = c.withView(ctx, room, func(v *view) error {
		holders := v.fullestFirst()
		if len(holders) == 0 {
			return nil
		}
		bytes, err = askAny(ctx, c, holders, func(ctx context.Context, node *wire.Peer) (int64, error) {
			return protocol.Size.Call(ctx, node, room)
		})
		if err != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", source.ErrUnavailable, err))
		}
		return nil
	})
	return bytes, err
}

// fullestFirst orders the nodes that hold a copy by how many of the room's records they have.
func (v *view) fullestFirst() []string {
	records := map[string]uint64{}
	for _, log := range v.logs {
		for _, run := range log.Runs {
			for _, held := range run.Copies {
				records[held.Node] += held.Held.Size()
			}
		}
	}
	return slices.SortedFunc(maps.Keys(records), func(x, y string) int { return cmp.Compare(records[y], records[x]) })
}
