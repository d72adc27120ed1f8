package liveness

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A roll call does without the last node or zone in the end. So a recorder with no registry that reaches only
// those is passed on to the others, until as many nodes have it on their rolls as would save a record.

// newcomersGrace lets a new recorder reach the other nodes by itself, as nearly all do.
const newcomersGrace = 200 * time.Millisecond

// noteNewcomer is for a session's first call in this life. It needs r.mu.
func (r *Roll) noteNewcomer(s *session) {
	r.newcomers[s.id] = true
	select {
	case r.anyNewcomer <- struct{}{}:
	default:
	}
}

// unshared lists the newcomers that may still have to be passed on, and forgets the rest.
func (r *Roll) unshared(shared []protocol.Session) (sessions []protocol.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range shared {
		delete(r.newcomers, id)
	}
	for id := range r.newcomers {
		if s := r.sessions[id]; s == nil || !s.awaited() || s.seat.Registry != 0 {
			delete(r.newcomers, id)
		} else {
			sessions = append(sessions, id)
		}
	}
	return sessions
}

// ShareNewcomers passes them on until ctx ends.
func (r *Roll) ShareNewcomers(ctx context.Context, nodes *client.Client) {
	var again <-chan time.Time
	for {
		select {
		case <-r.anyNewcomer:
		case <-again:
		case <-ctx.Done():
			return
		}
		if wait.For(ctx, newcomersGrace) != nil {
			return
		}
		var shared []protocol.Session
		for batch := range slices.Chunk(r.unshared(nil), protocol.MaxBatch/2) { // which fits in a request with the longest names
			shared = append(shared, r.share(ctx, nodes, batch)...)
		}
		if again = nil; len(r.unshared(shared)) > 0 {
			again = time.After(time.Second)
		}
	}
}

// share returns those of some sessions that enough nodes knew already, and tells all of the rest.
func (r *Roll) share(ctx context.Context, nodes *client.Client, sessions []protocol.Session) (known []protocol.Session) {
	m := nodes.Map()
	if m.Level < protocol.EnrolLevel {
		return sessions
	}
	knowers := map[protocol.Session][]cluster.Node{}
	for i, answer := range client.AskEach(ctx, nodes, m, calls.Patience/2, protocol.ListRoll, sessions) {
		for _, e := range answer.Reply {
			knowers[e.Session] = append(knowers[e.Session], m.Nodes[i])
		}
	}
	var rest []protocol.Session
	for _, id := range sessions {
		if m.MaySave(knowers[id]) {
			known = append(known, id)
		} else {
			rest = append(rest, id)
		}
	}
	if len(rest) > 0 {
		client.AskEach(ctx, nodes, m, calls.Patience/2, protocol.Enrol, r.list(rest)) // the next look shows who has missed it
	}
	return known
}

// takeNewcomers answers protocol.Enrol.
func (r *Roll) takeNewcomers(_ context.Context, _ *wire.Session, roll []protocol.Enrolled) (protocol.None, error) {
	r.enrol(roll, false)
	return protocol.None{}, nil
}
