package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// Partitions catch up in groups, so that small rooms share round trips and fsyncs.
	groups = 64
	// peerPatience is how long a restarted node waits for the last of its peers.
	peerPatience = time.Second
)

func groupOf(p cluster.Partition) int { return int(p) % groups }

func isCandidate(m *cluster.Map, room, name string) bool {
	return slices.ContainsFunc(protocol.Candidates(m, cluster.PartitionOf(room)), func(n cluster.Node) bool { return n.Name == name })
}

// standing decides, from the progress of repair, where the node may vote.
type standing struct {
	node    *Node
	started time.Time

	ready       [cluster.Partitions]atomic.Bool
	settled     [groups]atomic.Uint64 // the version of the map under which each is
	knowsClaims atomic.Bool           // of all peers
	respread    atomic.Bool           // see awaitRespread
	// joined is the map under which the node joined, if it did so in this life and with no
	// past. Such a newcomer has lost nothing, so it may vote while it fills, which can take hours.
	joined     atomic.Uint64
	allReady   chan struct{}
	progressed chan struct{}

	mu    sync.Mutex
	peers map[string]*progress
}

// progress is how far the node has followed one peer since it started.
type progress struct {
	failed    bool // a round has
	excused   bool // the last one failed for lack of space
	witnessed bool
	claims    bool
	missing   [groups]uint64 // the records that a round has yet to copy
	copied    [groups]bool
	settled   [groups]uint64 // the map under which each was copied, from a peer that wasn't behind
	synced    time.Time      // the node holds all that the peer had then; zero before the first round
}

func newStanding(n *Node) *standing {
	return &standing{
		node: n, started: time.Now(), peers: map[string]*progress{},
		allReady: make(chan struct{}), progressed: make(chan struct{}, 1),
	}
}

func (s *standing) in(p cluster.Partition) protocol.Standing {
	m, settled := s.node.view.Map(), s.settled[groupOf(p)].Load()
	return protocol.Standing{Map: m.Version, Ready: s.isNewcomer() || s.ready[p].Load(), Settled: settled == m.Version, Mended: settled >= m.Lost}
}

// overall is Ready and Mended for all partitions at once. A loss from before the node joined is for the others to mend.
func (s *standing) overall() (ready, mended bool) {
	return s.isNewcomer() || s.isReady(), max(s.leastSettled(), s.joined.Load()) >= s.node.view.Map().Lost
}

func (s *standing) isNewcomer() bool { return s.joined.Load() > 0 }

func (s *standing) isReady() bool {
	select {
	case <-s.allReady:
		return true
	default:
		return false
	}
}

func (s *standing) isSettled(m *cluster.Map) bool { return s.leastSettled() == m.Version }

// leastSettled returns the newest map under which every group has settled.
func (s *standing) leastSettled() uint64 {
	least := s.settled[0].Load()
	for g := range s.settled {
		least = min(least, s.settled[g].Load())
	}
	return least
}

// update records progress with a peer.
func (s *standing) update(name string, change func(*progress)) {
	s.mu.Lock()
	peer := s.peer(name)
	before := *peer
	change(peer)
	same := *peer == before
	if s.mu.Unlock(); !same {
		s.reconsider()
	}
}

func (s *standing) reconsider() {
	select {
	case s.progressed <- struct{}{}:
	default:
	}
}

func (s *standing) peer(name string) *progress {
	if s.peers[name] == nil {
		s.peers[name] = new(progress)
	}
	return s.peers[name]
}

func (s *standing) allPeers(m *cluster.Map, have func(*progress) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(m.Nodes, func(n cluster.Node) bool { return n.Name != s.node.name && !have(s.peer(n.Name)) })
}

func (s *standing) run(ctx context.Context) {
	n := s.node
	saved, _ := loadMeta[uint64](n.store, settledKey) // without it the node only settles anew
	for settledBefore := saved; ; {
		m, changed := n.view.Watch()
		var recheck <-chan time.Time
		if !s.isReady() {
			recheck = time.After(peerPatience / 5)
			if !s.isNewcomer() && s.allPeers(m, func(p *progress) bool { return p.witnessed }) && n.wear.unused() && n.wear.renew() == nil {
				s.joined.Store(m.Version)
			}
			s.knowsClaims.Store(s.allPeers(m, func(p *progress) bool { return p.claims }))
			behind := n.wear.behind.Load()
			if s.markReady(m, behind, s.respread.Load()) {
				s.finishCatchingUp()
			}
		}
		if n.wear.behind.Load() {
			settledBefore, saved = 0, 0
		}
		s.markSettled(m, settledBefore)
		if saved != m.Version && s.isSettled(m) && saveMeta(n.store, settledKey, m.Version) == nil {
			saved = m.Version
		}
		select {
		case <-s.progressed:
		case <-changed:
		case <-recheck:
		case <-ctx.Done():
			return
		}
	}
}

func (s *standing) finishCatchingUp() {
	if err := s.node.wear.renew(); err != nil {
		// The next start takes the node to be behind, which errs on the safe side.
		s.node.log.Warn("can't record that the node has caught up", "error", err)
	}
	s.node.log.Info("caught up", "took", time.Since(s.started))
	close(s.allReady)
}

// markReady reports whether every partition is. Whatever the node acknowledged is
// also on some other candidate, so one that is behind needs to hear them all.
func (s *standing) markReady(m *cluster.Map, behind, respread bool) (all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node.wear.behind.Load() != behind {
		return false
	}
	self, patient := s.node.name, time.Since(s.started) < peerPatience
	// The peers that each group has yet to copy from, and those of them that it may not do without.
	var uncopied, awaited [groups][]string
	for _, node := range m.Nodes {
		peer := s.peer(node.Name)
		for g, copied := range peer.copied {
			if node.Name == self || copied || (peer.excused && !behind) {
				continue
			}
			if uncopied[g] = append(uncopied[g], node.Name); behind || (patient && !peer.failed) {
				awaited[g] = append(awaited[g], node.Name)
			}
		}
	}
	// What it may have forgotten, in a rollback too short for any witness, is then on enough homes without it.
	spared := respread && !behind && m.HomeCount() > m.SaveCount() && !slices.ContainsFunc(m.Nodes, func(n cluster.Node) bool {
		return n.Name != self && !s.peer(n.Name).witnessed
	})
	isReady := func(p cluster.Partition) bool {
		g, spare := groupOf(p), m.SaveCount()-1
		for _, node := range protocol.Candidates(m, p) {
			if slices.Contains(uncopied[g], node.Name) {
				if spare--; spare < 0 || slices.Contains(awaited[g], node.Name) {
					return false
				}
			}
		}
		return !behind || respread || m.IsHome(p, self)
	}
	all = true
	for p := range cluster.Partition(cluster.Partitions) {
		if !s.ready[p].Load() {
			if spared || isReady(p) {
				s.ready[p].Store(true)
			} else {
				all = false
			}
		}
	}
	return all
}

// markSettled finds the groups that have been copied from all nodes but one,
// after those nodes had stopped saving under earlier maps. After the loss of a
// node it takes all of them, since any may hold the only copy.
func (s *standing) markSettled(m *cluster.Map, before uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for g := range s.settled {
		unheard := 0
		for _, node := range m.Nodes {
			if node.Name != s.node.name && s.peer(node.Name).settled[g] != m.Version {
				unheard++
			}
		}
		settled, spare := max(s.settled[g].Load(), before), m.SaveCount()-1
		if settled < m.Lost {
			spare = 0
		}
		if unheard <= spare {
			settled = m.Version
		}
		s.settled[g].Store(settled)
	}
}

func (s *standing) report(status *protocol.NodeStatus) {
	m := s.node.view.Map()
	status.Map, status.Ready, status.Settled = m.Version, s.isReady(), s.isSettled(m)
	status.Lags = map[string]time.Duration{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, node := range m.Nodes {
		if node.Name == s.node.name {
			continue
		}
		lag := time.Since(s.started)
		if synced := s.peer(node.Name).synced; !synced.IsZero() {
			lag = time.Since(synced)
			status.Lags[node.Name] = lag
		}
		status.Lag = max(status.Lag, lag)
		var missing uint64
		for _, records := range s.peer(node.Name).missing {
			missing += records
		}
		status.Missing = max(status.Missing, missing) // peers mostly offer the same records
	}
}
