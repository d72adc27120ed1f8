package uplink

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// routes is a map's placement as one flat table of node numbers. Through the
// map itself, each run would cost several cache misses and a look-up by name.
type routes struct {
	m       *cluster.Map
	health  []*health        // in the order of m.Nodes
	domains []cluster.Domain // likewise
	// A run has width candidates, of which the first are its homes, and needs enough of them.
	width, homes, enough int
	table                []uint16 // for each partition its candidates plus 1, or zeros until it is needed
}

// currentRoutes needs l.mu.
func (l *Link) currentRoutes(m *cluster.Map) *routes {
	if l.routes == nil || l.routes.m != m {
		r := &routes{m: m, width: len(protocol.Candidates(m, 0)), homes: m.HomeCount(), enough: m.SaveCount()}
		r.table = make([]uint16, cluster.Partitions*r.width)
		for _, node := range m.Nodes {
			r.health = append(r.health, l.health(node.Name))
			r.domains = append(r.domains, m.Domain(node))
		}
		l.routes = r
	}
	return l.routes
}

// median needs the link's mu.
func (r *routes) median(of func(*health, time.Time) time.Duration, now time.Time) time.Duration {
	all := make([]time.Duration, len(r.health))
	for node, h := range r.health {
		all[node] = of(h, now)
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// row needs the link's mu.
func (r *routes) row(p cluster.Partition) []uint16 { return r.table[int(p)*r.width:][:r.width] }

// fill needs the link's mu.
func (r *routes) fill(p cluster.Partition) {
	for i, candidate := range protocol.Candidates(r.m, p) {
		r.row(p)[i] = uint16(1 + slices.IndexFunc(r.m.Nodes, func(n cluster.Node) bool { return n.Name == candidate.Name }))
	}
}
