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

// CallRoll implements source.RollCaller. A recorder has answered if any of the room's nodes has heard it.
func (c *Client) CallRoll(ctx context.Context, room string) error {
	ask := func(ctx context.Context, node *wire.Peer) (protocol.RollReply, error) {
		return protocol.Roll.Call(ctx, node, cluster.PartitionOf(room))
	}
	nodes, answered := c.candidates(room), 0
	present, absent := map[protocol.Session]bool{}, map[protocol.Session]bool{}
	var failure error
	for r := range askAll(ctx, c, nodes, protocol.MaxLag+patience, ask) {
		if r.err != nil {
			failure = r.err
			continue
		}
		for _, session := range r.value.Present {
			present[session] = true
			delete(absent, session)
		}
		for _, session := range r.value.Absent {
			if !present[session] {
				absent[session] = true
			}
		}
		if answered++; len(absent) == 0 && answered >= len(nodes)-1 {
			break
		}
	}
	for session := range absent {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w (recorder %x)", source.ErrUnheard, session[:4]))
	}
	if answered == 0 {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", source.ErrUnavailable, failure))
	}
	return ctx.Err()
}

// lookTwice is look, for a reader. A room that isn't found may still be on its way.
func (c *Client) lookTwice(ctx context.Context, room string) (*view, error) {
	v, err := c.look(ctx, room, whole)
	if !errors.Is(err, source.ErrNoRoom) {
		return v, err
	}
	unheard := c.CallRoll(ctx, room)
	if v, err = c.look(ctx, room, whole); errors.Is(err, source.ErrNoRoom) && unheard != nil {
		return nil, fmt.Errorf("%w so far, but %w", err, unheard)
	}
	return v, err
}
