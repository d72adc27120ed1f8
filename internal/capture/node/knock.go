package node

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A recorder that speaks another version of the protocol, as during an upgrade, spools all that it is given, and
// can't call to get on the roll. But it tries to connect at least twice a second, and shows its credential each time.
// Nothing tells its end from a pause or a cut, so its origin goes on the roll for it, until a recorder takes over there.

// steadyKnocking is for longer than a debugger tries, whose credential may also be one that records.
const steadyKnocking = time.Second

// originOf stands for all that call from one address, with credentials of one name.
func originOf(c wire.Caller) protocol.Session {
	return xxh3.HashString128(c.Name + "\x00" + c.Host).Bytes()
}

// noteKnock takes in a connection that was refused for its protocol.
func (v *vouches) noteKnock(from wire.Caller) {
	if from.Role&cluster.RoleRecorder == 0 {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.session(originOf(from))
	v.knocked = s.touched
	at := max(s.touched-time.Since(from.Began), 1) // its successor's first call may have overtaken the handshake's end
	if s.first == 0 || at-s.last > pokeAbsent {
		s.first = at
	}
	if s.last = max(s.last, at); from.Role&cluster.RoleReader == 0 || s.last-s.first >= steadyKnocking {
		s.hearsay = false
		v.advance(s, s.turn+s.turn%2, s.touched)
	}
}

// tookOver reports whether a recorder began at an origin, or sent a spool there, after the last knock from there,
// and has left no spool in its folder that could be the knocker's. It needs v.mu.
func (v *vouches) tookOver(heir *session, origin protocol.Session) bool {
	if heir.origin != origin || !heir.inherited || max(heir.first, heir.cleared) <= v.sessions[origin].last {
		return false
	}
	unknown := slices.Clone(heir.unsent)
	for _, s := range v.sessions {
		unknown = slices.DeleteFunc(unknown, func(file uint64) bool { return file != 0 && file == s.seat.File })
	}
	return len(unknown) == 0
}

// expectKnock is for a node that begins to listen. Unless its disk is new, such a recorder may be about to connect.
func (n *Node) expectKnock() {
	v := n.vouches
	v.mu.Lock()
	defer v.mu.Unlock()
	if n.wear.atStart != (protocol.Wear{}) {
		v.knocked = v.now()
	}
}

// awaitKnock reports whether such a recorder is still there after some moment. It needs v.mu, and lets go of it.
func (v *vouches) awaitKnock(ctx context.Context, after moment) bool {
	for v.knocked > 0 && v.knocked < after && v.now()-v.knocked < pokeAbsent && ctx.Err() == nil {
		v.await(ctx, new(session), pokeAbsent/30)
	}
	return v.knocked > after
}
