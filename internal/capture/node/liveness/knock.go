package liveness

import (
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/cluster"
)

// A recorder that speaks another protocol spools all that it is given, and can't call to get on the roll. But it keeps
// trying to connect, and shows its credential each time. So that credential and its address go on the roll for it.
// Nothing tells its end from a pause, or one such recorder from its neighbour, so only a seal excuses them.

// steadyKnocking is for longer than a debugger tries, whose credential may also be one that records.
const steadyKnocking = time.Second

// noteKnock takes in a connection that was refused for its protocol.
func (r *Roll) noteKnock(from cluster.Identity, host string) {
	if from.Role&cluster.RoleRecorder == 0 || from.Role&cluster.RoleNode != 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.session(xxh3.HashString128(from.Name + "\x00" + host).Bytes())
	if s.first == 0 || s.touched-s.last > pokeAbsent {
		s.first = s.touched
	}
	if s.last = s.touched; from.Role&cluster.RoleReader == 0 || s.last-s.first >= steadyKnocking {
		s.hearsay, s.seat.Name = false, "an old recorder at "+host
		r.advance(s, s.turn+s.turn%2, s.touched)
	}
}
