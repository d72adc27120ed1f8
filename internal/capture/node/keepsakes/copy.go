package keepsakes

import (
	"context"
	"math/rand/v2"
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
	if k.View.Map().Level < protocol.KeepsakeLevel {
		return nil
	}
	mine := k.Store.KeepsakeDigests()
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
	for _, keepsake := range listed.Keepsakes {
		if !k.Store.WantsKeepsake(keepsake.KeepsakeLabel) || k.hasLapsed(keepsake.KeepsakeLabel) {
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
