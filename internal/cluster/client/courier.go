package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// stalledAfter is how long a node may take over a call before rooms go to its peers.
	stalledAfter = patience / 4
	// silentAfter is how long a node that can't be done without may answer no call at all.
	// It is longer than a node that is busy with capture rests between them.
	silentAfter = 3 * patience
	// roomsPerTrip is what one call carries at most. A node answers its rooms in turn.
	roomsPerTrip = 32
)

var errStalled = errors.New("the node is slow to answer")

// courier gathers rooms for the next Follow call to a node while one is under
// way, since a message costs far more than a room in it. A full trip doesn't wait.
type courier struct {
	// call makes one trip. Closing the client fails it at once.
	call func(requests []protocol.FollowRequest) ([]protocol.Followed, error)

	mu       sync.Mutex
	underWay []*trip   // oldest first
	heard    time.Time // when a call was last answered, or the first of those under way left
	next     *trip
}

// trip is one call.
type trip struct {
	requests []protocol.FollowRequest
	left     time.Time
	replies  []protocol.Followed
	err      error
	back     chan struct{}
}

func (c *Client) courierTo(node string) *courier {
	found, ok := c.couriers.Load(node)
	if !ok {
		found, _ = c.couriers.LoadOrStore(node, &courier{call: func(requests []protocol.FollowRequest) ([]protocol.Followed, error) {
			return followOn(c.wire.Peer(node), requests)
		}})
	}
	return found.(*courier)
}

func followOn(node *wire.Peer, requests []protocol.FollowRequest) ([]protocol.Followed, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	body, err := node.Call(ctx, protocol.Follow, protocol.Encode(requests))
	if err != nil {
		return nil, err
	}
	return protocol.SplitFollowed(body, len(requests))
}

// ask gives up on a slow node, unless it is patient. Then it waits as long as the node answers
// anyone: a node is slow here when it puts capture first, and any other way to read costs it more.
func (c *courier) ask(ctx context.Context, request protocol.FollowRequest, patient bool) (none protocol.Followed, _ error) {
	t, place := c.board(request, patient)
	if t == nil {
		return none, errStalled
	}
	timer := time.NewTimer(2 * stalledAfter)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-timer.C:
			if !patient || c.silent() {
				return none, errStalled
			}
			timer.Reset(stalledAfter)
		case <-t.back:
			if t.err != nil {
				return none, errors.Join(errNoCopy, t.err)
			}
			return t.replies[place], nil
		}
	}
}

// board puts a room on the next trip, unless the node is too far behind for it.
func (c *courier) board(request protocol.FollowRequest, patient bool) (t *trip, place int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.underWay) == 0 {
		c.heard = time.Now()
	} else if time.Since(c.heard) > silentAfter || !patient && time.Since(c.underWay[0].left) > stalledAfter {
		return nil, 0
	}
	if c.next == nil {
		c.next = &trip{back: make(chan struct{})}
	}
	t, place = c.next, len(c.next.requests)
	if t.requests = append(t.requests, request); len(c.underWay) == 0 || len(t.requests) == roomsPerTrip {
		c.send()
	}
	return t, place
}

func (c *courier) silent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.heard) > silentAfter
}

// send starts the next trip. It needs c.mu.
func (c *courier) send() {
	t := c.next
	t.left, c.next, c.underWay = time.Now(), nil, append(c.underWay, t)
	go func() {
		t.replies, t.err = c.call(t.requests)
		close(t.back)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.underWay = slices.DeleteFunc(c.underWay, func(other *trip) bool { return other == t }); t.err == nil {
			c.heard = time.Now()
		}
		if c.next != nil {
			c.send()
		}
	}()
}
