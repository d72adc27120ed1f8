package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/wire"
)

var _ source.Follower = (*Client)(nil)

// Follow implements source.Follower. It asks one home for the records, and
// another for any that come after those, since a saved record is on two.
func (c *Client) Follow(ctx context.Context, room string, sequels []source.Sequel) (done func(), err error) {
	m := c.Map()
	homes := m.Homes(cluster.PartitionOf(room))
	needed, first := len(homes)-m.SaveCount()+1, rand.IntN(len(homes))
	answers := make([]protocol.Followed, 0, 4)
	for turn := 0; len(answers) < needed; turn++ {
		if turn == len(homes) {
			return nil, source.ErrNotPlain
		}
		request := protocol.FollowRequest{Room: room, Logs: make([]protocol.Bookmark, len(sequels))}
		for i := range sequels {
			s := &sequels[i]
			request.Logs[i] = protocol.Bookmark{Replica: s.Replica, Epoch: s.Epoch, From: s.Next(), To: s.From + source.MaxSequel - 1}
		}
		home := homes[(first+turn)%len(homes)].Name
		answer, err := c.courierTo(home).ask(ctx, c.wire.Peer(home), request)
		if err != nil || answer.Done() {
			continue
		}
		for i := range sequels {
			sequels[i].Extend(answer.End())
		}
		answers = append(answers, answer)
	}
	// Many rooms wait for nodes at once. Only those that are done waiting take memory, which so stays in the cache.
	memory := followMemories.Get().(*followMemory)
	for i := 0; i < len(answers) && err == nil; i++ {
		err = memory.fill(sequels, room, &answers[i])
	}
	return memory.recycle, err
}

// followMemory holds one room's records.
type followMemory struct {
	blocks  block.Memory
	records []*history.Record // those that came in no block; each keeps the room in its lists
	used    int
}

var followMemories = sync.Pool{New: func() any { return new(followMemory) }}

func (b *followMemory) recycle() {
	b.blocks.Reset()
	b.used = 0
	followMemories.Put(b)
}

func (b *followMemory) next() *history.Record {
	if b.used == len(b.records) {
		more := make([]history.Record, 64)
		for i := range more {
			b.records = append(b.records, &more[i])
		}
	}
	b.used++
	return b.records[b.used-1]
}

// fill reads what follows an answer's ends.
func (b *followMemory) fill(sequels []source.Sequel, room string, answer *protocol.Followed) error {
	for first := b.used; ; {
		log, pos, twin, content, ok := answer.Loose()
		if !ok {
			break
		}
		if log >= uint64(len(sequels)) || pos < sequels[log].From || pos >= sequels[log].Next() || twin > uint64(b.used-first) {
			return protocol.ErrMalformed
		}
		place := &sequels[log].Records[pos-sequels[log].From]
		if twin > 0 {
			*place = b.records[first+int(twin)-1]
		} else if *place = b.next(); (*place).ReadContent(content) != nil {
			return protocol.ErrMalformed
		}
	}
	for encoded, ok := answer.Block(); ok; encoded, ok = answer.Block() {
		opened, err := block.Open(encoded)
		if err != nil || opened.Room != room {
			return errors.Join(protocol.ErrMalformed, err)
		}
		spans, err := opened.SpansIn(&b.blocks)
		if err != nil {
			return err
		}
		for i := range sequels {
			sequels[i].Fill(spans)
		}
	}
	if !answer.Done() {
		return protocol.ErrMalformed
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
