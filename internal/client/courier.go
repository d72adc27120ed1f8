package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/wire"
)

// stalledAfter is how long a node may answer no call before rooms go to its peers.
const stalledAfter = patience / 4

var errStalled = errors.New("the node is slow to answer")

// roomsPerTrip is what one call carries at most. A node answers its rooms in turn.
const roomsPerTrip = 32

// courier gathers rooms for the next Follow call to a node while one is under
// way, since a message costs far more than a room in it. A full trip doesn't wait.
type courier struct {
	mu       sync.Mutex
	underWay int
	heard    time.Time // when a call last came back, or the first of those under way left
	next     *trip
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

func (c *courier) ask(ctx context.Context, node *wire.Peer, request protocol.FollowRequest, patient bool) (none protocol.Followed, _ error) {
	c.mu.Lock()
	if c.underWay == 0 {
		c.heard = time.Now()
	} else if !patient && time.Since(c.heard) > stalledAfter {
		c.mu.Unlock()
		return none, errStalled
	}
	if c.next == nil {
		c.next = &trip{back: make(chan struct{})}
	}
	t, place := c.next, len(c.next.requests)
	if t.requests = append(t.requests, request); c.underWay == 0 || len(t.requests) == roomsPerTrip {
		c.send(node)
	}
	c.mu.Unlock()

	limit := 2 * stalledAfter
	if patient {
		limit = 2 * patience
	}
	impatient := time.NewTimer(limit)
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

// send starts the next trip. It needs c.mu. Closing the client fails the call at once.
func (c *courier) send(node *wire.Peer) {
	t := c.next
	c.next, c.underWay = nil, c.underWay+1
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		body, err := node.Call(ctx, protocol.Follow, protocol.Encode(t.requests))
		if t.err = err; err == nil {
			t.replies, t.err = protocol.SplitFollowed(body, len(t.requests))
		}
		close(t.back)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.underWay, c.heard = c.underWay-1, time.Now(); c.next != nil {
			c.send(node)
		}
	}()
}
