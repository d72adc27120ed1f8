package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/wire"
)

// longestLull is how long a reply that is arriving may bring no byte before it counts as stalled. A full link loses packets.
const longestLull = time.Second

// askAny returns the first success. It asks the nodes in turn, going on to the
// next when one fails or is slower than calls have lately been.
//
// The nodes race only for a reply's first byte, since all replies share the client's link.
// While one is arriving no other node is asked, and callTimeout doesn't run.
func askAny[T any](ctx context.Context, c *Client, nodes []string, ask call[T]) (none T, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(callTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	r := race[T]{client: c, ask: ask, unasked: nodes, ended: make(chan *attempt[T]), begun: make(chan struct{}, 1)}
	var failures []error
	for left := time.Duration(0); len(r.unasked)+len(r.running) > 0; {
		if left <= 0 {
			left = r.askNext(ctx)
		}
		select {
		case <-ctx.Done():
			return none, errors.Join(append(failures, context.Cause(ctx), errNoCopy)...)
		case <-r.begun:
			r.narrow()
		case <-time.After(left):
			if r.narrow(); slices.ContainsFunc(r.running, r.streams) {
				timeout.Reset(callTimeout)
				left = c.pace.patience()
			} else {
				last := r.running[len(r.running)-1]
				left = c.pace.patienceLeft(last.node, last.began)
			}
		case a := <-r.ended:
			i := slices.Index(r.running, a)
			if a.result.err == nil {
				c.pace.observe(a.node, time.Since(a.began), nodes[:slices.Index(nodes, a.node)])
				return a.result.value, nil
			} else if i >= 0 {
				r.running = slices.Delete(r.running, i, i+1)
				failures, left = append(failures, a.result.err), 0
			}
		}
	}
	return none, errors.Join(append(failures, errNoCopy)...)
}

// race is the state of one askAny.
type race[T any] struct {
	client  *Client
	ask     call[T]
	unasked []string
	running []*attempt[T] // the oldest first
	ended   chan *attempt[T]
	begun   chan struct{} // signalled when a long reply begins
}

// attempt is one node's part in a race.
type attempt[T any] struct {
	node     string
	began    time.Time
	cancel   context.CancelFunc
	lull     time.Duration // after which its reply counts as stalled
	stalled  bool          // it has, and another node was asked
	replying atomic.Bool   // its long reply has begun
	result   result[T]     // once it has ended
}

// askNext asks another node, if one is left, and returns how soon to look again.
func (r *race[T]) askNext(ctx context.Context) time.Duration {
	if len(r.unasked) == 0 {
		return longestLull
	}
	for _, earlier := range r.running {
		earlier.stalled = earlier.replying.Load()
	}
	own, cancel := context.WithCancel(ctx)
	a := &attempt[T]{node: r.unasked[0], began: time.Now(), lull: longestLull, cancel: cancel}
	r.unasked, r.running = r.unasked[1:], append(r.running, a)
	own = wire.OnLongReply(own, func() {
		a.replying.Store(true)
		select {
		case r.begun <- struct{}{}:
		default:
		}
	})
	go func() {
		a.result = askOne(own, r.client, a.node, r.ask)
		select {
		case r.ended <- a:
		case <-ctx.Done():
		}
	}()
	return r.client.pace.patience()
}

// streams reports whether an attempt's reply is arriving, or is likely to be queued behind one that is.
func (r *race[T]) streams(a *attempt[T]) bool {
	lull, unfinished := r.client.wire.Peer(a.node).Streaming()
	return lull < a.lull && (a.replying.Load() || unfinished)
}

// narrow leaves the link to the oldest attempt whose reply is arriving. The others' nodes may be
// asked again. An older reply that has stalled is kept, or on a poor link none might ever finish.
func (r *race[T]) narrow() {
	leader := slices.IndexFunc(r.running, func(a *attempt[T]) bool { return a.replying.Load() && r.streams(a) })
	if leader < 0 {
		return
	}
	if a := r.running[leader]; a.stalled { // it has gone on, and a poor link mustn't be crowded again and again
		a.stalled, a.lull = false, 2*a.lull
	}
	var kept []*attempt[T]
	var again []string
	for i, a := range r.running {
		if i <= leader && a.replying.Load() {
			kept = append(kept, a)
		} else {
			a.cancel()
			again = append(again, a.node)
		}
	}
	r.running, r.unasked = kept, append(again, r.unasked...)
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
