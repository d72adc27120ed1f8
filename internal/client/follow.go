package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/wire"
)

var _ source.Follower = (*Client)(nil)

// Follow implements source.Follower. It asks one home for the records, and
// another for any that come after those, since a saved record is on two.
func (c *Client) Follow(ctx context.Context, room string, sequels []source.Sequel) error {
	m := c.Map()
	homes := m.Homes(cluster.PartitionOf(room))
	needed, first := len(homes)-m.SaveCount()+1, rand.IntN(len(homes))
	for turn := 0; needed > 0; turn++ {
		if turn == len(homes) {
			return source.ErrNotPlain
		}
		request := protocol.FollowRequest{Room: room, Logs: make([]protocol.Bookmark, len(sequels))}
		for i := range sequels {
			request.Logs[i] = protocol.Bookmark{Replica: sequels[i].Replica, Epoch: sequels[i].Epoch, From: sequels[i].Next(), To: sequels[i].From + source.MaxSequel - 1}
		}
		home := homes[(first+turn)%len(homes)].Name
		reply, err := c.courierTo(home).ask(ctx, c.wire.Peer(home), request)
		if err != nil || len(reply.Ends) != len(sequels) {
			continue
		}
		if err := fill(sequels, room, reply); err != nil {
			return err
		}
		needed--
	}
	return nil
}

func fill(sequels []source.Sequel, room string, reply *protocol.FollowReply) error {
	for i, end := range reply.Ends {
		sequels[i].Extend(end.Pos, end.Chain)
	}
	for _, encoded := range reply.Blocks {
		b, err := block.Open(encoded)
		if err != nil || b.Room != room {
			return errors.Join(protocol.ErrMalformed, err)
		}
		spans, err := b.Spans()
		if err != nil {
			return err
		}
		for i := range sequels {
			sequels[i].Fill(spans)
		}
	}
	for _, loose := range reply.Loose {
		if loose.Log >= uint(len(sequels)) {
			return protocol.ErrMalformed
		}
		s := &sequels[loose.Log]
		for pos, in := loose.From, field.NewReader(loose.Contents); !in.Done(); pos++ {
			if pos < s.From || pos >= s.Next() || s.Records[pos-s.From].ReadContent(in.Bytes()) != nil {
				return protocol.ErrMalformed
			}
			s.Records[pos-s.From].Pos = pos
		}
	}
	return nil
}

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
	replies  []protocol.FollowReply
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

func (c *courier) ask(ctx context.Context, node *wire.Peer, request protocol.FollowRequest) (*protocol.FollowReply, error) {
	const roomsPerTrip = 64
	c.mu.Lock()
	if c.left.IsZero() {
		c.left = time.Now()
		go c.run(node)
	} else if time.Since(c.left) > patience {
		c.mu.Unlock()
		return nil, errStalled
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
		return nil, ctx.Err()
	case <-impatient.C:
		return nil, errStalled
	case <-t.back:
	}
	if t.err != nil || len(t.replies) != len(t.requests) {
		return nil, errors.Join(errNoCopy, t.err)
	}
	return &t.replies[place], nil
}

// run makes calls until no room is waiting. Closing the client fails them at once.
func (c *courier) run(node *wire.Peer) {
	for t := c.next(); t != nil; t = c.next() {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		t.replies, t.err = protocol.Follow.Call(ctx, node, t.requests)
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
