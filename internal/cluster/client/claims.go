package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// claimed is the result of putting one claim.
type claimed struct {
	protocol.Outcome
	view *view // of that log alone
}

// admit waits for the turn of a call about so many logs. When a whole fleet
// starts at once, calls that all ran together would all time out, be made again,
// and never end. One that waits here costs nothing, also if it is cancelled.
func (c *Client) admit(ctx context.Context, line *semaphore.Weighted, logs int) (done func(), err error) {
	weight := int64(min(logs, protocol.MaxBatch))
	c.unadmitted.Add(weight)
	defer c.unadmitted.Add(-weight)
	if err := line.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { line.Release(weight) }), nil
}

// IsBacklogged reports whether more logs wait to be opened or declared than are admitted at once.
func (c *Client) IsBacklogged() bool { return c.unadmitted.Load() > protocol.MaxBatch }

// claimGrace lets a claim leave for the last nodes though the first have answered already. They would otherwise lack it until a repair.
const claimGrace = 20 * time.Millisecond

// outlast returns a context that ends with a poll's, but is cancelled no sooner than some time from now.
func outlast(ctx context.Context, least time.Duration) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline()
	longer, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	timer := time.AfterFunc(least, func() {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				cancel()
			}
		case <-longer.Done():
		}
	})
	return longer, func() {
		timer.Stop()
		cancel()
	}
}

// putClaims saves claims on their candidates.
func (c *Client) putClaims(ctx context.Context, claims []protocol.LogClaim, want, accept level) ([]claimed, error) {
	p := poll{rooms: make([]string, len(claims)), want: want, accept: accept, writes: true}
	for i := range claims {
		p.rooms[i] = claims[i].Log.Room
	}
	p.ask = func(ctx context.Context, node *wire.Peer, indexes []int) ([]protocol.Holding, error) {
		ctx, cancel := outlast(ctx, claimGrace)
		defer cancel()
		return protocol.PutClaims.Call(ctx, node, pick(claims, indexes))
	}
	tallies, err := p.run(ctx, c)
	if err != nil {
		return nil, err
	}
	results := make([]claimed, len(claims))
	for i, t := range tallies {
		r := &results[i]
		r.view = &view{room: p.rooms[i], logs: succession.ResolveSince(t.answers, claims[i].Since), level: t.level, answers: t.answers}
		if t.level < accept && errors.Is(t.failure, wire.ErrTooLarge) { // its recorder finds out which log that is about
			return nil, t.failure
		} else if t.level < accept || (len(r.view.logs) == 0 && claims[i].Since != protocol.NoRuns) {
			r.Retry = t.err().Error()
		}
	}
	return results, nil
}

// PutClaims saves what nodes and operators say of runs.
func (c *Client) PutClaims(ctx context.Context, claims []protocol.LogClaim) error {
	for batch := range slices.Chunk(claims, protocol.MaxBatch) {
		results, err := c.putClaims(ctx, batch, stored, stored)
		if err = cmp.Or(err, checkSaved(results)); err != nil {
			return err
		}
	}
	return nil
}

func checkSaved(results []claimed) error {
	for _, r := range results {
		if !r.Done() {
			return fmt.Errorf("%w: %s", source.ErrUnavailable, r.Retry)
		}
	}
	return nil
}

// Declare saves what writers say about their runs.
func (c *Client) Declare(ctx context.Context, request protocol.DeclareRequest) (protocol.DeclareReply, error) {
	if len(request.Logs) == 0 { // a recorder asks for a sign of life
		return protocol.DeclareReply{}, c.checkInTouch()
	}
	done, err := c.admit(ctx, c.declaring, len(request.Logs))
	if err != nil {
		return protocol.DeclareReply{}, err
	}
	defer done()
	claims := make([]protocol.LogClaim, len(request.Logs))
	for i, d := range request.Logs {
		claims[i] = protocol.LogClaim{Log: d.Log, Claim: d.Claim.ByRecorder(c.Map().Level), Since: protocol.NoRuns}
	}
	var reply protocol.DeclareReply
	if !slices.ContainsFunc(claims, func(c protocol.LogClaim) bool { return !c.IsPlain() }) {
		if reply.Logs, err = c.declarations.carry(ctx, claims); reply.Logs != nil || err != nil {
			return reply, err
		}
	}
	reply.Logs, err = c.declare(ctx, claims)
	return reply, err
}

func (c *Client) declare(ctx context.Context, claims []protocol.LogClaim) (outcomes []protocol.Outcome, _ error) {
	results, err := c.putClaims(ctx, claims, stored, stored)
	for _, r := range results {
		if c.Erased(r.view.room) {
			r.Retry = "" // nobody needs to hear it any more
		}
		outcomes = append(outcomes, r.Outcome)
	}
	return outcomes, err
}

// checkInTouch fails if more nodes leave calls unanswered than an opening can do without.
func (c *Client) checkInTouch() error {
	m := c.Map()
	silent := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return c.wire.Peer(n.Name).Silence() < 2*patience })
	if m.MaySave(silent) {
		return source.ErrUnavailable
	}
	return nil
}
