package diskid

import (
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A disk that is proved intact has all that the node ever acknowledged. The node is then no worse off than one
// that was only paused, and need wait for no round of repair, which in an overload takes minutes.
//
//   - The machine's memory is written before each acknowledgement. So it covers the disk's last life to its end.
//   - A later life, on whatever machine, acknowledges nothing before some peer has answered it. So if every
//     peer has run since that last life, and has been called by no other but this one, there was none.

// NoteLife takes in a peer's call before it is answered, and returns protocol.WitnessReply.IsNextLife.
func (w *Wear) NoteLife(name string, request protocol.WitnessRequest) (isNext bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.hearings[name]
	if h == nil || request.Wear != (protocol.Wear{}) {
		return false
	}
	if len(h.nextLives) < 2 && !slices.Contains(h.nextLives, request.Life) {
		h.nextLives = append(h.nextLives, request.Life)
	}
	return len(h.nextLives) == 1 && request.Life != 0 && h.generation == w.peers[name].Generation
}

// IsIntact reports whether the disk is proved to be as the node's last life left it.
func (w *Wear) IsIntact(m *cluster.Map) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	mayKnowAnother := func(peer cluster.Node) bool { return peer.Name != w.name && !w.contacts[peer.Name].knowsNoOtherLife }
	return w.HadCaughtUp() && w.restart.remembered && !w.behind.Load() && !slices.ContainsFunc(m.Nodes, mayKnowAnother)
}
