package node

import (
	"context"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// absentFor is how long a node remembers a recorder that has gone, unless that has left logs open.
const absentFor = 10 * time.Minute

// attendance is what a roll call needs to know of a session.
type attendance struct {
	first, last moment // its calls
	spool       uint64 // as in protocol.VouchRequest
	inherited   bool   // likewise
	left        bool   // it has taken leave
	behind      int    // the partitions that its last vouch left out
	excused     bool   // it has nothing more to bring
}

func (a *attendance) note(request *protocol.VouchRequest, now moment) {
	if a.last = now; a.first == 0 {
		a.first = now
	}
	a.left = a.left || request.Leaving // a call that was under way may come after that one
	a.spool, a.inherited, a.excused, a.behind = request.Spool, request.Inherited, a.left, len(request.Behind)
}

// excuseSucceeded excuses the sessions whose spools a later one has sent. It needs v.mu.
func (v *vouches) excuseSucceeded() {
	heirs := map[uint64]*session{}
	for _, s := range v.sessions {
		if heir := heirs[s.spool]; s.spool != 0 && s.inherited && (heir == nil || s.first > heir.first) {
			heirs[s.spool] = s
		}
	}
	for _, s := range v.sessions {
		// One that shares its heir's connection is the same recorder, under an earlier name.
		if heir := heirs[s.spool]; heir != nil && heir.first > s.last && (!s.connected() || s.connection == heir.connection) {
			s.excused = true
		}
	}
}

// excuseSealed takes an operator's word that a run's recorder is gone for good.
func (v *vouches) excuseSealed(run *protocol.Run) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.sessions[run.Claim.Session]; s != nil && run.Claim.Sealed && !s.connected() {
		s.excused = true
	}
}

func (n *Node) roll(ctx context.Context, _ *wire.Session, partition cluster.Partition) (reply protocol.RollReply, err error) {
	v := n.vouches
	v.mu.Lock()
	defer v.mu.Unlock()
	v.excuseSucceeded()
	called, roll := v.now(), map[protocol.Session]*session{}
	for id, s := range v.sessions {
		if s.first > 0 {
			roll[id], s.poked = s, called
			s.announce()
		}
	}
	for id, s := range roll {
		// One that is behind in every partition waits for its host's input. It answers, so the nodes know its runs.
		answered := func() bool {
			return s.excused || s.proofFor(&partition).vouched > called || (s.vouched > called && s.behind == cluster.Partitions)
		}
		for !answered() && ctx.Err() == nil {
			now := v.now()
			if gone := now-called >= pokeAbsent || now-s.last > protocol.MaxLag; now-called >= protocol.MaxLag || (gone && !s.connected()) {
				break
			}
			v.await(ctx, s, pokeAbsent/6)
		}
		if answered() {
			reply.Present = append(reply.Present, id)
		} else {
			reply.Absent = append(reply.Absent, id)
		}
	}
	return reply, ctx.Err()
}
