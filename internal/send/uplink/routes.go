package uplink

import (
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/flow"
)

// routes is a map's placement as one flat table of node numbers. Through the
// map itself, each run would cost several cache misses and a look-up by name.
type routes struct {
	*flow.Layout
	width int      // how many candidates a run has
	table []uint16 // for each partition its candidates plus 1, or zeros until it is needed
}

// currentRoutes needs l.mu.
func (l *Link) currentRoutes(m *cluster.Map) *routes {
	if l.routes == nil || l.routes.Map != m {
		r := &routes{Layout: flow.NewLayout(m), width: len(protocol.Candidates(m, 0))}
		r.table = make([]uint16, cluster.Partitions*r.width)
		l.routes = r
	}
	return l.routes
}

// row needs the link's mu.
func (r *routes) row(p cluster.Partition) []uint16 { return r.table[int(p)*r.width:][:r.width] }

// fill needs the link's mu.
func (r *routes) fill(p cluster.Partition) {
	for i, candidate := range protocol.Candidates(r.Map, p) {
		r.row(p)[i] = uint16(1 + slices.IndexFunc(r.Map.Nodes, func(n cluster.Node) bool { return n.Name == candidate.Name }))
	}
}
