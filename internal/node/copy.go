package node

import (
	"context"
	"errors"
	"fmt"
	"runtime"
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

// spell is how long imports go on before they rest for a third as long. So repair
// takes at most three quarters of the disk's time, whatever its speed.
const spell = 300 * time.Millisecond

// copier fetches blocks from peers and stores them as they are.
type copier struct {
	node *Node
	// These keep the rounds of two peers from fetching the same claims, or the same records.
	comparing, copying [groups]turn
	leisure            turn // lets one round at a time compare, of those that aren't urgent
	// Repair has half of the cores for importing, and as many for its peers' reads.
	cores              int64
	importing, serving *semaphore.Weighted
	spellBegan         atomic.Pointer[time.Time] // nil between spells

	bytes atomic.Uint64
}

func newCopier(n *Node) *copier {
	cores := int64(max(runtime.GOMAXPROCS(0)/2, 1))
	return &copier{node: n, cores: cores, importing: semaphore.NewWeighted(cores), serving: semaphore.NewWeighted(cores)}
}

// fetch is for a log that is being opened, which waits for no turn.
func (n *Node) fetch(ctx context.Context, _ *wire.Session, request protocol.FetchRequest) (protocol.None, error) {
	defer n.wear.note()
	parts, err := n.copier.stillLacking(request.Parts)
	if err != nil {
		return protocol.None{}, err
	}
	return protocol.None{}, n.copier.copy(ctx, n.cluster.Wire().Peer(request.From), protocol.Read, parts,
		func(_ context.Context, blocks []store.Block) error { return n.store.Import(blocks) })
}

type readMethod = protocol.Method[[]protocol.Part, protocol.ReadReply]

// copy reads the next blocks while it stores the last.
func (c *copier) copy(ctx context.Context, peer *wire.Peer, method readMethod, parts []protocol.Part, save func(context.Context, []store.Block) error) (err error) {
	saver, ctx := errgroup.WithContext(ctx)
	saver.SetLimit(1)
	for len(parts) > 0 && err == nil {
		asked := parts[:min(len(parts), partsPerRead)]
		var blocks []store.Block
		var rest []protocol.Part
		if blocks, rest, err = c.read(ctx, peer, method, asked); err == nil {
			parts = slices.Concat(rest, parts[len(asked):])
			saver.Go(func() error { return save(ctx, blocks) })
		}
	}
	return errors.Join(saver.Wait(), err)
}

func (c *copier) stillLacking(parts []protocol.Part) (lacking []protocol.Part, err error) {
	var held store.Room
	for i, p := range parts {
		if i == 0 || p.Log.Room != parts[i-1].Log.Room {
			if held, err = c.node.store.Room(p.Log.Room); err != nil {
				return nil, err
			}
		}
		run := &store.Run{}
		for _, log := range held.Logs {
			if at := slices.IndexFunc(log.Runs, func(r store.Run) bool { return r.Epoch == p.Epoch }); at >= 0 && log.Replica == p.Log.Replica {
				run = &log.Runs[at]
			}
		}
		lacking = append(lacking, lackedOf(run, p.From, p.To).Parts(p.Log, p.Epoch)...)
	}
	return lacking, nil
}

// read returns some blocks, and the parts that they leave.
func (c *copier) read(ctx context.Context, peer *wire.Peer, method readMethod, parts []protocol.Part) (blocks []store.Block, rest []protocol.Part, err error) {
	reply, err := ask(ctx, peer, method, parts)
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
	if err := c.importing.Acquire(ctx, 1); err != nil {
		return err
	}
	began := time.Now()
	c.spellBegan.CompareAndSwap(nil, &began)
	err := c.node.store.Import(blocks)
	c.importing.Release(1)
	if spellBegan := c.spellBegan.Load(); spellBegan != nil && time.Since(*spellBegan) >= spell && c.spellBegan.CompareAndSwap(spellBegan, nil) {
		// A spell that began long ago was mostly idle.
		busy := min(time.Since(*spellBegan), spell+time.Since(began))
		if c.importing.Acquire(ctx, c.cores) == nil {
			_ = wait.For(ctx, busy/3)
			c.spellBegan.Store(nil)
			c.importing.Release(c.cores)
		}
	}
	return err
}

// copy fetches the records, and reports each group as soon as it has them.
func (r *round) copy(ctx context.Context) error {
	r.standing.update(r.peer.Name(), func(p *progress) {
		for g, parts := range r.parts {
			p.missing[g] = 0
			for _, part := range parts {
				p.missing[g] += uint64(part.To-part.From) + 1
			}
		}
	})
	return r.eachGroup(int(r.copier.cores), func(g int) error {
		if err := r.copyGroup(ctx, g); err != nil {
			return err
		}
		if r.wear.behind.Load() { // it has lost all its marks, where one that restarted has only missed the newest
			r.copyMarks(ctx, r.copied[g])
			r.copied[g] = nil
		}
		r.standing.update(r.peer.Name(), func(p *progress) {
			if p.copied[g], p.missing[g] = true, 0; !r.peerBehind {
				p.settled[g] = r.m.Version
			}
		})
		return nil
	})
}

// copyGroup fetches those of a group's parts that the node still lacks.
func (r *round) copyGroup(ctx context.Context, g int) error {
	if len(r.parts[g]) == 0 {
		return nil
	}
	return r.inTurn(ctx, &r.copier.copying[g], func() error {
		parts, err := r.copier.stillLacking(r.parts[g])
		if r.parts[g] = nil; err != nil {
			return err
		}
		for _, p := range parts {
			r.copied[g] = append(r.copied[g], p.Log.Room)
		}
		r.copied[g] = slices.Compact(r.copied[g])
		r.lacking.Add(int64(len(r.copied[g])))
		return r.copier.copy(ctx, r.peer, protocol.Copy, parts, r.copier.importGently)
	})
}

// copyMarks does its best: marks can be recomputed, so repair goes on without them.
func (r *round) copyMarks(ctx context.Context, rooms []string) {
	for len(rooms) > 0 {
		listed, err := ask(ctx, r.peer, protocol.ListMarks, rooms[:min(len(rooms), roomsPerCall)])
		for _, room := range listed {
			if len(room.Marks) > 0 {
				err = errors.Join(err, r.store.PutMarks(room.Room, room.Marks))
			}
		}
		if err != nil || len(listed) == 0 || len(listed) > len(rooms) {
			r.log.Debug("can't copy marks", "peer", r.peer.Name(), "error", err)
			return
		}
		rooms = rooms[len(listed):]
	}
}
