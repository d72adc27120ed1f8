package succession

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Set is a set of positions, as intervals in order that don't touch. Its
// methods leave their operands alone.
type Set []protocol.Interval

// Between returns the positions from one to another, inclusive.
func Between(from, to history.Pos) Set {
	if from > to {
		return nil
	}
	return Set{{From: from, To: to}}
}

// SetOf returns the union of intervals, which it reorders and reuses.
func SetOf(intervals []protocol.Interval) Set {
	slices.SortFunc(intervals, func(a, b protocol.Interval) int { return cmp.Compare(a.From, b.From) })
	set := Set(intervals[:0])
	for _, next := range intervals {
		if last := len(set) - 1; last >= 0 && next.From <= set[last].To+1 {
			set[last].To = max(set[last].To, next.To)
		} else if next.From <= next.To {
			set = append(set, next)
		}
	}
	return set
}

// Union returns the positions in either set.
func (s Set) Union(other Set) Set { return SetOf(slices.Concat(s, other)) }

// Without returns the positions in s that are not in other.
func (s Set) Without(other Set) Set {
	var rest Set
	for _, kept := range s {
		for _, cut := range other[other.search(kept.From):] {
			if cut.From > kept.To {
				break
			}
			if cut.From > kept.From {
				rest = append(rest, protocol.Interval{From: kept.From, To: cut.From - 1})
			}
			kept.From = cut.To + 1
		}
		if kept.From <= kept.To {
			rest = append(rest, kept)
		}
	}
	return rest
}

// Intersect returns the positions in both sets.
func (s Set) Intersect(other Set) Set { return s.Without(s.Without(other)) }

// plus moves the positions, modulo 2^64. None may pass zero.
func (s Set) plus(distance history.Pos) Set {
	moved := slices.Clone(s)
	for i := range moved {
		moved[i].From, moved[i].To = moved[i].From+distance, moved[i].To+distance
	}
	return moved
}

// Has reports whether pos is in the set.
func (s Set) Has(pos history.Pos) bool {
	i := s.search(pos)
	return i < len(s) && s[i].From <= pos
}

// Covers reports whether all the positions from one to another are in the set.
func (s Set) Covers(from, to history.Pos) bool {
	i := s.search(to)
	return i < len(s) && s[i].From <= from
}

// Size counts the positions.
func (s Set) Size() (size uint64) {
	for _, interval := range s {
		size += uint64(interval.To-interval.From) + 1
	}
	return size
}

func (s Set) String() string {
	parts := make([]string, len(s))
	for i, r := range s {
		parts[i] = fmt.Sprintf("%d-%d", r.From, r.To)
	}
	return strings.Join(parts, ", ")
}

// Parts returns the positions as parts of a run.
func (s Set) Parts(log protocol.LogID, epoch uint64) []protocol.Part {
	parts := make([]protocol.Part, len(s))
	for i, r := range s {
		parts[i] = protocol.Part{Log: log, Epoch: epoch, From: r.From, To: r.To}
	}
	return parts
}

// search returns the index of the first interval that reaches pos.
func (s Set) search(pos history.Pos) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To >= pos })
}

// Readable returns the positions of a run that its node can serve.
func Readable(run *protocol.Run) Set {
	held := make([]protocol.Interval, len(run.Extents))
	for i, e := range run.Extents {
		held[i] = protocol.Interval{From: e.From, To: e.To}
	}
	if len(run.Damaged) == 0 {
		return SetOf(held)
	}
	return SetOf(held).Without(SetOf(slices.Clone(run.Damaged)))
}
