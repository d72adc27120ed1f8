package sweep

import (
	"cmp"
	"context"
	"maps"
	"runtime/pprof"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// With few rooms a visit to each is cheap, and lists a split sooner than a node makes a block. With many, the sweeper
// reads each room's new blocks from one of its homes, and visits it only if package calm can't vouch for those (watch.go).

const (
	// DefaultStreamFrom is how many rooms must be changing for the stream to be read. It ends below half as many.
	DefaultStreamFrom = 1000
	// AlwaysStream, as Options.StreamFrom, has it read with any number.
	AlwaysStream = -1

	streamEvery = 500 * time.Millisecond
	// streamBack is the farthest that a stream goes back when it gains partitions.
	streamBack = 40 * time.Second
	// blockGrace is how much later than a node has said its block may come.
	blockGrace = 4 * time.Second
)

// stream is the reading of one node's new blocks. Sweeper.mu guards it.
type stream struct {
	share protocol.Share
	// gainedFrom is from when it is to read the blocks of partitions that it has gained since the last request, or zero.
	gainedFrom time.Time
	// A node whose stream has broken is passed over until steadyAt, by when it has a block of each room that changes.
	steadyAt time.Time
	failing  bool
	through  time.Time     // all that the node had filed by then has been compared
	within   time.Duration // as in protocol.StreamPage
}

// patience is how long a change may wait for its block, and an event for the other logs' records of it.
func (st *stream) patience() time.Duration { return st.within + blockGrace }

// isOverdue goes by the stream's own progress, so that a sweeper which is behind doesn't add visits to its work.
// One that makes none soon fails, and loses its share. With no stream, all that waits is overdue.
func (st *stream) isOverdue(since time.Time) bool {
	return !since.IsZero() && (st == nil || st.through.Sub(since) > st.patience())
}

// gain goes back to when the first record may have come that another stream, which may be nil, hasn't given.
func (st *stream) gain(from *stream, now time.Time) {
	since := now.Add(-streamBack)
	if from != nil && from.gainedFrom.IsZero() {
		since = later(since, from.through.Add(-from.patience()))
	}
	if st.gainedFrom.IsZero() || since.Before(st.gainedFrom) {
		st.gainedFrom = since
	}
}

// wantsStreams needs s.mu.
func (s *Sweeper) wantsStreams(activeRooms int) bool {
	least := cmp.Or(s.options.StreamFrom, DefaultStreamFrom)
	if s.streaming {
		least = (least + 1) / 2
	}
	return s.options.Watcher != nil && s.options.Cluster.Map().Level >= protocol.StreamLevel && activeRooms >= least
}

// steerStreams gives each of our partitions to a home's stream, or to none. It needs s.mu.
func (s *Sweeper) steerStreams(activeRooms int, now time.Time) {
	m := s.options.Cluster.Map()
	if s.streaming = s.wantsStreams(activeRooms); !s.streaming && s.streamOf == nil {
		return
	} else if s.streamOf == nil {
		s.streamOf = new([cluster.Partitions]*stream)
	}
	ranks := s.rankStreams(m, now)
	if s.streaming && s.steered.isFor(m, &s.owned, ranks) {
		return
	}
	s.steered = steering{m, s.owned, ranks}
	var moved protocol.Share
	for p := range cluster.Partition(cluster.Partitions) {
		var best *stream
		if s.streaming && s.owned[p] {
			best = s.bestStream(m.Homes(p), ranks)
		}
		if was := s.streamOf[p]; was != best {
			if s.streamOf[p] = best; was != nil {
				was.share.Drop(p)
				moved.Add(p)
			}
			if best != nil {
				best.share.Add(p)
				best.gain(was, now)
			}
		}
	}
	s.awaitAgain(&moved, now)
	if !s.streaming {
		s.streamOf, s.steered = nil, steering{}
	}
}

// streamsLag is the age of the oldest block that has yet to be compared. It needs s.mu.
func (s *Sweeper) streamsLag(now time.Time) (lag time.Duration) {
	for _, f := range s.followers {
		if st := &f.stream; st.share != (protocol.Share{}) && !st.through.IsZero() {
			lag = max(lag, now.Sub(st.through))
		}
	}
	return lag
}

// steering is what the partitions were last given out by.
type steering struct {
	m     *cluster.Map
	owned share
	ranks map[*stream]int
}

func (g *steering) isFor(m *cluster.Map, owned *share, ranks map[*stream]int) bool {
	return g.m == m && g.owned == *owned && maps.Equal(g.ranks, ranks)
}

// rankStreams prefers a steady node's, and then one in the sweeper's zone. It leaves out those that fail.
func (s *Sweeper) rankStreams(m *cluster.Map, now time.Time) map[*stream]int {
	const works, near, steady = 1, 1, 2
	ranks := map[*stream]int{}
	for _, node := range m.Nodes {
		f, rank := s.followers[node.Name], works
		if f == nil || f.stream.failing || !f.answers() {
			continue
		}
		if !now.Before(f.stream.steadyAt) {
			rank += steady
		}
		if s.options.Zone != "" && node.Zone == s.options.Zone {
			rank += near
		}
		ranks[&f.stream] = rank
	}
	return ranks
}

func (s *Sweeper) bestStream(homes []cluster.Node, ranks map[*stream]int) (best *stream) {
	for _, home := range homes {
		if f := s.followers[home.Name]; f != nil && ranks[&f.stream] > ranks[best] {
			best = &f.stream
		}
	}
	return best
}

// awaitAgain is for partitions of which a block may have been missed. A room that changed lately gets a visit unless another block comes. It needs s.mu.
func (s *Sweeper) awaitAgain(share *protocol.Share, now time.Time) {
	if *share == (protocol.Share{}) {
		return
	}
	for _, r := range s.rooms {
		if share.Has(r.partition) && r.watch != nil && now.Sub(r.changed) < streamBack {
			r.awaitBlock(now)
		}
	}
}

// fetched is a page, with the share that it was asked for.
type fetched struct {
	protocol.StreamPage
	asked time.Time
	share protocol.Share
	// hasHole says that some of the share's blocks have been left out since the last page.
	hasHole bool
}

// followBlocks reads a node's stream. It does so with an empty share too, so that the node is ready to stand in for another.
func (s *Sweeper) followBlocks(ctx context.Context, st *stream, peer *wire.Peer) {
	pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels("call", "stream")))
	pages := make(chan fetched) // one is fetched while the last is compared
	go func() {
		defer close(pages)
		s.fetchPages(ctx, st, peer, pages)
	}()
	for page := range pages {
		s.compareAll(ctx, page.Blocks, page.asked)
		s.mu.Lock()
		if st.through = page.asked.Add(-page.Behind); page.hasHole {
			s.awaitAgain(&page.share, time.Now())
		}
		s.mu.Unlock()
	}
}

func (s *Sweeper) fetchPages(ctx context.Context, st *stream, peer *wire.Peer, pages chan<- fetched) {
	var request protocol.StreamRequest
	for pause := streamEvery; wait.For(ctx, pause) == nil; {
		pause = streamEvery
		s.mu.Lock()
		streaming := s.streaming
		request = st.nextRequest(request, streaming)
		s.mu.Unlock()
		if !streaming {
			continue
		}
		asked, hadPlace := time.Now(), request.After != protocol.Cursor{}
		page, err := call(ctx, peer, protocol.Stream, request)
		s.mu.Lock()
		if st.failing = err != nil; !st.failing {
			st.within = page.Within
		}
		if hasRestarted := hadPlace && page.Next.Life != request.After.Life; st.failing || hasRestarted {
			st.steadyAt = time.Now().Add(streamBack)
		}
		s.mu.Unlock()
		if err != nil {
			request.Back = streamBack
			continue
		}
		pages <- fetched{page, asked, request.Share, hadPlace && !page.Continues}
		if request.After, request.Back = page.Next, streamBack; page.Behind > 0 {
			pause = 0
		}
	}
}

// nextRequest follows the last with the share as it is now. It needs Sweeper.mu.
func (st *stream) nextRequest(last protocol.StreamRequest, streaming bool) protocol.StreamRequest {
	if !streaming {
		return protocol.StreamRequest{Back: streamBack}
	}
	next := last
	if next.Share = st.share; st.gainedFrom.IsZero() {
		next.Back = cmp.Or(next.Back, streamBack)
		return next
	}
	// Its own partitions go on from where they were, though that may be further back still.
	next.After, next.Had, next.HadThrough = protocol.Cursor{}, last.Share, last.After
	next.Back = streamBack
	if last.After != (protocol.Cursor{}) {
		next.Back = max(time.Since(st.gainedFrom), time.Since(st.through)+blockGrace)
	}
	st.gainedFrom = time.Time{}
	return next
}
