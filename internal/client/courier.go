package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/wire"
)

var errStalled = errors.New("the node is slow to answer")

// courier has one Follow call under way to a node, and gathers rooms for the
// next meanwhile: a message costs far more than a room in it.
type courier struct {
	mu      sync.Mutex
	left    time.Time // when the call under way began; zero if there is none
	waiting []*trip
}

// trip is one call.
type trip struct {
	requests []protocol.FollowRequest
	replies  []protocol.Followed
	err      error
	back     chan struct{}
}

func (c *Client) courierTo(node string) *courier {
	found, ok := c.couriers.Load(node)
	if !ok {
		found, _ = c.couriers.LoadOrStore(node, new(courier))
	}
	return found.(*courier)
}

func (c *courier) ask(ctx context.Context, node *wire.Peer, request protocol.FollowRequest) (none protocol.Followed, _ error) {
	const roomsPerTrip = 64
	c.mu.Lock()
	if c.left.IsZero() {
		c.left = time.Now()
		go c.run(node)
	} else if time.Since(c.left) > patience {
		c.mu.Unlock()
		return none, errStalled
	}
	if n := len(c.waiting); n == 0 || len(c.waiting[n-1].requests) == roomsPerTrip {
		c.waiting = append(c.waiting, &trip{back: make(chan struct{})})
	}
	t := c.waiting[len(c.waiting)-1]
	place := len(t.requests)
	t.requests = append(t.requests, request)
	c.mu.Unlock()

	impatient := time.NewTimer(2 * patience)
	defer impatient.Stop()
	select {
	case <-ctx.Done():
		return none, ctx.Err()
	case <-impatient.C:
		return none, errStalled
	case <-t.back:
	}
	if t.err != nil {
		return none, errors.Join(errNoCopy, t.err)
	}
	return t.replies[place], nil
}

// run makes calls until no room is waiting. Closing the client fails them at once.
func (c *courier) run(node *wire.Peer) {
	for t := c.next(); t != nil; t = c.next() {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		body, err := node.Call(ctx, protocol.Follow, protocol.Encode(t.requests))
		if t.err = err; err == nil {
			t.replies, t.err = protocol.SplitFollowed(body, len(t.requests))
		}
		cancel()
		close(t.back)
	}
}

func (c *courier) next() (t *trip) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left = (time.Time{}); len(c.waiting) > 0 {
		c.left, t, c.waiting[0], c.waiting = time.Now(), c.waiting[0], nil, c.waiting[1:]
	}
	return t
}
