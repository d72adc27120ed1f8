package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/flow"
)

// retryAfter is the pause before a shipper repeats a call.
const retryAfter = 50 * time.Millisecond

// clusterShipper is the least of a recorder that nodes and sweepers take for one: it opens
// logs, sends shipments, vouches and closes. It knows nothing of new maps or lost disks.
type clusterShipper struct {
	client  *wire.Client
	m       *cluster.Map
	session protocol.Session
	logs    []shippedLog
	seat    protocol.Seat

	unanswered   []atomic.Int32 // calls with records, for each node
	missed       []missedPacks  // likewise
	begun, saved atomic.Int64   // shipments
	ctx          context.Context
	stop         context.CancelFunc
	running      sync.WaitGroup
}

// Pace implements PackedTarget. A node may get a log's records only once the earlier ones are saved, hence the window.
func (c *Cluster) Pace(senders int, rate float64) (interval time.Duration, window int) {
	if c.Recorders.FlushInterval > 0 {
		return c.Recorders.FlushInterval, 1
	}
	return flow.IntervalFor(senders, rate/float64(senders)), 1
}

// NewShipper implements PackedTarget.
func (c *Cluster) NewShipper(logs []PackedLog) (Shipper, error) {
	m := c.config.Map
	if m.HomeCount() <= m.SaveCount() {
		return nil, errors.New("packs that are made ahead need a cluster with three copies")
	}
	s := &clusterShipper{client: wire.NewClient(cluster.NewView(c.config), wire.ClientOptions{}), m: m, unanswered: make([]atomic.Int32, len(m.Nodes))}
	s.missed = make([]missedPacks, len(m.Nodes))
	s.ctx, s.stop = context.WithCancel(context.Background())
	rand.Read(s.session[:])
	s.seat.Registry = c.ShippersRegistry
	for _, log := range logs {
		s.logs = append(s.logs, newShippedLog(log, m))
	}
	return s, nil
}

func (s *clusterShipper) Open(ctx context.Context) error {
	for _, node := range s.m.Nodes {
		s.running.Go(func() { s.vouch(s.client.Peer(node.Name)) })
	}
	var openings []protocol.Opening
	for _, log := range s.logs {
		openings = append(openings, protocol.Opening{Log: log.id, Epoch: log.epoch, Tag: log.tag, Began: log.epoch, Members: log.members, Revised: 1, First: 1})
	}
	return coordinate(ctx, s, openings, func(node *wire.Peer, logs []protocol.Opening) (outcomes []protocol.Outcome, err error) {
		reply, err := protocol.Open.Call(ctx, node, protocol.OpenRequest{Session: s.session, Logs: logs})
		for _, opened := range reply.Logs {
			outcomes = append(outcomes, opened.Outcome)
		}
		return outcomes, err
	})
}

func (s *clusterShipper) Close(ctx context.Context, ends []history.Pos) error {
	defer s.client.Close()
	var claims []protocol.LogClaim
	for i, log := range s.logs {
		claims = append(claims, protocol.LogClaim{Log: log.id, Claim: protocol.Claim{Epoch: log.epoch, Tag: log.tag, Numbered: true, End: ends[i], Closed: true}})
	}
	err := coordinate(ctx, s, claims, func(node *wire.Peer, logs []protocol.LogClaim) ([]protocol.Outcome, error) {
		reply, err := protocol.Declare.Call(ctx, node, protocol.DeclareRequest{Logs: logs})
		return reply.Logs, err
	})
	s.stop()
	s.running.Wait()
	for _, node := range s.m.Nodes { // one that hears of it is enough
		_, _ = protocol.Vouch.Call(ctx, s.client.Peer(node.Name), protocol.VouchRequest{Session: s.session, Embedded: true, Inherited: true, Leaving: true})
	}
	return err
}

// coordinate asks one node after another about some logs, until the call has taken effect for each.
func coordinate[Request any](ctx context.Context, s *clusterShipper, left []Request, call func(*wire.Peer, []Request) ([]protocol.Outcome, error)) error {
	for turn := int(s.session[0]); len(left) > 0; turn++ {
		asked := left[:min(len(left), protocol.MaxBatch)]
		outcomes, err := call(s.client.Peer(s.m.Nodes[turn%len(s.m.Nodes)].Name), asked)
		again := slices.Clone(asked[len(outcomes):])
		for i, outcome := range outcomes {
			switch {
			case outcome.Retry != "":
				again, err = append(again, asked[i]), errors.New(outcome.Retry)
			case !outcome.Done():
				return fmt.Errorf("the nodes refuse a log: %+v", outcome)
			}
		}
		left = append(again, left[len(asked):]...)
		if err != nil && wait.For(ctx, retryAfter) != nil {
			return err
		}
	}
	return nil
}

// vouch echoes each of a node's tokens, once the shipments that had begun by then are saved.
func (s *clusterShipper) vouch(node *wire.Peer) {
	request := protocol.VouchRequest{Session: s.session, Seat: s.seat, Embedded: true, Inherited: true}
	for s.ctx.Err() == nil {
		reply, err := protocol.Vouch.Call(s.ctx, node, request)
		if err != nil {
			_ = wait.For(s.ctx, 4*retryAfter)
			continue
		}
		for begun := s.begun.Load(); s.saved.Load() < begun; {
			if wait.For(s.ctx, 5*time.Millisecond) != nil {
				return
			}
		}
		request.Echo = reply.Token
	}
}
