package recorder

import (
	"slices"
	"time"
)

// roundsAhead is how many rounds may follow one that isn't saved yet. The next waits
// for it, but only for maxHold, since other logs may lie on other nodes.
const roundsAhead, maxHold = 2, 4 * time.Second

// pace spaces the rounds. Each sends a pack to every node. A small pack costs a
// node nearly as much as a large one, and a busy node takes one pack from each
// recorder in turn. So few are under way while the cluster is slow or out of reach.
type pace struct {
	last time.Time // when the last batch left
	// unsaved is when each batch left, of those after the last that is saved.
	// So a few logs whose nodes are down don't slow the others.
	unsaved []time.Time
	sliced  bool // a round under way has left part of a backlog, so the next waits for all that is under way
}

func (p *pace) leave() time.Time {
	p.last = time.Now()
	p.unsaved = append(p.unsaved, p.last)
	return p.last
}

func (p *pace) saved(left time.Time) {
	p.unsaved = slices.DeleteFunc(p.unsaved, func(other time.Time) bool { return !other.After(left) })
	if p.sliced && len(p.unsaved) == 0 {
		*p = pace{} // the next slice is due at once
	}
}

// next returns when the next round is due, given the usual interval.
func (p *pace) next(interval time.Duration) time.Time {
	if len(p.unsaved) > 0 && (p.sliced || p.last.Sub(p.unsaved[0]) >= roundsAhead*interval) {
		interval = max(interval, maxHold)
	}
	return p.last.Add(interval)
}
