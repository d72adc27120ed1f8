package node

import (
	"context"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A recorder that speaks another version of the protocol, as during an upgrade, spools all that it is given, and
// can't call to get on the roll. But it tries to connect at least twice a second, and shows its credential each time.

// noteKnock takes in a connection that was refused for its protocol.
func (v *vouches) noteKnock(from cluster.Identity) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if from.Role&cluster.RoleRecorder != 0 {
		v.knocked = v.now()
	}
}

// expectKnock is for a node that begins to listen. Unless its disk is new, such a recorder may be about to connect.
func (n *Node) expectKnock() {
	if n.wear.atStart != (protocol.Wear{}) {
		n.vouches.noteKnock(cluster.Identity{Role: cluster.RoleRecorder})
	}
}

// awaitKnock reports whether such a recorder is still there after some moment. It needs v.mu, and lets go of it.
func (v *vouches) awaitKnock(ctx context.Context, after moment) bool {
	for v.knocked > 0 && v.knocked < after && v.now()-v.knocked < pokeAbsent && ctx.Err() == nil {
		v.await(ctx, new(session), pokeAbsent/30)
	}
	return v.knocked > after
}
