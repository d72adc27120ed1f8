package client

import (
	"context"
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

var errDiffers = errors.New("differs")

// Compare checks records that were given again against those that are saved.
func (c *Client) Compare(ctx context.Context, request protocol.CompareRequest) (protocol.CompareReply, error) {
	v, err := c.look(ctx, request.Log.Room, whole)
	if err != nil {
		return protocol.CompareReply{}, err
	}
	log := succession.Find(v.logs, request.Log.Replica)
	if log == nil {
		return protocol.CompareReply{}, fmt.Errorf("no log of replica %q", request.Log.Replica)
	}
	from, to := max(request.From, log.Expired+1), request.From+history.Pos(len(request.Digests))-1
	reply := protocol.CompareReply{Same: len(request.Digests)}
	for _, m := range log.Missing(v.level == everyone) {
		if m.Reason != source.Unavailable && m.To >= from && m.From <= to {
			to = max(m.From, from) - 1
			reply = protocol.CompareReply{Same: int(to + 1 - request.From), InGap: true}
		}
	}
	var content []byte
	err = c.eachRecord(ctx, v, log.Replica, succession.Between(from, to), func(r *history.Record) error {
		index := int(r.Pos - request.From)
		if content = r.AppendContent(content[:0]); protocol.DigestOf(content) != request.Digests[index] {
			reply = protocol.CompareReply{Same: index}
			return errDiffers
		}
		return nil
	})
	if errors.Is(err, errDiffers) {
		err = nil
	}
	return reply, err
}
