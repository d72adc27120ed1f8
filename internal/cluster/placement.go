package cluster

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Partitions is the number of groups that rooms are hashed into. It is the same
// in every cluster, so stored data may be keyed by it.
const Partitions = 4096

// Partition is a group of rooms that lie on the same nodes.
type Partition uint16

// PartitionOf returns a room's partition.
func PartitionOf(room string) Partition { return Partition(xxh3.HashString(room) % Partitions) }

// Weight is a name's claim on p in rendezvous hashing: the greatest wins.
func (p Partition) Weight(name string) uint64 { return xxh3.HashStringSeed(name, uint64(p)) }

// Homes returns the nodes that keep p: the first HomeCount of its Order.
// Adding or draining one node changes at most one of them.
func (m *Map) Homes(p Partition) []Node {
	n := m.HomeCount()
	return m.Order(p)[:n:n]
}

// IsHome reports whether the named node is one of p's Homes.
func (m *Map) IsHome(p Partition, name string) bool {
	return slices.ContainsFunc(m.Homes(p), func(n Node) bool { return n.Name == name })
}

// Order returns every node, in the order in which p prefers them: the best
// active node of each zone, then each zone's second best and so on, and the
// draining and then the leaving nodes last. The caller must not change it.
func (m *Map) Order(p Partition) []Node {
	if order := m.orders[p].Load(); order != nil {
		return *order
	}
	order := m.rank(p)
	m.orders[p].Store(&order)
	return order
}

func (m *Map) rank(p Partition) []Node {
	type candidate struct {
		index  int
		weight uint64
		round  int // how many better nodes share its zone
	}
	candidates := make([]candidate, len(m.Nodes))
	for i, n := range m.Nodes {
		candidates[i] = candidate{index: i, weight: p.Weight(n.Name)}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.weight, a.weight) })

	taken := map[string]int{}
	for i, c := range candidates {
		switch n := m.Nodes[c.index]; {
		case n.State == Leaving:
			candidates[i].round = MaxNodes + 1
		case n.State == Draining:
			candidates[i].round = MaxNodes
		case n.Zone != "":
			candidates[i].round = taken[n.Zone]
			taken[n.Zone]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.round, b.round) })

	order := make([]Node, len(candidates))
	for i, c := range candidates {
		order[i] = m.Nodes[c.index]
	}
	return order
}
