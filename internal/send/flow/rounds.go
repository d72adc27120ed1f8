package flow

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	minInterval, busyInterval, maxInterval = 75 * time.Millisecond, 250 * time.Millisecond, time.Second

	// rateMemory is about how far back a recorder looks to tell how busy it is.
	rateMemory = time.Second

	// roundsAhead is how many rounds may follow one that isn't saved yet. The next waits
	// for it, but only for maxHold, since other logs may lie on other nodes.
	roundsAhead, maxHold = 2, 4 * time.Second
)

// rounds spaces the batches. Each sends a pack to every node. A small pack costs a
// node nearly as much as a large one, and a busy node takes one pack from each
// recorder in turn. So few are under way while the cluster is slow or out of reach.
type rounds struct {
	last time.Time // when the last batch left
	// unsaved is when each batch left, of those after the last that is saved.
	// So a few logs whose nodes are down don't slow the others.
	unsaved []time.Time
	sliced  bool          // a round under way has left part of a backlog, so the next waits for all that is under way
	waited  time.Duration // by the last batch's records, on average
	rate    float64       // records a second, as of the last batch
	ratedAt time.Time
}

// IntervalFor is how far apart a recorder's packs should be, given its records a second and the cluster's recorders.
//
// Each log in a pack costs its name, its chain hash and some cache misses, however few records it brings. So
// a busy recorder in a large fleet lets more gather: see journal/taking-packs-cheaply.md.
func IntervalFor(recorders int, rate float64) time.Duration {
	const smallFleet, largeFleet, quiet, busy = 16, 100, 250, 500
	share := min(progress(float64(recorders), smallFleet, largeFleet), progress(rate, quiet, busy))
	return max(minInterval+time.Duration(share*float64(busyInterval-minInterval)), intervalInCrowd(recorders))
}

// progress is how far a value has come between two others, from 0 to 1.
func progress(value, from, to float64) float64 { return min(max((value-from)/(to-from), 0), 1) }

// intervalInCrowd holds for quiet recorders too. A call costs a node as much as a hundred
// records, and the more recorders a cluster has, the more nodes share each one's records.
func intervalInCrowd(recorders int) time.Duration {
	const few, perFurther = 400, 400 * time.Microsecond
	return min(minInterval+perFurther*time.Duration(max(recorders-few, 0)), maxInterval)
}

// Interval is IntervalFor this recorder.
func (f *Flow) Interval() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.interval()
}

func (f *Flow) interval() time.Duration { return IntervalFor(f.recorders, f.rounds.rate) }

// NextRound returns when the next round is due. The host may have chosen an interval; zero means Interval.
func (f *Flow) NextRound(chosen time.Duration) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	r, interval := &f.rounds, cmp.Or(chosen, f.interval())
	if len(r.unsaved) > 0 && (r.sliced || r.last.Sub(r.unsaved[0]) >= roundsAhead*interval) {
		interval = max(interval, maxHold)
	}
	return r.last.Add(interval)
}

// BatchLeft notes a batch of so many records, and how long they had waited. BatchSaved knows it by this moment.
func (f *Flow) BatchLeft(records int, waited time.Duration, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &f.rounds
	r.rate, r.ratedAt = r.rate*math.Exp(-float64(now.Sub(r.ratedAt))/float64(rateMemory))+float64(records)/rateMemory.Seconds(), now
	r.last, r.unsaved, r.waited = now, append(r.unsaved, now), waited
}

// BatchSaved notes that each run has its outcome, of the batch that left at some moment.
func (f *Flow) BatchSaved(left time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &f.rounds
	r.unsaved = slices.DeleteFunc(r.unsaved, func(other time.Time) bool { return !other.After(left) })
	if r.sliced && len(r.unsaved) == 0 {
		r.sliced, r.last = false, time.Time{} // the next slice is due at once
	}
}

// Waited is how long the last batch's records had waited to be sent. The nodes take the median of all recorders'.
func (f *Flow) Waited() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.rounds.waited
}
