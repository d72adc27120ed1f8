package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// These are for a call that takes a node one small read, and one fsync. Listings wait for the first.
const listExpectationsTimeout, putExpectationTimeout = 2 * time.Second, 10 * time.Second

// Expectations returns the cluster's, withdrawn ones too, and the nodes' time. If too few nodes that have
// caught up answer, it fails with source.ErrUnavailable, and returns what the others have said all the same.
// It goes by the level of the map at hand, so a new client must first RefreshMap.
func (c *Client) Expectations(ctx context.Context) (list protocol.Expectations, now time.Time, err error) {
	if c.Map().Level < protocol.ExpectationsLevel { // whose nodes may not know the call
		return nil, now, nil
	}
	c.wire.View().UnderNewest(func(m *cluster.Map) {
		var clocks []int64
		err = askQuorum(ctx, c, m, listExpectationsTimeout, protocol.ListExpectations, protocol.None{}, func(reply protocol.ExpectationsReply) bool {
			list, clocks = list.With(reply.Expectations...), append(clocks, reply.Now)
			return reply.Ready
		})
		if slices.Sort(clocks); len(clocks) > 0 {
			now = time.Unix(clocks[len(clocks)/2], 0)
		}
	})
	return list, now, err
}

// PutExpectation returns once a quorum of the nodes has saved one.
func (c *Client) PutExpectation(ctx context.Context, e protocol.Expectation) (err error) {
	c.wire.View().UnderNewest(func(m *cluster.Map) {
		err = askQuorum(ctx, c, m, putExpectationTimeout, protocol.PutExpectation, e, func(protocol.None) bool { return true })
	})
	return err
}

// askQuorum returns as soon as the nodes whose replies count are a quorum.
func askQuorum[Request, Reply any](
	ctx context.Context, c *Client, m *cluster.Map, timeout time.Duration, method protocol.Method[Request, Reply], request Request, counts func(Reply) bool,
) error {
	var counted []cluster.Node
	var failures error
	for r := range askAll(ctx, c, cluster.Names(m.Nodes), timeout, func(ctx context.Context, node *wire.Peer) (Reply, error) {
		return method.Call(ctx, node, request)
	}) {
		if errors.Is(r.err, wire.ErrDenied) {
			return r.err
		} else if r.err != nil {
			failures = errors.Join(failures, r.err)
		} else if node, _ := m.Node(r.node); counts(r.value) {
			if counted = append(counted, node); m.IsQuorum(counted) {
				return nil
			}
		}
	}
	return errors.Join(fmt.Errorf("%w, or have caught up", source.ErrUnavailable), failures)
}
