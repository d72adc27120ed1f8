package protocol

import (
	"slices"

	"example.com/splitpoint/internal/cluster"
)

// Shedding is a node's word on which rooms should wait in the recorders' spools, since it can't save all.
// Equal shares would make every room late. So all nodes shed whole partitions, from the last down.
//
// It is advice, on which no promise rests: a partition that waits is one that vouches list as behind.
type Shedding struct {
	Partitions int `cbor:",omitempty"`
	// Promoted are those of them that someone has just asked about, in order. They don't wait.
	Promoted []cluster.Partition `cbor:",omitempty"`
}

// IsZero reports whether no room is to wait.
func (s Shedding) IsZero() bool { return s.Partitions == 0 }

// Covers reports whether a partition is among the shed ones, promoted or not.
func (s Shedding) Covers(p cluster.Partition) bool { return int(p) >= cluster.Partitions-s.Partitions }

// Promotes reports whether a partition is promoted.
func (s Shedding) Promotes(p cluster.Partition) bool {
	_, found := slices.BinarySearch(s.Promoted, p)
	return found
}

// Holds reports whether a partition's logs are to wait.
func (s Shedding) Holds(p cluster.Partition) bool { return s.Covers(p) && !s.Promotes(p) }

// AgreedShedding is what a cluster sheds, given the word of each node that answers.
// It takes half of them, since the others can save without one that is slow.
func AgreedShedding(words []Shedding) (agreed Shedding) {
	if len(words) == 0 {
		return agreed
	}
	counts := make([]int, len(words))
	for i, word := range words {
		counts[i], agreed.Promoted = word.Partitions, append(agreed.Promoted, word.Promoted...)
	}
	slices.Sort(counts)
	slices.Sort(agreed.Promoted)
	agreed.Partitions = counts[len(counts)/2]
	return agreed
}
