package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// Compare checks records that were given again against those that the nodes hold. The recorder acknowledges
// those that are the same, unless it is to write them, so two domains must hold each for a whole retention more.
// Where they meet damage, it fails for as long as that may pass.
func (c *Client) Compare(ctx context.Context, request protocol.CompareRequest, mayPass func(protocol.LogID) bool) (protocol.CompareReply, error) {
	v, log, err := c.lookAtLog(ctx, request.Log)
	if err != nil {
		return protocol.CompareReply{}, err
	}
	reply, renewals, err := c.compare(ctx, v, log, request, mayPass)
	if err != nil || len(renewals) == 0 {
		return reply, err
	}
	if isAllKept, err := c.renew(ctx, renewals); err != nil {
		return protocol.CompareReply{}, err
	} else if isAllKept {
		return reply, nil
	}
	if v, log, err = c.lookAtLog(ctx, request.Log); err != nil {
		return protocol.CompareReply{}, err
	}
	reply, _, err = c.compare(ctx, v, log, request, mayPass) // some may have expired meanwhile
	return reply, err
}

// renew saves one log's renewals, and reports whether the answers show that none of its records had expired by then.
func (c *Client) renew(ctx context.Context, renewals []protocol.LogClaim) (isAllKept bool, _ error) {
	last := renewals[max(len(renewals)-protocol.MaxBatch, 0):]
	if err := c.PutClaims(ctx, renewals[:len(renewals)-len(last)]); err != nil {
		return false, err
	}
	last[0].Since = 0 // so that its answers have the whole log
	results, err := c.putClaims(ctx, last, whole, stored)
	if err = cmp.Or(err, checkSaved(results)); err != nil {
		return false, err
	}
	v := results[0].view
	return v.level >= whole && !slices.ContainsFunc(v.logs[0].Runs, func(r *succession.Run) bool { return r.ExpiredAnywhere() > 0 }), nil
}

func (c *Client) lookAtLog(ctx context.Context, id protocol.LogID) (*view, *succession.Log, error) {
	v, err := c.lookAfresh(ctx, id.Room, whole)
	if err != nil {
		return nil, nil, err
	}
	log := succession.Find(v.logs, id.Replica)
	if log == nil {
		return nil, nil, fmt.Errorf("no log of replica %q", id.Replica)
	}
	return v, log, nil
}

// compare also returns the renewals that its reply still needs.
func (c *Client) compare(ctx context.Context, v *view, log *succession.Log, request protocol.CompareRequest, mayPass func(protocol.LogID) bool) (_ protocol.CompareReply, renewals []protocol.LogClaim, _ error) {
	reply, err := log.Compare(ctx, roomStore{c, v.room}, request, v.level == everyone)
	if err != nil || request.Filling {
		return reply, nil, err
	}
	if reply.InGap && log.IsDamagedAt(request.From+history.Pos(reply.Same)) && mayPass(request.Log) {
		return protocol.CompareReply{}, nil, fmt.Errorf("%w: no copy of a record can be read for now", source.ErrUnavailable)
	}
	at := protocol.RenewalTime(time.Now(), c.Map().Retention)
	same := succession.Between(request.From+history.Pos(reply.Expired), request.From+history.Pos(reply.Same)-1)
	for _, p := range log.Pieces { // a node takes no copy of what it has expired
		if lapsed := c.scarce(p, same).Intersect(succession.Between(1, p.Run.ExpiredAnywhere())); len(lapsed) > 0 {
			last := lapsed[len(lapsed)-1].To + p.Move.By
			reply.Expired, same = int(last+1-request.From), same.Without(succession.Between(1, last))
		}
	}
	for _, p := range log.Pieces {
		if err := c.secure(ctx, v, request.Log, p.Run, c.scarce(p, same)); err != nil {
			return protocol.CompareReply{}, nil, err
		}
	}
	if len(same) == 0 {
		return reply, nil, nil
	}
	for _, renewal := range log.Renewals(same[0].From, at) {
		if !c.isSaved(v, request.Log.Replica, renewal) {
			renewals = append(renewals, protocol.LogClaim{Log: request.Log, Claim: renewal, Since: protocol.NoRuns})
		}
	}
	return reply, renewals, nil
}

// isSaved reports whether the nodes that have a claim suffice to save it.
func (c *Client) isSaved(v *view, replica string, claim protocol.Claim) bool {
	m := c.Map()
	return m.MaySave(slices.DeleteFunc(slices.Clone(m.Nodes), func(node cluster.Node) bool {
		return !slices.ContainsFunc(v.answers, func(a succession.Answer) bool {
			return a.Node == node.Name && slices.ContainsFunc(a.Logs, func(log protocol.Log) bool {
				run := log.Run(claim.Epoch)
				return log.Replica == replica && run != nil && run.Claim.Includes(claim)
			})
		})
	}))
}
