package liveness

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A recorder that is too old to be served spools all that it is given, and can't call to get on the roll. But it keeps
// trying to connect, and shows its credential each time. So that credential and its address go on the roll for it.
// Nothing tells its end from a pause, so they stay until a seal, or until a recorder takes over there.

// steadyKnocking is for longer than a debugger tries, whose credential may also be one that records.
const steadyKnocking = time.Second

// noteRefusedCall goes by the one call that every recorder keeps making, and no other program does.
func (r *Roll) noteRefusedCall(from wire.Caller, m wire.Method) {
	if m.ID == protocol.Vouch.ID {
		r.noteKnock(from)
	}
}

// noteKnock takes in a connection that was refused for its protocol, or a vouch for its level.
func (r *Roll) noteKnock(from wire.Caller) {
	if from.Role&cluster.RoleRecorder == 0 || from.Role&cluster.RoleNode != 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.session(originOf(from))
	at := max(s.touched-time.Since(from.Began), 1) // its successor's first call may have overtaken the handshake's end
	if s.first == 0 || at-s.last > pokeAbsent {
		s.first = at
	}
	if s.last = max(s.last, at); from.Role&cluster.RoleReader == 0 || s.last-s.first >= steadyKnocking {
		s.hearsay, s.seat.Name = false, "an old recorder at "+from.Host
		r.advance(s, s.turn+s.turn%2, s.touched)
	}
}

// originOf stands for all that call from one address, with credentials of one name.
func originOf(from wire.Caller) protocol.Session {
	return xxh3.HashString128(from.Name + "\x00" + from.Host).Bytes()
}

// excuseKnocker excuses a recorder's origin if it began there, or sent a spool, after the last knock,
// and has left no spool in its folder that could be the knocker's. It needs r.mu.
func (r *Roll) excuseKnocker(heir *session) {
	knocker := r.sessions[heir.origin]
	if knocker == nil || !knocker.awaited() || !heir.inherited || max(heir.first, heir.cleared) <= knocker.last {
		return
	}
	unknown := slices.Clone(heir.unsent)
	for _, s := range r.sessions {
		unknown = slices.DeleteFunc(unknown, func(file uint64) bool { return file != 0 && file == s.seat.File })
	}
	if len(unknown) == 0 {
		r.advance(knocker, knocker.turn.Excuse(), r.now())
	}
}
