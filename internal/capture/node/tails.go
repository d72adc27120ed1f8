package node

import (
	"context"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func (n *Node) tails(ctx context.Context, from *wire.Session, parts []protocol.Part) ([]protocol.Tail, error) {
	if err := calls.CheckBatch(len(parts), protocol.MaxBatch); err != nil {
		return nil, err
	}
	tails := make([]protocol.Tail, len(parts))
	for i, p := range parts { // each takes a turn of its own, so that a question waits for only one
		turn, release := context.WithCancel(ctx)
		err := n.readers.Admit(turn, from.Context(), schedule.Opening, func(budget int) (_ int, err error) {
			tails[i].Since, tails[i].At, err = n.store.Tail(holdings.RunID(p.Log, p.Epoch), p.From, p.To, budget)
			return 0, err
		})
		release()
		if err != nil {
			return nil, err
		}
	}
	return tails, nil
}
