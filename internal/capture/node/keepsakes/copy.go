package keepsakes

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const bucketsAtOnce = 4

// CopyFrom durably stores the keepsakes that a peer has and the node lacks.
func (k *Keeper) CopyFrom(ctx context.Context, peer *wire.Peer) error {
	mine := k.Store.Keepsakes().Digests()
	theirs, err := calls.Ask(ctx, peer, protocol.DigestKeepsakes, mine.Total())
	if err != nil {
		return err
	}
	k.noteClock(peer.Name(), time.Unix(theirs.Now, 0))
	// A disk that takes no writes must not fail the round, which lets the node answer for the records that it has.
	takesWrites := k.Store.Err() == nil && !k.Store.Full()
	if len(theirs.Digests) != len(mine) || !takesWrites {
		return nil
	}
	var copied atomic.Bool
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(bucketsAtOnce)
	for _, bucket := range rand.Perm(len(mine)) { // so that the rounds with several peers share the work
		if theirs.Digests[bucket] != 0 && theirs.Digests[bucket] != mine[bucket] {
			copying.Go(func() error { return k.copyBucket(ctx, peer, uint8(bucket), &copied) })
		}
	}
	if err := copying.Wait(); err != nil || !copied.Load() {
		return err
	}
	return k.Store.SyncMarks()
}

func (k *Keeper) copyBucket(ctx context.Context, peer *wire.Peer, bucket uint8, copied *atomic.Bool) error {
	listed, err := client.ListKeepsakes(ctx, peer, protocol.KeepsakesRequest{Bucket: bucket})
	if err != nil {
		return err
	}
	for _, keepsake := range k.worthCopying(listed.Keepsakes) {
		if !k.Store.Keepsakes().Wants(keepsake.KeepsakeLabel) { // another peer has just given it
			continue
		}
		if keepsake.IsCase {
			keepsake, err = calls.Ask(ctx, peer, protocol.GetKeepsake, keepsake.KeepsakeID)
		}
		if err != nil {
			return err
		}
		if keepsake.Value == nil { // the peer has just dropped it
			continue
		}
		if err := k.put(keepsake); err != nil {
			return err
		}
		copied.Store(true)
	}
	return nil
}

// worthCopying returns those of a peer's keepsakes that the node lacks, and that its limits would let it keep.
// One that it would drop again would take others along, which every round would then bring back.
func (k *Keeper) worthCopying(offered []protocol.Keepsake) []protocol.Keepsake {
	offered = slices.DeleteFunc(offered, func(o protocol.Keepsake) bool { return !k.Store.Keepsakes().Wants(o.KeepsakeLabel) })
	if len(offered) == 0 {
		return nil
	}
	var all []protocol.KeepsakeLabel
	wanted := map[protocol.KeepsakeID]bool{}
	for _, o := range offered {
		all, wanted[o.KeepsakeID] = append(all, o.KeepsakeLabel), true
	}
	for bucket := range k.Store.Keepsakes().Digests() {
		all = append(all, slices.DeleteFunc(k.Store.Keepsakes().Labels(uint8(bucket)), func(held protocol.KeepsakeLabel) bool { return wanted[held.KeepsakeID] })...)
	}
	for _, past := range k.pastLimits(all) {
		delete(wanted, past.KeepsakeID)
	}
	return slices.DeleteFunc(offered, func(o protocol.Keepsake) bool { return !wanted[o.KeepsakeID] })
}
