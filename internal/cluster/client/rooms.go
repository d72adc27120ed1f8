package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// Rooms implements source.Source.
func (c *Client) Rooms(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for from, more := "", true; more; {
			var rooms []string
			var err error
			if rooms, more, err = c.roomsFrom(ctx, from); err != nil {
				yield("", err)
				return
			}
			for _, room := range rooms {
				if from = room + "\x00"; !c.Erased(room) && !yield(room, nil) {
					return
				}
			}
		}
	}
}

// roomsFrom merges a page from all domains but one, as far as every page reaches.
// After the loss of a node it needs them all, until they have mended.
func (c *Client) roomsFrom(ctx context.Context, from string) (rooms []string, more bool, err error) {
	m := c.Map()
	ask := func(ctx context.Context, node *wire.Peer) (protocol.RoomsReply, error) {
		return protocol.Rooms.Call(ctx, node, protocol.RoomsRequest{From: from})
	}
	var reach string
	failure := errors.New("some are still catching up")
	unheard, allSettled, mended := m.Nodes, true, m.Lost
	mayMissRooms := func() bool {
		if allSettled { // then so is a home of each room
			return m.MaySave(possibleCandidates(m, unheard))
		}
		return m.MayHoldAlone(unheard, mended)
	}
	for r := range askAll(ctx, c, cluster.Names(m.Nodes), quorumTimeout, ask) {
		if r.err != nil {
			failure = r.err
			continue
		}
		page := r.value.Rooms
		rooms = append(rooms, page...)
		if r.value.More && len(page) > 0 && (!more || page[len(page)-1] < reach) {
			reach, more = page[len(page)-1], true
		}
		if !r.value.Ready {
			continue
		}
		unheard, allSettled = cluster.Without(unheard, r.node), allSettled && r.value.Settled
		if !r.value.Mended {
			mended = 0
		}
		if !mayMissRooms() {
			break
		}
	}
	switch {
	case ctx.Err() != nil:
		return nil, false, ctx.Err()
	case c.Map().Version != m.Version:
		return c.roomsFrom(ctx, from)
	case errors.Is(failure, wire.ErrDenied):
		return nil, false, failure
	case mayMissRooms():
		return nil, false, fmt.Errorf("%w: %w", source.ErrUnavailable, failure)
	}
	slices.Sort(rooms)
	return slices.DeleteFunc(slices.Compact(rooms), func(room string) bool { return more && room > reach }), more, nil
}

// possibleCandidates leaves out the nodes that are drained, where there are enough others for all homes and spares.
func possibleCandidates(m *cluster.Map, nodes []cluster.Node) []cluster.Node {
	if m.Count(cluster.Active) < len(protocol.Candidates(m, 0)) {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return n.State != cluster.Active })
}
