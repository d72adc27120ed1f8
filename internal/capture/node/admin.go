package node

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// beginWithin is how long a node's folder stands for its admin's word that the cluster is new. Later,
// empty nodes may as well be the remains of one that has grown by others which they can't reach.
const beginWithin = 24 * time.Hour

// isUnbegun is protocol.NodeStatus.Unbegun.
func (s *standing) isUnbegun() bool {
	w := s.node.wear
	return !s.mayBegin.Load() && !s.isNewcomer() && !w.HasFilledWitness() && w.Unused()
}

// compareFounding takes the founding that a client knows of. It returns the node's, for as long as empty nodes may begin anew.
func (n *Node) compareFounding(known int64) int64 {
	if voted := n.firstVote(); !voted.IsZero() {
		known = min(cmp.Or(known, math.MaxInt64), voted.Add(adminsClockSlack).UnixMicro())
	}
	own, err := n.wear.CompareFounding(known)
	if err != nil {
		n.log.Debug("can't record that records may have been lost", "error", err)
	}
	if n.now().Sub(time.UnixMicro(own)) > beginWithin {
		return 0
	}
	return own
}

const (
	// initTakes bounds the time between the credentials that `init` issues.
	initTakes = time.Minute
	// adminsClockSlack is how far an admin's clock may be behind those of all nodes, and cause no false alarm.
	adminsClockSlack = 10 * time.Minute
)

// firstVote returns a time by which the cluster had begun, or zero. A credential is listed only by `init`, or by a vote
// of the nodes. So the map in its file speaks for a client that has never called.
func (n *Node) firstVote() time.Time {
	if own := n.view.Config().Issued; !own.IsZero() {
		for _, c := range n.view.Map().Credentials {
			if c.Issued.Sub(own) > initTakes {
				return c.Issued
			}
		}
	}
	return time.Time{}
}

func (n *Node) begin(context.Context, *wire.Session, protocol.None) (protocol.None, error) {
	n.standing.mayBegin.Store(true)
	n.standing.reconsider()
	return protocol.None{}, nil
}

func (n *Node) confirm(_ context.Context, _ *wire.Session, word protocol.Confirmation) (protocol.None, error) {
	if !n.standing.IsReady() {
		return protocol.None{}, errors.New("the node has yet to catch up")
	}
	return protocol.None{}, n.wear.Confirm(word)
}
