package node

import (
	"context"
	"fmt"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func (n *Node) putClaims(ctx context.Context, from *wire.Session, claims []protocol.LogClaim) (held []protocol.Holding, err error) {
	if err := calls.CheckBatch(len(claims), protocol.MaxBatch); err != nil {
		return nil, err
	}
	for i, c := range claims {
		if err := claims[i].Check(); err != nil {
			return nil, err
		}
		if seal := c.Claim.NextSeal(c.Claim.End, c.Claim.SealedAt()); from.Role&protocol.Coordinators == 0 && !seal.Includes(c.Claim) {
			return nil, fmt.Errorf("%w: an operator may only seal", wire.ErrDenied)
		}
	}
	if err := n.checkMembers(claims); err != nil {
		return nil, err
	}
	for _, c := range claims {
		if c.Claim.Sealed {
			from.NoteChange(trail.Seal, "room", c.Log.Room, "replica", c.Log.Replica)
		}
	}
	n.roll.NoteOpenings(claims) // before the turn, which isn't for waiting on the roll
	// A coordinator cancels the call once enough nodes have answered, and this one would then lack the claims until a repair.
	err = n.schedule.Writing(schedule.Opening).For(len(claims)).Do(context.WithoutCancel(ctx), func() (err error) {
		held, err = n.takeClaims(claims)
		return err
	})
	return held, err
}

// takeClaims saves claims, and returns what the node then holds of their logs.
func (n *Node) takeClaims(claims []protocol.LogClaim) ([]protocol.Holding, error) {
	incarnations, err := n.acknowledge(func() error { return n.saveClaims(claims) })
	if err != nil {
		return nil, err
	}
	held := make([]protocol.Holding, len(claims))
	for i, c := range claims {
		if len(c.Claim.Renewals()) > 0 {
			n.store.AwaitCut(c.Log.Room)
		}
		if held[i], err = n.rooms.HoldingSince(c.Log.Room, &c.Log.Replica, c.Since); err != nil {
			return nil, err
		}
		if held[i].Incarnations = incarnations; c.Claim.Sealed {
			n.roll.ExcuseSealed(holdings.FindRun(held[i], c.Log.Replica, c.Claim.Epoch))
		}
	}
	return held, nil
}

func (n *Node) saveForks(ctx context.Context, _ *wire.Session, room string) (protocol.None, error) {
	return protocol.None{}, n.cluster.SaveForks(ctx, room)
}

func (n *Node) saveClaims(claims []protocol.LogClaim) error {
	if len(claims) == 0 {
		return nil
	}
	updates := make([]store.Claim, len(claims))
	for i, c := range claims {
		updates[i] = store.Claim{RunID: holdings.RunID(c.Log, c.Claim.Epoch), Value: protocol.EncodeClaim(protocol.Claim{}.Merge(c.Claim))}
	}
	defer n.wear.Note()
	err := n.store.Claim(updates)
	n.silence.NoteClaims(claims, err == nil)
	for _, c := range claims {
		if spent := c.Claim.Spent; err == nil && spent.Oldest+spent.Before > 0 {
			var held protocol.Holding
			if held, err = n.rooms.Holding(c.Log.Room, &c.Log.Replica); err == nil {
				err = n.rooms.ForgetSpent(c.Log.Room, held)
			}
		}
	}
	return err
}
