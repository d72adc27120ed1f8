package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// EachNode keeps one call of work running for each node in the map. It ends a
// call's context when that node leaves, and returns once ctx has ended them all.
func (c *Client) EachNode(ctx context.Context, work func(context.Context, *wire.Peer)) {
	var workers sync.WaitGroup
	defer workers.Wait()
	running := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		m, changed := c.wire.View().Watch()
		for _, node := range m.Nodes {
			if running[node.Name] == nil {
				ctx, cancel := context.WithCancel(ctx)
				running[node.Name] = cancel
				workers.Go(func() { work(ctx, c.wire.Peer(node.Name)) })
			}
		}
		for name, cancel := range running {
			if _, present := m.Node(name); !present {
				cancel()
				delete(running, name)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Answer is one node's reply, or why there is none.
type Answer[Reply any] struct {
	Reply Reply
	Err   error
}

// AskEach returns every node's answer, in the map's order.
func AskEach[Request, Reply any](
	ctx context.Context, c *Client, m *cluster.Map, timeout time.Duration, method protocol.Method[Request, Reply], request Request,
) []Answer[Reply] {
	nodes := cluster.Names(m.Nodes)
	answers := make([]Answer[Reply], len(nodes))
	for r := range askAll(ctx, c, nodes, timeout, func(ctx context.Context, node *wire.Peer) (Answer[Reply], error) {
		reply, err := method.Call(ctx, node, request)
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("no answer within %v", timeout)
		}
		return Answer[Reply]{reply, err}, err
	}) {
		answers[slices.Index(nodes, r.node)] = r.value
	}
	return answers
}
