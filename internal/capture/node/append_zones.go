package node

import (
	"context"
	"errors"
	"slices"
	"strings"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/pack"
)

// partsPerSpread is as many as the node that fetches them reads in one call.
const partsPerSpread = 256

// finishForTwoZones finishes the pack of a recorder that takes any two nodes' word for a save. Of a room's candidates in
// one zone only the first acknowledges by itself. The others refuse the pack unless a second zone takes those runs.
// So two acknowledgements come from two zones, or one of them stands for two.
//
// Refusing always would not do: an error fails the pack's other runs too, and two refusals of a run end its log.
func (n *Node) finishForTwoZones(ctx context.Context, m *cluster.Map, a *appending) ([]byte, error) {
	var spilled []protocol.Part
	reply, err := a.finish(func(runs []pack.Run, refusals []store.Refusal) {
		spilled = append(spilled, n.spilledInZone(m, runs, refusals)...)
	})
	if err != nil {
		return nil, err
	}
	for parts := range slices.Chunk(spilled, partsPerSpread) {
		if err := n.cluster.Spread(ctx, n.name, parts); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// spilledInZone returns the runs that were taken, and whose rooms prefer another node of this one's zone.
func (n *Node) spilledInZone(m *cluster.Map, runs []pack.Run, refusals []store.Refusal) (parts []protocol.Part) {
	self, _ := m.Node(n.name)
	for i := range runs {
		run := &runs[i]
		isRefusal := func(r store.Refusal) bool { return r.Index == i && !errors.Is(r.Err, store.ErrSucceeded) }
		if m.LeadsZone(cluster.PartitionOf(run.Room), self) || slices.ContainsFunc(refusals, isRefusal) {
			continue
		}
		log := protocol.LogID{Room: strings.Clone(run.Room), Replica: strings.Clone(run.Replica)}
		parts = append(parts, protocol.PartsOf(log, run.Epoch, succession.Between(run.First, run.Last()))...)
	}
	return parts
}
