package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/lineage"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wire"
)

// A peer answers for few of the parts of a refill at a time, so it is asked for not many more.
const leastPartsPerRead, mostPartsPerRead = 256, 8192

// copier fetches blocks from peers and stores them as they are.
type copier struct {
	node *Node
	// These keep the rounds of two peers from fetching the same claims, or the same records.
	comparing, copying [groups]turn

	bytes atomic.Uint64
}

// fetch is for a log that is being opened, which waits for no turn.
func (n *Node) fetch(ctx context.Context, _ *wire.Session, request protocol.FetchRequest) (protocol.None, error) {
	defer n.wear.note()
	parts, err := n.copier.stillLacking(request.Parts)
	if err != nil {
		return protocol.None{}, err
	}
	return protocol.None{}, n.copier.copy(ctx, n.cluster.Wire().Peer(request.From), parts, true)
}

// copy reads the next blocks while it stores the last. It changes parts.
func (c *copier) copy(ctx context.Context, peer *wire.Peer, parts []protocol.Part, urgent bool) error {
	saver, ctx := errgroup.WithContext(ctx)
	saver.SetLimit(1)
	for count := leastPartsPerRead; len(parts) > 0; {
		asked := parts[:min(len(parts), count)]
		blocks, rest, err := c.read(ctx, peer, protocol.CopyRequest{Parts: asked, Urgent: urgent})
		if err != nil {
			return errors.Join(saver.Wait(), err)
		}
		count = min(max(2*(len(asked)-len(rest)), leastPartsPerRead), mostPartsPerRead)
		parts = slices.Replace(parts, 0, len(asked), rest...)
		saver.Go(func() error {
			if urgent {
				return c.node.store.Import(blocks)
			}
			return c.node.importing.do(ctx, func() error { return c.node.store.Import(blocks) })
		})
	}
	return saver.Wait()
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
func (c *copier) read(ctx context.Context, peer *wire.Peer, request protocol.CopyRequest) (blocks []store.Block, rest []protocol.Part, err error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	reply, err := peer.Call(ctx, protocol.Copy, protocol.Encode(request))
	if err != nil {
		return nil, nil, err
	}
	copied, err := protocol.SplitCopied(reply)
	if err != nil {
		return nil, nil, err
	}
	blocks, now := make([]store.Block, len(copied)), c.node.store.Now()
	byRoom := map[string][]*block.Block{}
	for i, b := range copied {
		opened, err := block.Open(b.Block)
		if err != nil {
			return nil, nil, err
		}
		blocks[i] = store.Block{Data: b.Block, Arrived: now.Add(-b.Age), Opened: opened}
		byRoom[opened.Room] = append(byRoom[opened.Room], opened)
		c.bytes.Add(uint64(len(b.Block)))
	}
	var covered []protocol.Interval
	for _, p := range request.Parts {
		covered = covered[:0]
		for _, b := range byRoom[p.Log.Room] {
			for i := range b.Extents {
				if e := &b.Extents[i]; e.Epoch == p.Epoch && e.Replica == p.Log.Replica && e.First <= p.To && e.Last >= p.From {
					covered = append(covered, protocol.Interval{From: e.First, To: e.Last})
				}
			}
		}
		rest = append(rest, lineage.Between(p.From, p.To).Without(lineage.SetOf(covered)).Parts(p.Log, p.Epoch)...)
	}
	if slices.Equal(rest, request.Parts) {
		// They have expired, rotted or been handed off since, which the next round will see.
		return nil, nil, fmt.Errorf("%s no longer has records of room %q", peer.Name(), rest[0].Log.Room)
	}
	return blocks, rest, nil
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
	return r.eachGroup(cap(r.importing.places), func(g int) error {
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
		if err := r.recheck(ctx, g); err != nil {
			return err
		}
		parts := r.parts[g]
		r.parts[g] = nil
		for _, p := range parts {
			r.copied[g] = append(r.copied[g], p.Log.Room)
		}
		r.copied[g] = slices.Compact(r.copied[g])
		return r.copier.copy(ctx, r.peer, parts, false)
	})
}

// recheck leaves out the parts of a group that have arrived meanwhile.
func (r *round) recheck(ctx context.Context, g int) error {
	if len(r.parts[g]) == 0 {
		return nil
	}
	return r.tending.do(ctx, func() (err error) {
		r.parts[g], err = r.copier.stillLacking(r.parts[g])
		return err
	})
}

// copyMarks does its best: marks can be recomputed, so repair goes on without them.
func (r *round) copyMarks(ctx context.Context, rooms []string) {
	for len(rooms) > 0 {
		listed, err := ask(ctx, r.peer, protocol.ListMarks, rooms[:min(len(rooms), roomsPerCall)])
		if err == nil {
			err = inSteps(ctx, r.tending, listed, func(room protocol.RoomMarks) error {
				if len(room.Marks) == 0 {
					return nil
				}
				return r.store.PutMarks(room.Room, room.Marks)
			})
		}
		if err != nil || len(listed) == 0 || len(listed) > len(rooms) {
			r.log.Debug("can't copy marks", "peer", r.peer.Name(), "error", err)
			return
		}
		rooms = rooms[len(listed):]
	}
}
