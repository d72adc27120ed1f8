// Package lodging decides what becomes of the sections that a node has only lodged, since another leads them.
// It takes the leads' blocks, which frees those sections, and has the store open them wherever a lead can't be
// relied on. The rules are in package protocol, beside [protocol.Ship].
package lodging

import (
	"log/slog"
	"sync/atomic"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
)

// Keeper does that for one node.
type Keeper struct {
	store *store.Store
	view  *cluster.View
	log   *slog.Logger

	// openedUnder is a version of the map. What was lodged before the node had that, or before it started, has been opened.
	openedUnder atomic.Uint64
}

// New starts nothing. The caller runs Receive for each peer, and calls OpenEarlier now and then.
func New(s *store.Store, view *cluster.View, log *slog.Logger) *Keeper {
	return &Keeper{store: s, view: view, log: log}
}

// OpenEarlier opens what was lodged before rooms last moved, since its leads may have left and its homes changed.
// So it does with what the start has lodged again, which the node may have opened and shown in its last life.
func (k *Keeper) OpenEarlier(m *cluster.Map) error {
	if !k.hasEarlier(m) {
		return nil
	}
	if err := k.store.OpenLodged(); err != nil {
		return err
	}
	k.openedUnder.Store(m.Version)
	return nil
}

func (k *Keeper) hasEarlier(m *cluster.Map) bool { return k.openedUnder.Load() < m.PlacedSince() }

// OpenForPoll opens a room, but for what the poll will hear from its leads.
// A failed store that can't open it must be absent from every poll, and not only from those that name no lead.
func (k *Keeper) OpenForPoll(room string, hears []string) error {
	if k.store.Err() != nil || k.hasEarlier(k.view.Map()) {
		hears = nil
	}
	return k.store.OpenRoom(room, hears)
}

// OpenForSearch sees to it that the store has all of a room that an earlier poll was shown.
func (k *Keeper) OpenForSearch(room string) error {
	if !k.hasEarlier(k.view.Map()) {
		return nil
	}
	return k.store.OpenRoom(room, nil)
}
