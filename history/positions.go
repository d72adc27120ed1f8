package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// Interval is an inclusive range of positions. It is stored and sent as an array, and so can't gain a field.
type Interval struct {
	_        struct{} `cbor:",toarray"`
	From, To Pos
}

// Positions is a set of positions, as intervals in order that don't touch. Its
// methods leave their operands alone, except for Add.
type Positions []Interval

// Between returns the positions from one to another, inclusive.
func Between(from, to Pos) Positions {
	if from > to {
		return nil
	}
	return Positions{{From: from, To: to}}
}

// PositionsOf returns the union of intervals, which it reorders and reuses.
func PositionsOf(intervals []Interval) Positions {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	set := Positions(intervals[:0])
	for _, next := range intervals {
		if last := len(set) - 1; last >= 0 && next.From <= set[last].To+1 {
			set[last].To = max(set[last].To, next.To)
		} else if next.From <= next.To {
			set = append(set, next)
		}
	}
	return set
}

// Add returns the set with the positions from one to another. Like append, it may
// write over the set's memory, and so it costs no copy where Union would.
func (s Positions) Add(from, to Pos) Positions {
	if from > to {
		return s
	}
	first := sort.Search(len(s), func(i int) bool { return s[i].To+1 >= from })
	end := sort.Search(len(s), func(i int) bool { return s[i].From > to+1 })
	if first < end {
		from, to = min(from, s[first].From), max(to, s[end-1].To)
	}
	return slices.Replace(s, first, end, Interval{From: from, To: to})
}

// Union returns the positions in either set.
func (s Positions) Union(other Positions) Positions { return PositionsOf(slices.Concat(s, other)) }

// Without returns the positions in s that are not in other.
func (s Positions) Without(other Positions) Positions {
	var rest Positions
	for _, kept := range s {
		for _, cut := range other[other.search(kept.From):] {
			if cut.From > kept.To {
				break
			}
			if cut.From > kept.From {
				rest = append(rest, Interval{From: kept.From, To: cut.From - 1})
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
func (s Positions) Intersect(other Positions) Positions { return s.Without(s.Without(other)) }

// Plus moves the positions, modulo 2^64. None may pass zero.
func (s Positions) Plus(distance Pos) Positions {
	moved := slices.Clone(s)
	for i := range moved {
		moved[i].From, moved[i].To = moved[i].From+distance, moved[i].To+distance
	}
	return moved
}

// Has reports whether pos is in the set.
func (s Positions) Has(pos Pos) bool {
	_, found := s.Find(pos)
	return found
}

// Find returns the interval that holds pos.
func (s Positions) Find(pos Pos) (Interval, bool) {
	if i := s.search(pos); i < len(s) && s[i].From <= pos {
		return s[i], true
	}
	return Interval{}, false
}

// Covers reports whether all the positions from one to another are in the set.
func (s Positions) Covers(from, to Pos) bool {
	i := s.search(to)
	return i < len(s) && s[i].From <= from
}

// Size counts the positions.
func (s Positions) Size() (size uint64) {
	for _, interval := range s {
		size += uint64(interval.To-interval.From) + 1
	}
	return size
}

func (s Positions) String() string {
	parts := make([]string, len(s))
	for i, r := range s {
		parts[i] = fmt.Sprintf("%d-%d", r.From, r.To)
	}
	return strings.Join(parts, ", ")
}

// search returns the index of the first interval that reaches pos.
func (s Positions) search(pos Pos) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To >= pos })
}
