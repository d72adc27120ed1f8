package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Where recorders send bundles, a room's newest records are readable only on its lead, which may be any of its homes.
// Doing without it has the others open the room, which costs them far more than an answer.

const (
	// leadPatience is how long a question waits for a lead once the other nodes have answered.
	leadPatience = 50 * time.Millisecond
	// fewRooms is how many at once may give up on a lead so soon. A client that
	// reads all rooms would otherwise answer one slow node by loading the others.
	fewRooms = 4
)

// leads knows which of them a client does without.
type leads struct {
	asking atomic.Int64 // rooms that may be waiting for one

	mu     sync.Mutex
	silent map[string]*silence // by node, until it says that it votes
}

type silence struct {
	long    bool // it has failed, or was waited for with full patience
	probing bool
	since   time.Time // it was last given up on, or probed
}

// askAbout counts some rooms until done is called, and returns how long they wait for a lead.
func (c *Client) askAbout(rooms int) (limit time.Duration, done func()) {
	role := c.wire.View().Config().Role
	sweeps := role&cluster.RoleSweeper != 0 && role&cluster.RoleAdmin == 0
	limit = leadPatience
	if c.leads.asking.Add(int64(rooms)) > fewRooms || sweeps {
		limit = patience
	}
	return limit, func() { c.leads.asking.Add(-int64(rooms)) }
}

func (l *leads) noteSilent(nodes []string, long bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, node := range nodes {
		if l.silent[node] == nil {
			l.silent[node] = new(silence)
		}
		s := l.silent[node]
		s.long, s.since = s.long || long, time.Now()
	}
}

// silentLeads lists the nodes that have been waited for in vain, for a limit or longer. It asks after them in the background.
func (c *Client) silentLeads(limit time.Duration) (nodes []string) {
	c.leads.mu.Lock()
	defer c.leads.mu.Unlock()
	for node, s := range c.leads.silent {
		if s.long || limit == leadPatience {
			nodes = append(nodes, node)
		}
		if !s.probing && time.Since(s.since) >= patience/4 {
			s.probing = true
			go c.probe(node, s)
		}
	}
	return nodes
}

func (c *Client) probe(node string, s *silence) {
	_, stays := c.Map().Node(node)
	if stays {
		ctx, cancel := context.WithTimeout(context.Background(), quorumTimeout)
		defer cancel()
		status, err := protocol.Status.Call(ctx, c.wire.Peer(node), protocol.None{})
		stays = err != nil || !status.Votes
	}
	c.leads.mu.Lock()
	defer c.leads.mu.Unlock()
	s.probing, s.since = false, time.Now()
	if !stays {
		delete(c.leads.silent, node)
	}
}

// leadsOf returns the nodes that a poll names for a partition. Only one that names none can tell what is lost.
func (p *poll) leadsOf(m *cluster.Map, partition cluster.Partition) []string {
	if !m.Bundles || p.want == everyone {
		return nil
	}
	if p.want == stored { // it uses no records, and so waits for none of them
		return cluster.Names(m.Homes(partition))
	}
	return cluster.Names(cluster.Without(m.Homes(partition), p.passedOver...))
}

// missedLeads lists the nodes for lack of which a poll has fallen short, and would do better if it didn't name them.
func (p *poll) missedLeads(tallies []tally) (nodes []string) {
	for i := range tallies {
		if t := &tallies[i]; t.level < p.want {
			nodes = append(nodes, t.awaited...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// haveOpened is for a call that has found a lead slow. It waits a little longer, and then has another node open the room.
func (c *Client) haveOpened(ctx context.Context, node *wire.Peer, room string) (protocol.Holding, error) {
	limit, done := c.askAbout(1)
	defer done()
	if err := wait.For(ctx, limit); err != nil {
		return protocol.Holding{}, err
	}
	reply, err := protocol.Head.Call(ctx, node, protocol.HeadRequest{Rooms: []string{room}})
	if err != nil {
		return protocol.Holding{}, err
	}
	if len(reply.Rooms) != 1 {
		return protocol.Holding{}, protocol.ErrMalformed
	}
	return reply.Rooms[0], nil
}

// followersOf returns the homes that may have lodged what a view places on only one node.
func (c *Client) followersOf(room string, holders []string) []string {
	m := c.Map()
	if !m.Bundles || len(holders) != 1 {
		return nil
	}
	return cluster.Names(cluster.Without(m.Homes(cluster.PartitionOf(room)), holders...))
}
