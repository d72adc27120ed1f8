package archive

import (
	"slices"
	"sort"

	"example.com/splitpoint/history"
)

// run is an inclusive range of positions.
type run struct{ from, to history.Pos }

func (r run) size() int64 { return int64(r.to-r.from) + 1 }

// closed gives an end to a missing range whose end is unknown.
func (r run) closed() run {
	if r.to == 0 {
		r.to = history.MaxPos
	}
	return r
}

// runs is a set of positions: sorted runs that don't overlap.
type runs []run

// touching returns the bounds of the runs that overlap r.
func (s runs) touching(r run) (first, end int) {
	first = sort.Search(len(s), func(i int) bool { return s[i].to >= r.from })
	if r.from > r.to {
		return first, first
	}
	return first, first + sort.Search(len(s)-first, func(i int) bool { return s[first+i].from > r.to })
}

// within returns the part of the set that lies in r.
func (s runs) within(r run) runs {
	first, end := s.touching(r)
	part := slices.Clone(s[first:end])
	for i := range part {
		part[i] = run{max(part[i].from, r.from), min(part[i].to, r.to)}
	}
	return part
}

// take removes r from the set, and returns what that removed.
func (s *runs) take(r run) runs {
	taken := s.within(r)
	if len(taken) == 0 {
		return nil
	}
	first, end := s.touching(r)
	var rest runs
	if from := (*s)[first].from; from < r.from {
		rest = append(rest, run{from, r.from - 1})
	}
	if to := (*s)[end-1].to; to > r.to {
		rest = append(rest, run{r.to + 1, to})
	}
	*s = slices.Replace(*s, first, end, rest...)
	return taken
}

func (s runs) size() (size int64) {
	for _, r := range s {
		size += r.size()
	}
	return size
}
