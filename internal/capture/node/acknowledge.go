package node

import (
	"errors"

	"example.com/splitpoint/internal/cluster/protocol"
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
