package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// Mark implements source.Source.
func (c *Client) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	homes := names(c.Map().Homes(cluster.PartitionOf(room)))
	ask := func(ctx context.Context, node *wire.Peer) (source.Mark, error) {
		return protocol.Mark.Call(ctx, node, protocol.MarkRequest{Room: room, Key: key, AtLeast: atLeast})
	}
	// PutMarks waits for two homes, so all but one of them know the newest version.
	var newest source.Mark
	var failures []error
	unheard := len(homes)
	for r := range askAll(ctx, c, homes, quorumTimeout, ask) {
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		if r.value.Version > newest.Version || newest.Key == "" {
			newest = r.value
		}
		if unheard--; unheard > 1 && (atLeast == 0 || newest.Version < atLeast) {
			continue
		}
		if newest.Version < atLeast || len(newest.Value) == 0 {
			newest = source.Mark{}
		}
		return newest, nil
	}
	return source.Mark{}, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", source.ErrUnavailable, errors.Join(failures...)))
}

// PutMarks implements source.MarkWriter. It returns once two homes have the
// marks, or one if no more can be reached, and leaves the others to finish.
func (c *Client) PutMarks(ctx context.Context, room string, marks []source.Mark) error {
	_, err := c.putMarks(ctx, protocol.RoomMarks{Room: room, Marks: marks})
	return err
}

// SaveMark is PutMarks for a mark that can't be worked out again. It reports
// whether enough homes have it on their disks for every later read to meet it.
func (c *Client) SaveMark(ctx context.Context, room string, mark source.Mark) (saved bool, err error) {
	return c.putMarks(ctx, protocol.RoomMarks{Room: room, Marks: []source.Mark{mark}, Sync: true})
}

func (c *Client) putMarks(ctx context.Context, marks protocol.RoomMarks) (enough bool, err error) {
	homes := names(c.Map().Homes(cluster.PartitionOf(marks.Room)))
	request := protocol.Encode(marks)
	results := make(chan error, len(homes))
	for _, home := range homes {
		if err := c.wire.Peer(home).Go(context.WithoutCancel(ctx), protocol.PutMarks.Method, request, func(_ []byte, err error) { results <- err }); err != nil {
			results <- err
		}
	}
	var failures []error
	stored, wanted := 0, min(2, len(homes))
	for stored < wanted && stored+len(failures) < len(homes) {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case err := <-results:
			if err != nil {
				failures = append(failures, err)
			} else {
				stored++
			}
		}
	}
	if len(failures) == len(homes) {
		return false, fmt.Errorf("%w: %w", source.ErrUnavailable, errors.Join(failures...))
	}
	return stored == wanted, nil
}
