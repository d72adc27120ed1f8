// Package flow decides how much a recorder may send, when, and to which node.
// It does no I/O and reads no clock: callers say what has happened, and when.
//
//	When is the next round?        NextRound                 rounds.go
//	How much of a log goes in it?  Hot, Allow                portion.go
//	How much may be under way?     Full, StreamShare         window.go
//	Which logs wait their turn?    Shedding                  shedding.go
//	Which go first?                Asked                     asked.go
//	Which nodes get a run?         Plan                      plan.go
//
// The answers rest on two measures: how each node answers (node.go), and how
// long saving takes on the whole (strain.go).
package flow

import (
	"sync"
	"time"
)

// RetryDelay is the pause before a call that failed is made again.
const RetryDelay = 50 * time.Millisecond

// Flow is one recorder's flow control. Its zero value is ready, and it is safe for concurrent use.
type Flow struct {
	mu       sync.Mutex
	rounds   rounds
	window   window
	strain   strain
	rush     rush
	shedding shedding
	asked    asked

	nodes      map[string]*node
	answeredAt time.Time // when any node last answered a pack
	reachedAt  time.Time // or a call of any kind

	// What the nodes say of the cluster's other recorders.
	recorders   int
	usualWait   time.Duration // the median of their Waited
	usualWaitAt time.Time
}

// Heard takes in a node's word of how many recorders it serves, and of how long their
// records usually wait to be sent. A node that isn't saturated gives zero for that.
func (f *Flow) Heard(recorders int, usualWait time.Duration, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recorders = recorders
	if usualWait > 0 {
		f.usualWait, f.usualWaitAt = usualWait, now
	}
}

// Saved takes in how long some runs took from their first sending until they were saved.
func (f *Flow) Saved(took time.Duration, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	// Saving is quick while the nodes shed, but only since some rooms wait. With two copies fewer have to.
	isSlow, isRush := !f.shedding.agreed.IsZero(), f.rush.on(&f.strain, now)
	isSlow = isSlow || took > slowFrom || isRush && took > slowWhile
	if isSlow && !isRush {
		f.rush.begin(&f.strain, now)
	}
	f.strain.note(isSlow, now)
	f.strain.noteTime(took, now)
	f.shedding.saving += (took - f.shedding.saving) / 4
}
