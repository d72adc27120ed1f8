package client

import (
	"context"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A reader waits so long for forks to be saved. If that is in vain, none asks for forkRest.
const forkWait, forkRest = 3 * patience, 10 * patience

// look is find, but has the forks that it shows saved first, so that every later look shows them too.
// One that the nodes can't save is no less real, and is shown all the same.
func (c *Client) look(ctx context.Context, room string, want level) (*view, error) {
	return c.lookBeyond(ctx, room, want, c.knownRetirees(room))
}

// lookAfresh is look for a caller that goes by which nodes hold what. So no log is taken from an earlier view.
func (c *Client) lookAfresh(ctx context.Context, room string, want level) (*view, error) {
	return c.lookBeyond(ctx, room, want, nil)
}

func (c *Client) lookBeyond(ctx context.Context, room string, want level, known *retirees) (*view, error) {
	v, err := c.find(ctx, room, want, known)
	if err != nil || len(c.unsavedForks(v)) == 0 || time.Now().UnixNano() < c.forksRest.Load() {
		return v, err
	}
	if c.haveForksSaved(ctx, room) == nil {
		v, err = c.find(ctx, room, want, nil) // the claims change the logs' epochs
	}
	if err == nil && ctx.Err() == nil && len(c.unsavedForks(v)) > 0 {
		c.forksRest.Store(time.Now().Add(forkRest).UnixNano())
	}
	return v, err
}

// haveForksSaved leaves the work to a node, since a reader may write no claim.
func (c *Client) haveForksSaved(ctx context.Context, room string) error {
	ctx, cancel := context.WithTimeout(ctx, forkWait)
	defer cancel()
	_, err := askAny(ctx, c, c.pace.quickFirst(c.candidates(room)), func(ctx context.Context, node *wire.Peer) (protocol.None, error) {
		return protocol.SaveForks.Call(ctx, node, room)
	})
	return err
}

// SaveForks is a node's part in protocol.SaveForks.
func (c *Client) SaveForks(ctx context.Context, room string) error {
	v, err := c.find(ctx, room, everyone, nil)
	if err != nil {
		return err
	}
	return c.PutClaims(ctx, c.unsavedForks(v))
}

// unsavedForks returns the claims that a view's forks still need. Each has all of its run's, which a node may lack.
func (c *Client) unsavedForks(v *view) (claims []protocol.LogClaim) {
	if c.Map().Level < protocol.ForkLevel || v.level < whole {
		return nil
	}
	for _, log := range v.logs {
		for _, fork := range log.ForkClaims() {
			if !c.isSaved(v, log.Replica, fork) {
				id := protocol.LogID{Room: v.room, Replica: log.Replica}
				claims = append(claims, protocol.LogClaim{Log: id, Claim: log.Run(fork.Epoch).Merge(fork), Since: protocol.NoRuns})
			}
		}
	}
	return claims
}
