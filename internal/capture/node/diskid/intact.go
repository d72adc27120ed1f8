package diskid

import (
	"context"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A disk that is proved intact has all that the node ever acknowledged. The node is then no worse off than one
// that was only paused, and need wait for no round of repair, which in an overload takes minutes.
//
//   - The machine's memory is written before each acknowledgement. So it covers the disk's last life to its end.
//     So does a peer to which that life has shown its last wear, as it stopped.
//   - A later life, on whatever machine, acknowledges nothing before some peer has answered it. So if every
//     peer has run since that last life, and has been called by no other but this one, there was none.

// NoteLife takes in a peer's call before it is answered, and returns protocol.WitnessReply's IsNextLife and HeardItsLast.
func (w *Wear) NoteLife(name string, request protocol.WitnessRequest, most protocol.Wear) (isNext, heardItsLast bool) {
	if request.IsLast {
		w.meet(name, func(c *contact) { c.lastShown = request.Wear })
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.hearings[name]
	if h == nil || request.Wear != (protocol.Wear{}) {
		return false, false
	}
	if len(h.nextLives) < 2 && !slices.Contains(h.nextLives, request.Life) {
		h.nextLives = append(h.nextLives, request.Life)
	}
	last := w.contacts[name].lastShown
	isNext = len(h.nextLives) == 1 && request.Life != 0 && h.generation == most.Generation
	return isNext, isNext && last.Generation == most.Generation && !most.Less(last)
}

// ShowLast tells a peer the wear with which this life ends. It must acknowledge nothing more.
func (w *Wear) ShowLast(ctx context.Context, peer *wire.Peer) error {
	shown := w.Shown(peer.Name())
	_, err := protocol.Witness.Call(ctx, peer, protocol.WitnessRequest{Wear: shown, Life: w.life, IsLast: shown != protocol.Wear{}})
	return err
}

// IsIntact reports whether the disk is proved to be as the node's last life left it.
func (w *Wear) IsIntact(m *cluster.Map) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	mayKnowAnother := func(peer cluster.Node) bool { return peer.Name != w.name && !w.contacts[peer.Name].knowsNoOtherLife }
	knowsTheEnd := w.restart.remembered || slices.ContainsFunc(m.Nodes, func(peer cluster.Node) bool { return w.contacts[peer.Name].heardTheLast })
	return w.HadCaughtUp() && knowsTheEnd && !w.behind.Load() && !slices.ContainsFunc(m.Nodes, mayKnowAnother)
}
