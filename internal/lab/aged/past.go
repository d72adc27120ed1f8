package aged

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/canon"
)

// blocksPerWrite share an fsync.
const blocksPerWrite = 8192

// past writes to the stores of stopped nodes what recorders would have sent them.
type past struct {
	m       *cluster.Map
	nodes   map[string]*pastNode
	pending int // blocks
}

type pastNode struct {
	store  *store.Store
	blocks []store.Block
	claims []store.Claim
}

// writePast stops the nodes, and leaves them stopped.
func (s *site) writePast(tell func(context.Context, *past) error) step {
	return func(ctx context.Context) (err error) {
		fmt.Fprintln(s.out.Narration, "Writing the past.")
		p := &past{m: s.reader.Map(), nodes: map[string]*pastNode{}}
		defer func() {
			err = errors.Join(err, p.eachNode(func(n *pastNode) error { return n.store.Close() }))
		}()
		for _, node := range s.cluster.Nodes {
			node.Stop()
			opened, err := store.Open(store.Options{
				Dir: filepath.Join(node.Dir, clusterdir.DataDir), Level: uint8(p.m.Level),
				Horizon: func() time.Time { return time.Time{} }, // expiry is left to the real nodes
			})
			if err != nil {
				return err
			}
			p.nodes[node.Name] = &pastNode{store: opened}
		}
		if err := tell(ctx, p); err != nil {
			return err
		}
		return p.flush(ctx)
	}
}

// add gives a room's homes one block.
func (p *past) add(ctx context.Context, room string, spans []history.Span, arrived time.Time) error {
	if len(spans) == 0 {
		return nil
	}
	data, err := block.Append(nil, room, spans)
	if err != nil {
		return err
	}
	for _, home := range p.m.Homes(cluster.PartitionOf(room)) {
		n := p.nodes[home.Name]
		n.blocks = append(n.blocks, store.Block{Data: data, Arrived: arrived})
	}
	p.pending++
	if p.pending < blocksPerWrite {
		return nil
	}
	return p.flush(ctx)
}

// deploy is story.deploy, stored.
func (p *past) deploy(ctx context.Context, s *story, replicas []string, at time.Time) error {
	p.close(s)
	restores, err := s.deploy(replicas, at)
	if err != nil {
		return err
	}
	return p.add(ctx, s.room, restores, at)
}

// play is story.play, stored as one block.
func (p *past) play(ctx context.Context, s *story, events int, stretch time.Duration, end time.Time) error {
	spans, err := s.play(events, stretch, end)
	if err != nil {
		return err
	}
	return p.add(ctx, s.room, spans, end)
}

// close tells all of a room's candidates that the logs in use have ended.
func (p *past) close(s *story) {
	for i, log := range s.logs {
		value := protocol.EncodeClaim(protocol.Claim{Epoch: log.epoch, Began: log.epoch, Tag: protocol.NewTag(uint64(2*i+2), canon.Printed), Numbered: true, End: log.progress.Pos, Closed: true})
		for _, candidate := range protocol.Candidates(p.m, cluster.PartitionOf(s.room)) {
			n := p.nodes[candidate.Name]
			n.claims = append(n.claims, store.Claim{RunID: store.RunID{Room: s.room, Replica: log.replica, Epoch: log.epoch}, Value: value})
		}
	}
}

func (p *past) flush(ctx context.Context) error {
	p.pending = 0
	return p.eachNode(func(n *pastNode) error {
		err := errors.Join(n.store.Import(n.blocks), n.store.Claim(n.claims), context.Cause(ctx))
		n.blocks, n.claims = nil, nil
		return err
	})
}

func (p *past) eachNode(do func(*pastNode) error) error {
	var group errgroup.Group
	for _, n := range p.nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}
