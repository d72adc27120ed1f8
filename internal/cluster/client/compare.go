package client

import (
	"context"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// Compare checks records that were given again against those that the nodes hold. The recorder
// acknowledges those that are the same, unless it is to write them, so two domains must hold each.
func (c *Client) Compare(ctx context.Context, request protocol.CompareRequest) (protocol.CompareReply, error) {
	v, err := c.look(ctx, request.Log.Room, whole)
	if err != nil {
		return protocol.CompareReply{}, err
	}
	log := succession.Find(v.logs, request.Log.Replica)
	if log == nil {
		return protocol.CompareReply{}, fmt.Errorf("no log of replica %q", request.Log.Replica)
	}
	reply, err := log.Compare(ctx, roomStore{c, v.room}, request, v.level == everyone)
	if err != nil || request.Filling {
		return reply, err
	}
	same := succession.Between(request.From+history.Pos(reply.Expired), request.From+history.Pos(reply.Same)-1)
	for _, p := range log.Pieces {
		if err := c.secure(ctx, v, request.Log, p.Run, c.scarce(p, same)); err != nil {
			return protocol.CompareReply{}, err
		}
	}
	return reply, nil
}
