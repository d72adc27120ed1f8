package sweep

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	callTimeout = 10 * time.Second
	// leaveTimeout bounds the farewell, which only saves the others rosterTTL.
	leaveTimeout = 300 * time.Millisecond
)

// follower is a sweeper's dealings with one node. Sweeper.mu guards it.
type follower struct {
	roster heard[roster]
	listed uint64 // the takeover since which all the rooms that the node may have news of are taken in
	// Its feed has told of every change between these times.
	unbrokenSince, fed time.Time
	stream             stream
}

func (f *follower) answers() bool { return time.Since(f.roster.at) < rosterTTL }

// follow deals with one node, until ctx ends.
func (s *Sweeper) follow(ctx context.Context, peer *wire.Peer) {
	f := &follower{}
	s.mu.Lock()
	s.followers[peer.Name()] = f
	s.mu.Unlock()
	var running sync.WaitGroup
	running.Go(func() { s.followChanges(ctx, f, peer) })
	if s.options.Watcher != nil {
		running.Go(func() { s.followBlocks(ctx, &f.stream, peer) })
	}
	s.keepCheckingIn(ctx, f, peer)
	running.Wait()
	s.mu.Lock()
	maps.DeleteFunc(s.followers, func(_ string, other *follower) bool { return other == f })
	s.mu.Unlock()
}

func call[Request, Reply any](ctx context.Context, peer *wire.Peer, m protocol.Method[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.Call(ctx, peer, request)
}

func (s *Sweeper) keepCheckingIn(ctx context.Context, f *follower, peer *wire.Peer) {
	var (
		life, sent uint64 // the Board's life, and the last report that it has had
		sentUnder  *cluster.Map
		failing    bool
	)
	for ok := true; ok; ok = wait.For(ctx, checkInEvery) == nil {
		m := s.options.Cluster.Map()
		if m != sentUnder {
			sent, sentUnder = 0, m
		}
		// The status comes first, so that it claims no more than the notices show.
		status := s.Status()
		news, serial := s.noticesSince(sent, m, peer.Name())
		reply, err := checkInWith(ctx, peer, status, news)
		if err != nil && !failing && ctx.Err() == nil {
			s.options.Log.Warn("can't check in", "node", peer.Name(), "error", err)
		}
		if failing = err != nil; failing {
			sent = 0 // it may come back with an empty Board
			continue
		}
		if reply.Life != life && sent > 0 {
			serial = 0
		}
		life, sent = reply.Life, serial
		s.mu.Lock()
		f.roster = heard[roster]{reply, time.Now()}
		s.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	_, _ = checkInMethod.Call(ctx, peer, checkIn{Status: s.Status(), Leaving: true})
}

// checkInWith sends any number of notices, a page at a time. It returns the life of the Board that took the first.
func checkInWith(ctx context.Context, peer *wire.Peer, status Status, news []notice) (first roster, _ error) {
	for more := true; more; more = len(news) > 0 {
		count := 0
		for size := 0; count < len(news) && size < pageBytes; count++ {
			size += news[count].size()
		}
		request := checkIn{Status: status, Notices: news[:count]}
		news = news[count:]
		request.Status.Starting = status.Starting || len(news) > 0
		reply, err := call(ctx, peer, checkInMethod, request)
		if err != nil {
			return roster{}, err
		}
		first = roster{cmp.Or(first.Life, reply.Life), reply.Sweepers, reply.OnTrial}
	}
	return first, nil
}

// allListed reports whether the nodes that answer have listed their rooms since the last takeover.
func (s *Sweeper) allListed() bool {
	listed := false
	for _, f := range s.followers {
		if f.answers() {
			if listed = f.listed == s.takeovers; !listed {
				break
			}
		}
	}
	return listed && s.takeovers > 0
}
