package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/lineage"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wait"
	"example.com/splitpoint/internal/wire"
)

const partsPerRead = 8192

// copier fetches blocks from peers and stores them as they are.
type copier struct {
	node *Node
	// turns keeps the rounds of two peers from fetching the same records.
	turns [groups]*semaphore.Weighted
	// disk admits one import at a time, and then rests: repair takes at most
	// three quarters of the disk's time, whatever its speed.
	disk *semaphore.Weighted

	bytes atomic.Uint64
}

func newCopier(n *Node) *copier {
	c := &copier{node: n, disk: semaphore.NewWeighted(1)}
	for g := range c.turns {
		c.turns[g] = semaphore.NewWeighted(1)
	}
	return c
}

// copyGroup fetches those of a group's parts that the node still lacks.
func (c *copier) copyGroup(ctx context.Context, peer *wire.Peer, g int, parts []protocol.Part) error {
	if len(parts) == 0 {
		return nil
	}
	if err := c.turns[g].Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.turns[g].Release(1)
	return c.copy(ctx, peer, parts, c.importGently)
}

// fetch is for a log that is being opened, which waits for no turn.
func (n *Node) fetch(ctx context.Context, _ *wire.Session, request protocol.FetchRequest) (protocol.None, error) {
	defer n.wear.note()
	return protocol.None{}, n.copier.copy(ctx, n.cluster.Wire().Peer(request.From), request.Parts,
		func(_ context.Context, blocks []store.Block) error { return n.store.Import(blocks) })
}

// copy reads the next blocks while it stores the last.
func (c *copier) copy(ctx context.Context, peer *wire.Peer, parts []protocol.Part, save func(context.Context, []store.Block) error) error {
	parts, err := c.stillLacking(parts)
	saver, ctx := errgroup.WithContext(ctx)
	saver.SetLimit(1)
	for len(parts) > 0 && err == nil {
		asked := parts[:min(len(parts), partsPerRead)]
		var blocks []store.Block
		var rest []protocol.Part
		if blocks, rest, err = c.read(ctx, peer, asked); err == nil {
			parts = slices.Concat(rest, parts[len(asked):])
			saver.Go(func() error { return save(ctx, blocks) })
		}
	}
	return errors.Join(saver.Wait(), err)
}

func (c *copier) stillLacking(parts []protocol.Part) (lacking []protocol.Part, err error) {
	var held protocol.Holding
	for i, p := range parts {
		if i == 0 || p.Log.Room != parts[i-1].Log.Room {
			if held, err = c.node.holding(p.Log.Room, nil); err != nil {
				return nil, err
			}
		}
		run := findRun(held, p.Log.Replica, p.Epoch)
		lacking = append(lacking, lineage.Between(max(p.From, run.Expired+1), p.To).Without(lineage.Readable(run)).Parts(p.Log, p.Epoch)...)
	}
	return lacking, nil
}

// read returns some blocks, and the parts that they leave.
func (c *copier) read(ctx context.Context, peer *wire.Peer, parts []protocol.Part) (blocks []store.Block, rest []protocol.Part, err error) {
	reply, err := ask(ctx, peer, protocol.Read, parts)
	if err != nil {
		return nil, nil, err
	}
	if len(reply.Ages) != len(reply.Blocks) {
		return nil, nil, protocol.ErrMalformed
	}
	covered := map[store.RunID][]protocol.Interval{}
	for i, encoded := range reply.Blocks {
		b, err := block.Open(encoded)
		if err != nil {
			return nil, nil, err
		}
		for _, e := range b.Extents {
			id := store.RunID{Room: b.Room, Replica: e.Replica, Epoch: e.Epoch}
			covered[id] = append(covered[id], protocol.Interval{From: e.First, To: e.Last})
		}
		blocks = append(blocks, store.Block{Data: encoded, Arrived: c.node.store.Now().Add(-reply.Ages[i])})
		c.bytes.Add(uint64(len(encoded)))
	}
	for _, p := range parts {
		id := runID(p.Log, p.Epoch)
		covered[id] = lineage.SetOf(covered[id])
		rest = append(rest, lineage.Between(p.From, p.To).Without(covered[id]).Parts(p.Log, p.Epoch)...)
	}
	if slices.Equal(rest, parts) {
		// They have expired, rotted or been handed off since, which the next round will see.
		return nil, nil, fmt.Errorf("%s no longer has records of room %q", peer.Name(), parts[0].Log.Room)
	}
	return blocks, rest, nil
}

func (c *copier) importGently(ctx context.Context, blocks []store.Block) error {
	if err := c.disk.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.disk.Release(1)
	began := time.Now()
	err := c.node.store.Import(blocks)
	_ = wait.For(ctx, time.Since(began)/3)
	return err
}
