package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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

// Seal ends those of a log's runs whose recorders are gone for good, each at its last
// position known, and returns where the last of them ends in the log. It stops no recorder: a run that brings more, or is vouched for, is open again.
// If any sessions are given it ends only their runs.
func (c *Client) Seal(ctx context.Context, id protocol.LogID, only ...protocol.Session) (history.Pos, error) {
	return c.seal(ctx, id, only, new(wait.Memo[protocol.Session, bool]))
}

// seal pokes only the recorders of which it isn't known yet whether they are alive.
func (c *Client) seal(ctx context.Context, id protocol.LogID, only []protocol.Session, alive *wait.Memo[protocol.Session, bool]) (history.Pos, error) {
	log, err := c.wholeLog(ctx, id, everyone)
	if err != nil {
		return 0, err
	}
	open := log.Unsealed()
	if len(open) == 0 {
		return log.End, ErrClosed
	}
	gone := make([]bool, len(open))
	var pokes sync.WaitGroup
	for i, run := range open {
		if len(only) > 0 && !slices.Contains(only, run.Session) {
			continue
		} else if gone[i] = run.Abandoned; !gone[i] {
			pokes.Go(func() {
				answers, err := alive.Get(run.Session, func() (bool, error) { return c.alive(ctx, id.Room, run.Session), ctx.Err() })
				gone[i] = !answers && err == nil
			})
		}
	}
	pokes.Wait()
	at := time.Now()
	var claims []protocol.LogClaim
	for i, run := range open {
		if gone[i] {
			claims = append(claims, protocol.LogClaim{Log: id, Claim: run.NextSeal(run.Last.To, at)})
		}
	}
	if len(claims) == 0 {
		return 0, ErrAlive
	}
	if err := c.PutClaims(ctx, claims); err != nil {
		return 0, err
	}
	if log, err = c.wholeLog(ctx, id, whole); err != nil {
		return 0, err
	}
	last := claims[len(claims)-1].Claim.Epoch
	for i := len(log.Pieces) - 2; i >= 0 && log.Pieces[len(log.Pieces)-1].Run.Epoch > last; i-- {
		if log.Pieces[i].Run.Epoch <= last {
			return log.Pieces[i].To, nil
		}
	}
	return log.End, nil
}

// LastGone returns the latest of the recorders that have left a log open, and don't answer for it.
func (c *Client) LastGone(ctx context.Context, id protocol.LogID) (protocol.Session, error) {
	log, err := c.wholeLog(ctx, id, whole)
	if err != nil {
		return protocol.Session{}, err
	} else if len(log.Unsealed()) == 0 {
		return protocol.Session{}, ErrClosed
	}
	for _, run := range slices.Backward(log.Unsealed()) {
		if run.Abandoned || !c.alive(ctx, id.Room, run.Session) {
			return run.Session, nil
		}
	}
	return protocol.Session{}, ErrAlive
}

// wholeLog returns a log with all that is saved of it, and whatever else the nodes that answer have.
func (c *Client) wholeLog(ctx context.Context, id protocol.LogID, want level) (*succession.Log, error) {
	v, err := c.lookAfresh(ctx, id.Room, want)
	if err != nil {
		return nil, err
	}
	log := succession.Find(v.logs, id.Replica)
	switch {
	case log == nil:
		return nil, errors.New("no such replica")
	case v.level < whole:
		return nil, source.ErrUnavailable
	}
	return log, nil
}

// OpenLogs lists the replicas of a room whose logs a session holds open.
func (c *Client) OpenLogs(ctx context.Context, room string, session protocol.Session) (replicas []string, err error) {
	v, err := c.lookAfresh(ctx, room, whole)
	if err != nil {
		return nil, err
	}
	for _, log := range v.logs {
		if slices.ContainsFunc(log.Unsealed(), func(run *succession.Run) bool { return run.Session == session }) {
			replicas = append(replicas, log.Replica)
		}
	}
	return replicas, nil
}
