package liveness

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A kill closes all of a recorder's connections at once. A proxy may close some, and the recorder gives up those on
// which it hears nothing. So it has hung up only if most nodes, or all but a zone, have seen its connections close since any last met it,
// and no node that met it about as lately has been left with an open or silent one.
// One that is killed soon after its first call may have yet to reach most nodes, so only those that met it count, if they are two or more.

const (
	// A recorder echoes a token sooner than hangUpWithin, and one that is cut off waits longer before it gives up a connection.
	hangUpWithin = maxVouchInterval + 2*time.Second
	// The nodes compare what they saw every witnessInterval, and one that answers within witnessPatience has a say.
	witnessInterval, witnessPatience = 100 * time.Millisecond, 750 * time.Millisecond
)

// noteClosed takes in the end of a connection on which a session has called.
func (r *Roll) noteClosed(s *session, from *wire.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := r.now(); {
	case s.connection != from.Context() || s.turn.Excused():
	case now-s.met > hangUpWithin: // its last call may have waited as long, in a paused node's socket
		s.last = s.met
	case from.HungUp():
		s.closed = now
		select {
		case r.closes <- struct{}{}:
		default:
		}
	}
}

// isStuck reports whether a session has long said that it is behind in a partition where no opening of its has come since.
// It may then hold a run that no node knows, and that is older than capture may lag, so the node is no witness of its kill.
func (s *session) isStuck() bool {
	return !s.waits && slices.ContainsFunc(s.apart, func(p straggler) bool { return s.last-max(p.vouched, p.opened, s.first) > protocol.MaxLag })
}

// NoteOpenings takes in those of some claims that name their recorders.
func (r *Roll) NoteOpenings(claims []protocol.LogClaim) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range claims {
		if s := r.sessions[claims[i].Claim.Session]; s != nil && len(s.apart) > 0 {
			if p := s.stragglerIn(cluster.PartitionOf(claims[i].Log.Room)); p != nil {
				p.opened = r.now()
			}
		}
	}
}

func (r *Roll) sightings(_ context.Context, _ *wire.Session, sessions []protocol.Session) ([]protocol.Sighting, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, seen := r.now(), make([]protocol.Sighting, len(sessions))
	for i, id := range sessions {
		if s := r.sessions[id]; s != nil && s.met > 0 && (s.closed == 0 || !s.isStuck()) {
			if seen[i].Met = now - s.met; s.closed > 0 {
				seen[i].Closed = now - s.closed
			}
		}
	}
	return seen, calls.CheckBatch(len(sessions), protocol.MaxBatch)
}

// closing is the end of a session's connection to this node.
type closing struct {
	session protocol.Session
	at      moment
}

// testimony is what each node has said of a closing, by name. A node that stops answering is held to its last word.
// Roll.mu guards it.
type testimony map[string]sighted

// sighted is a protocol.Sighting by this node's clock.
type sighted struct{ asked, met, closed time.Time }

// add takes in a node's word, unless it has answered a later question already.
func (t testimony) add(node string, asked time.Time, seen protocol.Sighting) {
	if seen.Met <= 0 || t[node].asked.After(asked) {
		return
	}
	s := sighted{asked: asked, met: asked.Add(-seen.Met)}
	if seen.Closed > 0 {
		s.closed = asked.Add(-seen.Closed)
	}
	t[node] = s
}

// showsKill applies the rule above, where so many nodes count.
func (t testimony) showsKill(m *cluster.Map, nodes int) bool {
	var lastMet time.Time
	for _, s := range t {
		if s.met.After(lastMet) {
			lastMet = s.met
		}
	}
	var witnesses []string
	for name, s := range t {
		if s.closed.IsZero() && lastMet.Sub(s.met) <= hangUpWithin {
			return false
		} else if !s.closed.IsZero() && lastMet.Sub(s.closed) <= witnessPatience { // as much as answers may be apart
			witnesses = append(witnesses, name)
		}
	}
	return len(witnesses) > nodes/2 || m.IsQuorum(cluster.Among(m.Nodes, witnesses...))
}

// WatchHangUps asks the peers about each closing for a while. Later the node that would have objected might have forgotten.
// Hearings overlap: while one waits for a paused node, a witness of the next closing may be lost.
func (r *Roll) WatchHangUps(ctx context.Context, nodes *client.Client) {
	var hearings sync.WaitGroup
	defer hearings.Wait()
	for heard := map[closing]testimony{}; ; {
		if len(heard) == 0 {
			select {
			case <-r.closes:
			case <-ctx.Done():
			}
		}
		if wait.For(ctx, witnessInterval) != nil {
			return
		}
		open := r.unexplained(heard)
		heard = open
		for batch := range slices.Chunk(slices.Collect(maps.Keys(open)), protocol.MaxBatch) {
			hearings.Go(func() { r.hearWitnesses(ctx, nodes, batch, open) })
		}
	}
}

// unexplained lists the recent closings that aren't known to be kills, with what has been heard of them.
func (r *Roll) unexplained(heard map[closing]testimony) map[closing]testimony {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, open := r.now(), map[closing]testimony{}
	for id, s := range r.sessions {
		if c := (closing{id, s.closed}); s.closed > 0 && now-s.closed <= hangUpWithin && !s.hungUp && !s.turn.Excused() {
			if open[c] = heard[c]; open[c] == nil {
				open[c] = testimony{}
			}
		}
	}
	return open
}

func (r *Roll) hearWitnesses(ctx context.Context, nodes *client.Client, closings []closing, heard map[closing]testimony) {
	sessions := make([]protocol.Session, len(closings))
	for i, c := range closings {
		sessions[i] = c.session
	}
	m, asked := nodes.Map(), time.Now()
	answers := client.AskEach(ctx, nodes, m, witnessPatience, protocol.Sightings, sessions)
	r.mu.Lock()
	defer r.mu.Unlock()
	for k, answer := range answers {
		for i, seen := range answer.Reply[:min(len(answer.Reply), len(closings))] {
			heard[closings[i]].add(m.Nodes[k].Name, asked, seen)
		}
	}
	for _, c := range closings {
		s, count := r.sessions[c.session], len(m.Nodes)
		if s == nil || s.closed != c.at {
			continue
		}
		if s.turned == s.first && s.closed-s.first <= protocol.MaxLag { // neither its roll nor a peer's had it before
			count = min(count, max(len(heard[c]), 2))
		}
		if heard[c].showsKill(m, count) {
			r.setHungUp(s, true)
		}
	}
}
