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
	if mark, isKnown := c.learnt(ctx, room).foreseenMark(ctx, key); isKnown && mark.Version >= atLeast {
		return mark, nil
	}
	return c.fetchMark(ctx, room, key, atLeast)
}

func (c *Client) fetchMark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	m := c.Map()
	unheard := m.Homes(cluster.PartitionOf(room))
	ask := func(ctx context.Context, node *wire.Peer) (source.Mark, error) {
		return protocol.Mark.Call(ctx, node, protocol.MarkRequest{Room: room, Key: key, AtLeast: atLeast, ForQuestion: source.IsForQuestion(ctx)})
	}
	if atLeast > 0 { // any copy that is new enough will do, so as a rule only one is sent
		if mark, err := askAny(ctx, c, c.quickest(room, cluster.Names(unheard)), ask); err == nil && mark.Version >= atLeast && len(mark.Value) > 0 {
			return mark, nil
		}
	}
	// PutMarks waits for homes in two domains, so those of all domains but one know the newest version.
	var newest source.Mark
	var failures []error
	for r := range askAll(ctx, c, cluster.Names(unheard), quorumTimeout, ask) {
		if c.Map().PlacedSince() != m.PlacedSince() { // an answer has brought a map with other homes
			return c.fetchMark(ctx, room, key, atLeast)
		}
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		if r.value.Version > newest.Version || newest.Key == "" {
			newest = r.value
		}
		unheard = cluster.Without(unheard, r.node)
		if m.MaySave(unheard) && (atLeast == 0 || newest.Version < atLeast) {
			continue
		}
		if newest.Version < atLeast || len(newest.Value) == 0 {
			newest = source.Mark{}
		}
		return newest, nil
	}
	return source.Mark{}, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", source.ErrUnavailable, errors.Join(failures...)))
}

// PutMarks implements source.MarkWriter. It returns once homes in two domains have the
// marks, or in one if no more can be reached, and leaves the others to finish.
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
	type answer struct {
		home cluster.Node
		err  error
	}
	m := c.Map()
	homes := m.Homes(cluster.PartitionOf(marks.Room))
	request := protocol.Encode(marks)
	answers := make(chan answer, len(homes))
	for _, home := range homes {
		done := func(_ []byte, err error) { answers <- answer{home, err} }
		if err := c.wire.Peer(home.Name).Go(context.WithoutCancel(ctx), protocol.PutMarks.Method, request, done); err != nil {
			done(nil, err)
		}
	}
	var failures []error
	var holders []cluster.Node
	for !m.MaySave(holders) && len(holders)+len(failures) < len(homes) {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case a := <-answers:
			if a.err != nil {
				failures = append(failures, a.err)
			} else {
				holders = append(holders, a.home)
			}
		}
	}
	if len(failures) == len(homes) {
		return false, fmt.Errorf("%w: %w", source.ErrUnavailable, errors.Join(failures...))
	}
	return m.MaySave(holders), nil
}
