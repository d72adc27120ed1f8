package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

// tailReaders bounds the logs whose tails one Open works out at a time.
const tailReaders = 32

// claimed is the result of putting one claim.
type claimed struct {
	protocol.Outcome
	view    *view // of that log alone
	answers []succession.Answer
}

// admit waits for the turn of a call about so many logs. When a whole fleet
// starts at once, calls that all ran together would all time out, be made again,
// and never end. One that waits here costs nothing, also if it is cancelled.
func (c *Client) admit(ctx context.Context, logs int) (done func(), err error) {
	weight := int64(min(logs, protocol.MaxBatch))
	if err := c.coordinating.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { c.coordinating.Release(weight) }), nil
}

// putClaims saves claims on their candidates.
func (c *Client) putClaims(ctx context.Context, claims []protocol.LogClaim, want, accept level) ([]claimed, error) {
	p := poll{rooms: make([]string, len(claims)), want: want, accept: accept, writes: true}
	for i := range claims {
		p.rooms[i] = claims[i].Log.Room
	}
	p.ask = func(ctx context.Context, node *wire.Peer, indexes []int) ([]protocol.Holding, error) {
		return protocol.PutClaims.Call(ctx, node, pick(claims, indexes))
	}
	tallies, err := p.run(ctx, c)
	if err != nil {
		return nil, err
	}
	results := make([]claimed, len(claims))
	for i, t := range tallies {
		r := &results[i]
		r.view, r.answers = &view{room: p.rooms[i], logs: succession.Resolve(t.answers), level: t.level}, t.answers
		if logs := r.view.logs; len(logs) > 0 && logs[0].Newest().Epoch > claims[i].Claim.Epoch {
			r.Later = logs[0].Newest().Epoch
		} else if t.level < accept || len(logs) == 0 {
			r.Retry = t.err().Error()
		}
	}
	return results, nil
}

// Declare saves what writers say about their runs.
func (c *Client) Declare(ctx context.Context, request protocol.DeclareRequest) (protocol.DeclareReply, error) {
	done, err := c.admit(ctx, len(request.Logs))
	if err != nil {
		return protocol.DeclareReply{}, err
	}
	defer done()
	claims := make([]protocol.LogClaim, len(request.Logs))
	for i, d := range request.Logs {
		claims[i] = protocol.LogClaim{Log: d.Log, Claim: protocol.Claim{Epoch: d.Epoch, Base: d.Base, End: d.End, Closed: d.Closed}}
	}
	results, err := c.putClaims(ctx, claims, stored, stored)
	var reply protocol.DeclareReply
	for _, r := range results {
		reply.Logs = append(reply.Logs, r.Outcome)
	}
	return reply, err
}

// Open fences the logs' earlier writers, and finds where each log stands.
func (c *Client) Open(ctx context.Context, request protocol.OpenRequest) (protocol.OpenReply, error) {
	reply := protocol.OpenReply{Logs: make([]protocol.Opened, len(request.Logs))}
	var readers errgroup.Group
	readers.SetLimit(tailReaders)
	done, err := c.admit(ctx, len(request.Logs))
	if err != nil {
		return reply, err
	}
	defer done()
	spent, contested, err := c.screen(ctx, request, reply.Logs)
	if err != nil {
		return reply, err
	}
	if len(contested) > 0 {
		done() // a dead writer is waited for, which takes seconds and no work
		if err := c.yieldToLive(ctx, request, contested, reply.Logs); err != nil {
			return reply, err
		}
		if done, err = c.admit(ctx, len(request.Logs)); err != nil {
			return reply, err
		}
		defer done()
	}
	var claims []protocol.LogClaim
	var answers []*protocol.Opened
	for i, o := range request.Logs {
		if reply.Logs[i].Outcome.Done() {
			claim := protocol.Claim{Epoch: o.Epoch, Session: request.Session, Members: o.Members, Spent: spent[i]}
			claims, answers = append(claims, protocol.LogClaim{Log: o.Log, Claim: claim}), append(answers, &reply.Logs[i])
		}
	}
	results, err := c.putClaims(ctx, claims, whole, majority)
	if err == nil {
		err = c.noteUnfenced(ctx, claims, results)
	}
	if err != nil {
		return reply, err
	}
	for i, r := range results {
		opened := answers[i]
		if opened.Outcome = r.Outcome; !r.Done() {
			continue
		}
		log := r.view.logs[0]
		if before := len(log.Runs) - 2; before >= 0 {
			opened.Closed = log.Runs[before].Closed && !log.Runs[before].Sealed
		}
		if opened.Base, opened.End = log.Tip, log.End; log.Tip.Pos == 0 {
			continue
		}
		readers.Go(func() error {
			if err := c.findTail(ctx, r, opened); err != nil {
				opened.Outcome.Retry = err.Error()
			}
			return ctx.Err()
		})
	}
	return reply, readers.Wait()
}

// noteUnfenced records which runs begin while an earlier writer might still save.
func (c *Client) noteUnfenced(ctx context.Context, claims []protocol.LogClaim, results []claimed) error {
	var indexes []int
	for i, r := range results {
		if r.Done() && r.view.level < whole {
			claims[i].Claim.Unfenced, indexes = true, append(indexes, i)
		}
	}
	noted, err := c.putClaims(ctx, pick(claims, indexes), majority, majority)
	for k := range noted {
		results[indexes[k]].Outcome = noted[k].Outcome
	}
	return err
}
