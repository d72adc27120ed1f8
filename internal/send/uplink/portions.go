package uplink

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/internal/cluster/wire"
)

// portions has the most runs for the next pack, of each node that has turned a shipment's last one down whole.
// Its disk may have room only for less, and for good, if smaller packs take all that expiry frees.
type portions map[int]int

// note takes in an answer, and reports whether it has lifted a node's limit.
func (p *portions) note(a answer) (isLifted bool) {
	if errors.Is(a.err, wire.ErrFailed) {
		if *p == nil {
			*p = portions{}
		}
		(*p)[a.node] = (len(a.runs) + 1) / 2
	} else if isLifted = a.err == nil && (*p)[a.node] > 0; isLifted {
		delete(*p, a.node)
	}
	return isLifted
}

// portion returns the runs that a node is sent now, of those that it needs. The smallest go first, so that none waits for one that can't fit.
func (s *Shipment) portion(node int, runs []int32) []int32 {
	most := s.portions[node]
	if most == 0 || len(runs) <= most {
		return runs
	}
	sizes := make([]int, len(s.runs))
	for _, run := range runs {
		for _, content := range s.runs[run].Contents {
			sizes[run] += len(content)
		}
	}
	slices.SortStableFunc(runs, func(a, b int32) int { return cmp.Compare(sizes[a], sizes[b]) })
	slices.Sort(runs[:most])
	return runs[:most]
}
