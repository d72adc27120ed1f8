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
	own, err := n.beforeWrite()
	if err != nil {
		return nil, err
	}
	return n.afterWrite(own, write())
}

// beforeWrite is the first half of acknowledge. It returns the node's incarnation.
func (n *Node) beforeWrite() (own uint64, _ error) {
	own = n.wear.Incarnations()[n.name]
	if !n.standing.mayAcknowledge() {
		return 0, errUnheard
	}
	return own, nil
}

// afterWrite is the second half, given the write's error.
func (n *Node) afterWrite(own uint64, err error) (protocol.Incarnations, error) {
	n.wear.Note()
	known := n.wear.Incarnations()
	if err == nil && known[n.name] != own {
		err = errUnheard
	}
	return known, err
}
