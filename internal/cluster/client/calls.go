package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// callTimeout bounds a call to a node that is connected, but whose disk hangs.
const callTimeout = 30 * time.Second

// call is a question that any node can be asked, also twice.
type call[T any] func(ctx context.Context, node *wire.Peer) (T, error)

// result is one node's answer.
type result[T any] struct {
	node  string
	value T
	err   error
}

// askOne asks one node. The call ends with ctx or the client.
func askOne[T any](ctx context.Context, c *Client, node string, ask call[T]) result[T] {
	value, err := ask(ctx, c.wire.Peer(node))
	// The end of an old connection says nothing of a node that has restarted, so only a new one can fail a call.
	if errors.Is(err, wire.ErrHungUp) {
		value, err = ask(ctx, c.wire.Peer(node))
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", node, err)
	}
	return result[T]{node, value, err}
}

// start is askOne in the background. Results must have room for it.
func start[T any](ctx context.Context, c *Client, node string, ask call[T], results chan<- result[T]) {
	go func() { results <- askOne(ctx, c, node, ask) }()
}

// askWithin is askOne with a limit. One that passed while this process stood still says nothing of the node, which is asked once more.
func askWithin[T any](ctx context.Context, c *Client, node string, timeout time.Duration, ask call[T]) result[T] {
	try := func() result[T] {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return askOne(ctx, c, node, ask)
	}
	watch := wait.WatchForStandstill(standstill)
	r := try()
	if watch.End() && r.err != nil && wait.For(ctx, afterStandstill) == nil {
		return try()
	}
	return r
}

// A process has stood still if it didn't run for standstill. Connections that timed out meanwhile are given up by afterStandstill.
const standstill, afterStandstill = 3 * patience, patience / 2

// askAll asks the nodes at once, and yields their answers as they come. Those
// that are outstanding when the loop ends are cancelled.
func askAll[T any](ctx context.Context, c *Client, nodes []string, timeout time.Duration, ask call[T]) iter.Seq[result[T]] {
	return func(yield func(result[T]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan result[T], len(nodes))
		for _, node := range nodes {
			go func() { results <- askWithin(ctx, c, node, timeout, ask) }()
		}
		for range nodes {
			if !yield(<-results) {
				return
			}
		}
	}
}

// askMost is askAll that doesn't wait out a paused node or zone. Once the nodes
// that haven't answered couldn't save by themselves, their calls fail after lingerFor.
func askMost[T any](ctx context.Context, c *Client, m *cluster.Map, nodes []cluster.Node, timeout time.Duration, ask call[T]) iter.Seq[result[T]] {
	return func(yield func(result[T]) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		unheard := nodes
		for r := range askAll(ctx, c, cluster.Names(nodes), timeout, ask) {
			if !yield(r) {
				return
			}
			if r.err != nil {
				continue
			}
			unheard = cluster.Without(unheard, r.node)
			if !m.MaySave(unheard) {
				defer time.AfterFunc(lingerFor, stop).Stop()
			}
		}
	}
}
