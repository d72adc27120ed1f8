package node

import "example.com/splitpoint/internal/cluster/protocol"

// arrivals is protocol.HeadReply.Arrivals.
func (n *Node) arrivals(room string) (arrivals []protocol.Arrival) {
	for _, a := range n.store.LastArrivals(room) {
		arrivals = append(arrivals, protocol.Arrival{Replica: a.Run.Replica, Epoch: a.Run.Epoch, Pos: a.Pos, Ago: a.Ago})
	}
	return arrivals
}
