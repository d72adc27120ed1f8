package node

import (
	"context"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// The roll is kept in memory, so a node that starts takes each peer's before it counts that peer as heard.

func (n *Node) listRoll(context.Context, *wire.Session, protocol.None) (roll []protocol.Enrolled, _ error) {
	v := n.vouches
	v.mu.Lock()
	defer v.mu.Unlock()
	v.excuseSucceeded()
	now := v.now()
	for id, s := range v.sessions {
		if s.first > 0 {
			roll = append(roll, protocol.Enrolled{Session: id, Spool: s.spool, Idle: now - s.touched, Excused: s.excused})
		}
	}
	return roll, nil
}

// copyRoll adds the sessions that have not called this node. Each is forgotten when the peer forgets it.
func (n *Node) copyRoll(ctx context.Context, peer *wire.Peer) error {
	roll, err := ask(ctx, peer, protocol.ListRoll, protocol.None{})
	v := n.vouches
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, theirs := range roll {
		s := v.sessions[theirs.Session]
		if s == nil {
			s = v.session(theirs.Session)
			s.touched -= theirs.Idle
		}
		if s.first == 0 { // it came before any that calls in this life
			s.first, s.last, s.spool = 1, 1, theirs.Spool
		}
		s.excused = s.excused || (theirs.Excused && s.connection == nil)
	}
	return err
}
