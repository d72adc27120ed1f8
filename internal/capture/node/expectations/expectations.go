// Package expectations keeps a node's copy of the cluster's expectations, as package protocol describes them.
package expectations

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Store is the part of a store that a Keeper needs.
type Store interface {
	meta.Store
	Err() error
	Full() bool
}

// Keeper answers for a store's expectations.
type Keeper struct {
	store   Store
	view    *cluster.View
	now     func() time.Time
	ready   func() bool
	writing wait.Turn
}

// NewKeeper takes the node's wall clock, and a report of whether it has caught up.
func NewKeeper(store Store, view *cluster.View, now func() time.Time, ready func() bool) *Keeper {
	return &Keeper{store: store, view: view, now: now, ready: ready, writing: wait.NewTurn()}
}

// Register has a server answer for the keeper.
func (k *Keeper) Register(server *wire.Server) {
	protocol.PutExpectation.Handle(server, k.put)
	protocol.ListExpectations.Handle(server, k.list)
}

func (k *Keeper) load() (protocol.Expectations, error) {
	stored, err := meta.Load[protocol.Expectations](k.store, meta.Expectations)
	return stored.Kept(k.view.Map(), k.now()), err
}

func (k *Keeper) list(context.Context, *wire.Session, protocol.None) (protocol.ExpectationsReply, error) {
	ready := k.ready() // before the list, which it speaks for
	kept, err := k.load()
	return protocol.ExpectationsReply{Expectations: kept, Ready: ready, Now: k.now().Unix()}, err
}

func (k *Keeper) put(_ context.Context, from *wire.Session, e protocol.Expectation) (none protocol.None, _ error) {
	if !protocol.MayExpect(from.Role) {
		return none, fmt.Errorf("%w: %w", wire.ErrDenied, protocol.ErrMayNotExpect)
	} else if k.view.Map().Level < protocol.ExpectationsLevel {
		return none, protocol.ErrNoExpectations
	} else if err := e.Validate(); err != nil {
		return none, err
	}
	defer k.writing.Take()()
	kept, err := k.load()
	if err != nil {
		return none, err
	}
	if _, known := kept.Find(e); !known && len(kept) >= protocol.MaxExpectations {
		return none, fmt.Errorf("the cluster keeps at most %d expectations, each for a retention past its end", protocol.MaxExpectations)
	}
	if e.Withdrawn {
		from.NoteChange(trail.Withdraw, "build", e.Build, "path", e.Path, "prefix", string(e.Prefix))
	} else {
		from.NoteChange(trail.Expect, "build", e.Build, "path", e.Path, "prefix", string(e.Prefix), "until", time.Unix(e.Until, 0).UTC())
	}
	return none, meta.Save(k.store, meta.Expectations, kept.With(e))
}

// CopyFrom takes what a peer has and this node lacks.
func (k *Keeper) CopyFrom(ctx context.Context, peer *wire.Peer) error {
	if k.view.Map().Level < protocol.ExpectationsLevel {
		return nil
	}
	theirs, err := calls.Ask(ctx, peer, protocol.ListExpectations, protocol.None{})
	// A disk that takes no writes must not fail the round, which lets the node answer for the records that it has.
	if takesWrites := k.store.Err() == nil && !k.store.Full(); err != nil || len(theirs.Expectations) == 0 || !takesWrites {
		return err
	}
	defer k.writing.Take()()
	kept, err := k.load()
	if all := kept.With(theirs.Expectations...).Kept(k.view.Map(), k.now()); err == nil && !slices.Equal(all, kept) {
		err = meta.Save(k.store, meta.Expectations, all)
	}
	return err
}
