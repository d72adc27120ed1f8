package node

import (
	"context"
	"errors"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

var errUnheard = errors.New("the node acknowledges nothing until it has heard from its peers")

// acknowledge makes a write, and returns what its acknowledgement has to carry.
//
// A peer that has lost its disk tells this node of its new incarnation before it copies
// from here. So either it gets the write, or the writer learns that the peer's own copy is gone.
func (n *Node) acknowledge(write func() error) (protocol.Incarnations, error) {
	own := n.wear.Incarnations()[n.name]
	if !n.standing.mayAcknowledge() {
		return nil, errUnheard
	}
	err := write()
	n.wear.Note()
	known := n.wear.Incarnations()
	if err == nil && known[n.name] != own {
		err = errUnheard
	}
	return known, err
}

func (n *Node) witness(_ context.Context, from *wire.Session, shown protocol.Wear) (protocol.WitnessReply, error) {
	most, err := n.wear.Witness(from.Name, shown)
	if n.folder.Unproven() {
		return protocol.WitnessReply{Most: protocol.Wear{Commits: min(most.Generation, 1)}, Unfilled: true, Unproven: true}, err
	}
	return protocol.WitnessReply{Most: most, Incarnations: n.wear.Incarnations(), Unfilled: !n.speaksForThePast()}, err
}

// speaksForThePast reports whether a peer with an empty disk may go by this node's word that it never had another,
// and so do without one node. Before it has joined, a node with no past may itself have lost its disk.
// So a cluster begins only once one node has heard all the others.
func (n *Node) speaksForThePast() bool {
	if n.wear.Unused() && !n.standing.isNewcomer() {
		return false
	}
	return n.standing.filled.Load() && !n.wear.Behind()
}
