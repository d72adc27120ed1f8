// Package places keeps how far sweepers have got in a node's feed, so that the next one needn't visit every room.
//
// The places lie in the same index as the feed, and so are lost or rolled back with it. An older place only costs visits.
package places

import (
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

var errStale = errors.New("the cursor is not one of this life's feed")

// Store is the part of a store that a Keeper needs.
type Store interface {
	meta.Store
	NoteMeta(key string, value []byte) error
	FeedLife() uint64
	LastChanged() ([]string, error)
}

// kept is a place, with the prefix of its sweeper's credential. Those of one prefix share no partition.
type kept struct {
	Prefix cluster.Prefix
	Place  protocol.SweptPlace
}

// Keeper answers sweepers about their places.
type Keeper struct {
	store   Store
	view    *cluster.View
	writing wait.Turn
}

// NewKeeper returns the keeper of a store's places.
func NewKeeper(store Store, view *cluster.View) *Keeper {
	return &Keeper{store: store, view: view, writing: wait.NewTurn()}
}

// Register has a server answer for the keeper.
func (k *Keeper) Register(server *wire.Server) {
	protocol.NotePlace.Handle(server, k.note)
	protocol.FindPlace.Handle(server, k.find)
}

func (k *Keeper) note(_ context.Context, from *wire.Session, place protocol.SweptPlace) (none protocol.None, _ error) {
	if place.Cursor.Life != k.store.FeedLife() || place.Cursor.From != "" { // its serial couldn't be compared with the others
		return none, errStale
	}
	defer k.writing.Take()()
	all, err := meta.Load[[]kept](k.store, meta.Swept)
	if err != nil {
		return none, err
	}
	for i := range all {
		if all[i].Prefix == from.Prefix {
			all[i].Place.Share.Remove(&place.Share)
		}
	}
	return none, k.save(append(all, kept{from.Prefix, place}))
}

// ForgetErased takes the erased rooms' names out of the places.
func (k *Keeper) ForgetErased() error {
	defer k.writing.Take()()
	all, err := meta.Load[[]kept](k.store, meta.Swept)
	if err != nil || len(all) == 0 {
		return err
	}
	return k.save(all)
}

func (k *Keeper) save(all []kept) error {
	erased := k.view.Map().Erased
	all = slices.DeleteFunc(all, func(old kept) bool { return old.Place.Share == protocol.Share{} })
	for i := range all {
		place := &all[i].Place
		isGone := func(room string) bool { return !place.Share.Has(cluster.PartitionOf(room)) || erased.Has(room) }
		place.Owed = protocol.PackNames(slices.DeleteFunc(place.Owed.List(), isGone))
	}
	return k.store.NoteMeta(meta.Swept, protocol.Encode(all))
}

// find returns the earliest of the places that the wanted partitions have, and all that those owe.
func (k *Keeper) find(_ context.Context, from *wire.Session, wanted protocol.SweptPlace) (found protocol.SweptPlace, _ error) {
	all, err := meta.Load[[]kept](k.store, meta.Swept)
	if err != nil {
		return found, err
	}
	var owed []string
	unplaced := wanted.Share
	for _, old := range all {
		place := &old.Place
		if old.Prefix != from.Prefix || place.Rules != wanted.Rules || !unplaced.Remove(&place.Share) {
			continue
		}
		owed = append(owed, place.Owed.List()...)
		if found.Cursor == (protocol.Cursor{}) || place.Cursor.Serial < found.Cursor.Serial {
			found.Cursor = place.Cursor
		}
	}
	if unplaced != (protocol.Share{}) {
		newest, err := k.store.LastChanged()
		if err != nil {
			return found, err
		}
		found.Cursor, owed = protocol.Cursor{}, append(newest, owed...)
	}
	found.Owed = protocol.PackNames(owed)
	return found, nil
}
