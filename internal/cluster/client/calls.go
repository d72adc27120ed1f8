package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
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

// start asks one node. The call ends with ctx or the client, and results must have room for it.
func start[T any](ctx context.Context, c *Client, node string, ask call[T], results chan<- result[T]) {
	go func() {
		value, err := ask(ctx, c.wire.Peer(node))
		// The end of an old connection says nothing of a node that has restarted, so only a new one can fail a call.
		if errors.Is(err, wire.ErrHungUp) {
			value, err = ask(ctx, c.wire.Peer(node))
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", node, err)
		}
		results <- result[T]{node, value, err}
	}()
}

// askAll asks the nodes at once, and yields their answers as they come. Those
// that are outstanding when the loop ends are cancelled.
func askAll[T any](ctx context.Context, c *Client, nodes []string, timeout time.Duration, ask call[T]) iter.Seq[result[T]] {
	return func(yield func(result[T]) bool) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		results := make(chan result[T], len(nodes))
		for _, node := range nodes {
			start(ctx, c, node, ask, results)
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

// askAny returns the first success. It asks the nodes in turn, going on to the
// next when one fails or is slower than calls have lately been.
func askAny[T any](ctx context.Context, c *Client, nodes []string, ask call[T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results := make(chan result[T], len(nodes))
	began, failures, left := map[string]time.Time{}, []error{}, time.Duration(0)
	for len(failures) < len(nodes) {
		var hedge <-chan time.Time
		if asked := len(began); asked < len(nodes) {
			if left <= 0 {
				began[nodes[asked]], left = time.Now(), c.pace.patience()
				start(ctx, c, nodes[asked], ask, results)
			}
			hedge = time.After(left)
		}
		select {
		case <-hedge:
			last := nodes[len(began)-1]
			left = c.pace.patienceLeft(last, began[last])
		case r := <-results:
			if r.err == nil {
				c.pace.observe(r.node, time.Since(began[r.node]), nodes[:slices.Index(nodes, r.node)])
				return r.value, nil
			}
			failures, left = append(failures, r.err), 0
		}
	}
	var none T
	return none, errors.Join(append(failures, errNoCopy)...)
}

// askHolders is askAny for something that a view places on some nodes, and that
// others may have. Once a holder denies having it the view is out of date, and a
// new one is quicker than waiting for a node that may be dead.
func askHolders[T any](ctx context.Context, c *Client, holders, others []string, ask call[T]) (T, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var failed atomic.Int64
	return askAny(ctx, c, slices.Concat(holders, others), func(ctx context.Context, node *wire.Peer) (T, error) {
		value, err := ask(ctx, node)
		if err != nil && ctx.Err() == nil && slices.Contains(holders, node.Name()) {
			if all := failed.Add(1) == int64(len(holders)); all || errors.Is(err, errNoCopy) {
				go func() {
					_ = wait.For(ctx, max(patience/4, c.pace.patience()))
					giveUp()
				}()
			}
		}
		return value, err
	})
}

var errNoCopy = errors.New("no node had it")

// pace remembers how long calls take, and which nodes were lately overtaken.
type pace struct {
	mu        sync.Mutex
	typical   time.Duration
	answered  map[string]time.Time
	overtaken map[string]time.Time
}

// patience is how long to wait before asking another node. It follows the load,
// so that a scan which makes every call slow doesn't also double them.
func (p *pace) patience() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(10*time.Millisecond+3*p.typical, 2*time.Second)
}

// patienceLeft gives a node up to four times as long while it answers other calls.
// This one is then most likely queued behind those, and a second reply would only crowd the link.
func (p *pace) patienceLeft(node string, began time.Time) time.Duration {
	patience := p.patience()
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(time.Until(p.answered[node].Add(patience)), time.Until(began.Add(4*patience)))
}

func (p *pace) observe(node string, took time.Duration, overtaken []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.answered == nil {
		p.answered, p.overtaken = map[string]time.Time{}, map[string]time.Time{}
	}
	p.typical, p.answered[node] = p.typical+(took-p.typical)/8, time.Now()
	for _, slow := range overtaken {
		p.overtaken[slow] = time.Now()
	}
}

// quickFirst moves nodes that were lately overtaken to the end.
func (p *pace) quickFirst(nodes []string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var quick, slow []string
	for _, node := range nodes {
		if at, was := p.overtaken[node]; was && time.Since(at) < time.Second {
			slow = append(slow, node)
		} else {
			quick = append(quick, node)
		}
	}
	return append(quick, slow...)
}
