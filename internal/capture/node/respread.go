package node

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

// awaitRespread has all the other nodes repair each other, and notes when they
// have done so since this one started. Whatever it had acknowledged was on one of
// them too, and so is then on all its other homes. A node that has merely restarted
// needs no more than that to vote. One that is behind needs it for what had spilled to it,
// and counts from when they all knew of its incarnation.
func (s *standing) awaitRespread(ctx context.Context) {
	for ok := true; ok && !s.isReady(); ok = wait.For(ctx, peerPatience/10) == nil {
		m := s.node.view.Map()
		wanted := &spell{s.term(m), s.started}
		if done := s.respread.Load(); done != nil && done.term == wanted.term {
			continue
		}
		if told := s.told.Load(); wanted.reborn {
			if told == nil || told.term != wanted.term {
				continue
			}
			wanted = told
		}
		if s.askIfRespread(ctx, m, time.Since(wanted.since)) {
			s.respread.Store(wanted)
			s.reconsider()
		}
	}
}

func (s *standing) askIfRespread(ctx context.Context, m *cluster.Map, running time.Duration) bool {
	others := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return n.Name == s.node.name })
	for i, answer := range client.AskEach(ctx, s.node.cluster, &cluster.Map{Nodes: others}, peerPatience, protocol.Hurry, running) {
		if answer.Err != nil || answer.Reply.Map != m.Version {
			return false
		}
		for _, other := range others {
			if lag, known := answer.Reply.Lags[other.Name]; other.Name != others[i].Name && (!known || lag >= running) {
				return false
			}
		}
	}
	return true
}
