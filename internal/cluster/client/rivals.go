package client

import (
	"context"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// settleRivals marks the logs that two writers have forked.
func (c *Client) settleRivals(ctx context.Context, v *view) error {
	for _, log := range v.logs {
		for _, rival := range log.Rivals {
			if rival.To <= log.Expired {
				continue
			}
			same, err := c.sameChain(ctx, v.room, log, rival)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil || !same {
				log.Fork(rival)
			}
		}
	}
	return nil
}

// sameChain reports whether a rival's records are the log's own, sent twice.
func (c *Client) sameChain(ctx context.Context, room string, log *succession.Log, rival succession.Piece) (same bool, err error) {
	for _, p := range log.Pieces {
		if p.Positions().Has(rival.To) {
			id := protocol.LogID{Room: room, Replica: log.Replica}
			err = c.eachSpan(ctx, id, p.Run, succession.Between(rival.To, rival.To), func(s *history.Span) error {
				same = s.Chain == rival.Run.Last.Chain
				return nil
			})
		}
	}
	return same, err
}
