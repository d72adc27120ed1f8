package recorder

import (
	"cmp"
	"slices"
	"time"
)

const (
	minFlushInterval = 75 * time.Millisecond
	// packsPerSecond is what a node should get from all recorders together, unless they are more than that.
	packsPerSecond = 8000
	// maxSlowInterval is how far a slow cluster stretches the interval.
	maxSlowInterval = 500 * time.Millisecond
)

// pace spaces the rounds. Each sends a pack to every node, and a small pack
// costs a node nearly as much as a large one. So rounds are further apart where
// recorders are many, and while the cluster is slow or out of reach.
type pace struct {
	// unsaved is when each batch left, of those after the last that is saved.
	// So a few logs whose nodes are down don't slow the others.
	unsaved []time.Time
}

func (p *pace) leave() time.Time {
	p.unsaved = append(p.unsaved, time.Now())
	return p.unsaved[len(p.unsaved)-1]
}

func (p *pace) saved(left time.Time) {
	p.unsaved = slices.DeleteFunc(p.unsaved, func(other time.Time) bool { return !other.After(left) })
}

// interval takes the one that the options give, or zero.
func (p *pace) interval(given time.Duration, recorders int) time.Duration {
	shared := time.Duration(min(recorders, packsPerSecond)) * time.Second / packsPerSecond
	interval := cmp.Or(given, max(minFlushInterval, shared))
	if len(p.unsaved) == 0 {
		return interval
	}
	return max(interval, min(time.Since(p.unsaved[0])/2, maxSlowInterval))
}
