package liveness

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A node that starts takes each peer's roll before it counts that peer as heard.
// After that it only asks them about the absent, whose excuse or end it may have missed,
// and about the excused, who may have come back to a peer that is at a lower turn.

const rollInterval = 5 * time.Second

// list returns the entries of some sessions, or with none all.
func (r *Roll) list(only []protocol.Session) (roll []protocol.Enrolled) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	add := func(id protocol.Session, s *session) {
		if s != nil && s.enrolled {
			roll = append(roll, s.entry(id, now))
		}
	}
	for _, id := range only {
		add(id, r.sessions[id])
	}
	if len(only) == 0 {
		for id, s := range r.sessions {
			add(id, s)
		}
	}
	return roll
}

// enrol merges entries into the roll.
func (r *Roll) enrol(roll []protocol.Enrolled, hearsay bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, theirs := range roll {
		s := r.session(theirs.Session)
		at := s.touched - max(theirs.For, 0)
		if !s.enrolled {
			s.seat = theirs.About.Seat
		}
		r.noteRegistry(s, theirs.About.Registry)
		if s.first == 0 && !theirs.Turn.Excused() { // it has been silent here for all this life, and the peer knows for how much longer
			s.last = min(s.last, at)
		}
		if hungUp := theirs.HungUp && (s.first == 0 || at > s.met); theirs.Turn > s.turn || (theirs.Turn == s.turn && hungUp) {
			r.setHungUp(s, hungUp)
		}
		s.hearsay = hearsay
		isNews := !s.enrolled || theirs.Turn > s.turn
		r.advance(s, theirs.Turn, at)
		if s.turn == theirs.Turn && s.turn != protocol.Left {
			r.setLapse(s, s.lapse.Merge(theirs.About.Lapse))
		}
		if isNews { // an excuse keeps its age, so that the calls since undo it
			s.learnt = s.learnt.Add(-max(theirs.For, 0))
		}
	}
}

// recall waits again for those that a node has met since their excuse.
func (r *Roll) recall(sessions []protocol.Session, seen []protocol.Sighting, asked time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range min(len(sessions), len(seen)) {
		s, met := r.sessions[sessions[i]], asked.Add(-seen[i].Met)
		if s != nil && seen[i].Met > 0 && s.turn.Excused() && s.turn != protocol.Left && met.After(s.learnt) {
			s.last = max(s.last, r.now()-time.Since(met))
			r.setHungUp(s, false)
			r.advance(s, s.turn+1, s.last)
		}
	}
}

func (r *Roll) listRoll(_ context.Context, _ *wire.Session, only []protocol.Session) ([]protocol.Enrolled, error) {
	return r.list(only), nil
}

func (r *Roll) excuse(ctx context.Context, from *wire.Session, roll []protocol.Enrolled) (protocol.None, error) {
	for _, e := range roll {
		from.NoteChange(trail.WriteOff, "recorder", e.Recorder().Label())
	}
	r.mu.Lock()
	for i, e := range roll {
		if s := r.session(e.Session); e.Turn.Excused() && e.Turn > s.turn {
			roll[i].About.Lapse = r.lapseOf(s)
		}
	}
	r.mu.Unlock()
	r.enrol(roll, false)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaitStored(ctx)
	return protocol.None{}, ctx.Err()
}

// CopyFrom merges a peer's whole roll into this one.
func (r *Roll) CopyFrom(ctx context.Context, peer *wire.Peer) error {
	roll, err := calls.Ask(ctx, peer, protocol.ListRoll, nil)
	r.enrol(roll, false)
	return err
}

// Tend prunes the roll, and asks the peers about the absent.
// sinceAllAnswered returns how long ago the last of a map's nodes was heard.
func (r *Roll) Tend(ctx context.Context, nodes *client.Client, self string, sinceAllAnswered func(*cluster.Map) time.Duration) {
	for apart := time.Now(); wait.For(ctx, rollInterval) == nil; {
		m := nodes.Map()
		away := sinceAllAnswered(m)
		if away > protocol.MaxLag {
			apart = time.Now()
		}
		absent, excused := r.prune(time.Since(apart), away, m.Retention)
		for excused := range slices.Chunk(excused, protocol.MaxBatch) {
			asked := time.Now()
			for _, answer := range client.AskEach(ctx, nodes, m, calls.Patience/2, protocol.Sightings, excused) {
				r.recall(excused, answer.Reply, asked)
			}
		}
		for absent := range slices.Chunk(absent, protocol.MaxBatch) {
			for i, answer := range client.AskEach(ctx, nodes, m, calls.Patience/2, protocol.ListRoll, absent) {
				if m.Nodes[i].Name != self { // or it would confirm its own hearsay
					r.enrol(answer.Reply, false)
				}
			}
		}
	}
}
