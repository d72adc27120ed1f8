package node

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A node that starts takes each peer's roll before it counts that peer as heard.
// After that it only asks them about the absent, whose excuse or end it may have missed,
// and about the excused, who may have come back to a peer that is at a lower turn.

const rollInterval = 5 * time.Second

// list returns the entries of some sessions, or with none all.
func (v *vouches) list(only []protocol.Session) (roll []protocol.Enrolled) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	add := func(id protocol.Session, s *session) {
		if s != nil && s.enrolled {
			roll = append(roll, s.entry(id, now))
		}
	}
	for _, id := range only {
		add(id, v.sessions[id])
	}
	if len(only) == 0 {
		for id, s := range v.sessions {
			add(id, s)
		}
	}
	return roll
}

// enrol merges entries into the roll.
func (v *vouches) enrol(roll []protocol.Enrolled, hearsay bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, theirs := range roll {
		s := v.session(theirs.Session)
		at := s.touched - max(theirs.For, 0)
		if !s.enrolled {
			s.seat = theirs.Seat
		}
		if s.first == 0 && !theirs.Turn.Excused() { // it has been silent here for all this life, and the peer knows for how much longer
			s.last = min(s.last, at)
		}
		if hungUp := theirs.HungUp && (s.first == 0 || at > s.met); theirs.Turn > s.turn || (theirs.Turn == s.turn && hungUp) {
			v.setHungUp(s, hungUp)
		}
		s.hearsay = hearsay
		isNews := !s.enrolled || theirs.Turn > s.turn
		v.advance(s, theirs.Turn, at)
		if isNews { // an excuse keeps its age, so that the calls since undo it
			s.learnt = s.learnt.Add(-max(theirs.For, 0))
		}
	}
}

// recall waits again for those that a node has met since their excuse.
func (v *vouches) recall(sessions []protocol.Session, seen []protocol.Sighting, asked time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i := range min(len(sessions), len(seen)) {
		s, met := v.sessions[sessions[i]], asked.Add(-seen[i].Met)
		if s != nil && seen[i].Met > 0 && s.turn.Excused() && s.turn != protocol.Left && met.After(s.learnt) {
			s.last = max(s.last, v.now()-time.Since(met))
			v.setHungUp(s, false)
			v.advance(s, s.turn+1, s.last)
		}
	}
}

func (n *Node) listRoll(_ context.Context, _ *wire.Session, only []protocol.Session) ([]protocol.Enrolled, error) {
	return n.vouches.list(only), nil
}

func (n *Node) excuse(ctx context.Context, _ *wire.Session, roll []protocol.Enrolled) (protocol.None, error) {
	v := n.vouches
	v.enrol(roll, false)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.awaitStored(ctx)
	return protocol.None{}, ctx.Err()
}

func (n *Node) copyRoll(ctx context.Context, peer *wire.Peer) error {
	roll, err := calls.Ask(ctx, peer, protocol.ListRoll, nil)
	n.vouches.enrol(roll, false)
	return err
}

// tendRoll prunes the roll, and asks the peers about the absent.
func (n *Node) tendRoll(ctx context.Context) {
	for apart := time.Now(); wait.For(ctx, rollInterval) == nil; {
		m := n.view.Map()
		away := n.store.Now().Sub(n.standing.heardSince(m, len(m.Nodes)))
		if away > protocol.MaxLag {
			apart = time.Now()
		}
		absent, excused := n.vouches.prune(time.Since(apart), away)
		for excused := range slices.Chunk(excused, protocol.MaxBatch) {
			asked := time.Now()
			for _, answer := range client.AskEach(ctx, n.cluster, m, calls.Patience/2, protocol.Sightings, excused) {
				n.vouches.recall(excused, answer.Reply, asked)
			}
		}
		for absent := range slices.Chunk(absent, protocol.MaxBatch) {
			for i, answer := range client.AskEach(ctx, n.cluster, m, calls.Patience/2, protocol.ListRoll, absent) {
				if m.Nodes[i].Name != n.name { // or it would confirm its own hearsay
					n.vouches.enrol(answer.Reply, false)
				}
			}
		}
	}
}
