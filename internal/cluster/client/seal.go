package client

import (
	"context"
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// Errors of Seal.
var (
	ErrAlive  = errors.New("its recorder is alive")
	ErrClosed = errors.New("it is closed already")
)

// Seal ends a log whose recorder is gone for good, at the last position known,
// which it returns. It fences that recorder, and a later one may still continue the log.
func (c *Client) Seal(ctx context.Context, id protocol.LogID) (history.Pos, error) {
	v, err := c.look(ctx, id.Room, whole)
	if err != nil {
		return 0, err
	}
	log := succession.Find(v.logs, id.Replica)
	switch {
	case log == nil:
		return 0, errors.New("no such replica")
	case v.level < whole:
		return 0, source.ErrUnavailable
	case log.Newest().Closed:
		return log.End, ErrClosed
	case c.alive(ctx, id.Room, log.Newest().Session) && !c.forsaken(ctx, id, log):
		return 0, ErrAlive
	}
	claim := protocol.Claim{Epoch: protocol.NextEpoch(log.Newest().Epoch), Closed: true, Sealed: true}
	reply, err := c.Open(ctx, protocol.OpenRequest{Logs: []protocol.Opening{{Log: id, Epoch: claim.Epoch}}})
	if err != nil {
		return 0, err
	}
	opened := reply.Logs[0]
	if err := outcomeError(opened.Outcome); err != nil {
		return 0, err
	}
	claim.Base, claim.End = opened.Base, opened.End
	results, err := c.putClaims(ctx, []protocol.LogClaim{{Log: id, Claim: claim}}, stored, stored)
	if err != nil {
		return 0, err
	}
	return claim.End, outcomeError(results[0].Outcome)
}

// forsaken reports whether a live recorder has given up its claim to a log, as the
// loser of two writers may. It has saved all that it accepted, and yet hasn't begun the run.
func (c *Client) forsaken(ctx context.Context, id protocol.LogID, log *succession.Log) bool {
	if begun(log) || !c.flushed(ctx, id.Room, log.Newest().Session) || wait.For(ctx, patience) != nil {
		return false
	}
	v, err := c.look(ctx, id.Room, whole)
	if err != nil || v.level < whole {
		return false
	}
	now := succession.Find(v.logs, id.Replica)
	return now != nil && now.Newest().Epoch == log.Newest().Epoch && !begun(now)
}

func outcomeError(o protocol.Outcome) error {
	switch {
	case o.Later != 0:
		return ErrAlive
	case o.Retry != "":
		return fmt.Errorf("%w: %s", source.ErrUnavailable, o.Retry)
	}
	return nil
}

// OpenLogs lists the replicas of a room whose logs a session holds open.
func (c *Client) OpenLogs(ctx context.Context, room string, session protocol.Session) (replicas []string, err error) {
	v, err := c.look(ctx, room, whole)
	if err != nil {
		return nil, err
	}
	for _, log := range v.logs {
		if run := log.Newest(); run.Session == session && !run.Closed {
			replicas = append(replicas, log.Replica)
		}
	}
	return replicas, nil
}
