// Package keepsakes is a node's part in keeping incidents past their records, under the rules in
// package protocol. It answers the calls, copies from peers (copy.go) and applies the limits (limits.go).
package keepsakes

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// syncEvery has the incidents of a bad deploy share few flushes of the index.
	syncEvery = 250 * time.Millisecond
	pageBytes = 1 << 20
)

// Keeper keeps one node's keepsakes.
type Keeper struct {
	Store *store.Store
	View  *cluster.View
	Now   func() time.Time // the wall clock
	Ready func() bool      // whether repair has brought all that the node may have lost
	// MapInDoubt, unless it is nil, reports whether the cluster may have had a later map.
	MapInDoubt func() bool

	grown atomic.Bool // since the limits were last applied

	mu     sync.Mutex
	clocks map[string]time.Time // what each peer's wall clock last said
}

// Register has the server answer the calls about keepsakes.
func (k *Keeper) Register(server *wire.Server) {
	protocol.Keep.Handle(server, k.keep)
	protocol.DigestKeepsakes.Handle(server, k.digest)
	protocol.ListKeepsakes.Handle(server, k.list)
	protocol.GetKeepsake.Handle(server, func(_ context.Context, _ *wire.Session, id protocol.KeepsakeID) (protocol.Keepsake, error) {
		return k.Store.Keepsakes().Get(id)
	})
}

func (k *Keeper) keep(ctx context.Context, _ *wire.Session, keepsake protocol.Keepsake) (none protocol.None, _ error) {
	if k.hasLapsed(keepsake.KeepsakeLabel) {
		return none, nil
	}
	if err := k.put(keepsake); err != nil {
		return none, err
	}
	if err := wait.For(ctx, time.Until(time.Now().Truncate(syncEvery).Add(syncEvery))); err != nil {
		return none, err
	}
	return none, k.Store.SyncMarks()
}

func (k *Keeper) put(keepsake protocol.Keepsake) error {
	defer k.grown.Store(true)
	return k.Store.Keepsakes().Put(keepsake)
}

func (k *Keeper) digest(_ context.Context, _ *wire.Session, known uint64) (protocol.DigestsReply, error) {
	reply := protocol.DigestsReply{Ready: k.Ready(), Now: k.Now().Unix()}
	if digests := k.Store.Keepsakes().Digests(); digests.Total() != known {
		reply.Digests = digests
	}
	return reply, nil
}

func (k *Keeper) list(_ context.Context, _ *wire.Session, request protocol.KeepsakesRequest) (reply protocol.KeepsakesReply, err error) {
	reply.Ready = k.Ready()
	labels := slices.DeleteFunc(k.Store.Keepsakes().Labels(request.Bucket), func(label protocol.KeepsakeLabel) bool {
		ofAnotherRoom := request.Room != "" && label.Room != request.Room
		return ofAnotherRoom || label.Compare(request.After) <= 0 || k.View.Map().Erased.Has(label.Room)
	})
	slices.SortFunc(labels, func(a, b protocol.KeepsakeLabel) int { return a.Compare(b.KeepsakeID) })
	size := 0
	for _, label := range labels {
		if size >= pageBytes {
			reply.More = true
			break
		}
		listed := protocol.Keepsake{KeepsakeLabel: label}
		if !label.IsCase {
			listed, err = k.Store.Keepsakes().Get(label.KeepsakeID)
		}
		if err != nil {
			return reply, err
		}
		if listed.KeepsakeID == label.KeepsakeID { // or else it has just been dropped
			reply.Keepsakes = append(reply.Keepsakes, listed)
			size += labelBytes(label) + len(listed.Value)
		}
	}
	return reply, nil
}
