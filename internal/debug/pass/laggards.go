package pass

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
)

// A lane that has stalled keeps the others' later steps from the screen. If one of those ended first, the judge would get all
// that pair by pair, and replay it, at ten times the cost. So lanes end from the shortest on, and the screen runs in between.

// heldBack is how many waiting steps are worth another run of the screen.
func (p *Pass) heldBack() uint64 { return min(p.opt.Pace, 2*leastRound) }

func bySize(x, y *lane) int { return cmp.Compare(x.Size, y.Size) }

// isHeldBack reports whether many of a lane's steps wait for one that is further behind.
func (p *Pass) isHeldBack(l *lane) bool {
	return uint64(len(l.Steps)) >= p.heldBack() && slices.MinFunc(p.lanes, bySize).Size+p.heldBack() <= l.Size
}

// retireLaggard ends a lane, and screens what waited only for that.
func (p *Pass) retireLaggard(ended *lane) error {
	if err := p.retire(ended, nil); err != nil || len(p.lanes) < 2 {
		return err
	} else if ended.Size+p.heldBack() > slices.MinFunc(p.lanes, bySize).Size {
		return nil
	}
	return p.settle()
}

// retireLaggards ends those that hold back two others, once no lane reads on. It notes their cuts.
// It is only for a listing, whose pass is unbound. A query relies on its last lanes being ended as the oracle ends them.
func (p *Pass) retireLaggards(cuts map[history.Place]*history.Cut) error {
	if p.forest != nil {
		return nil
	}
	for len(p.lanes) > 2 {
		lanes := slices.SortedStableFunc(slices.Values(p.lanes), bySize)
		if !p.isHeldBack(lanes[len(lanes)-2]) {
			return nil
		}
		cuts[lanes[0].At] = lanes[0].Cut
		if err := p.retireLaggard(lanes[0]); err != nil {
			return err
		}
	}
	return nil
}
