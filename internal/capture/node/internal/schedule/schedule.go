// Package schedule decides which of a node's work goes next. Capture never waits here. All
// else runs in short steps, each of a [Class], and waits in these lines and not in Go's.
//
//   - A class takes what cores are spare while the [Load] is one that it tolerates. Lower classes tolerate less.
//   - At any load it gets its floor, so that nothing starves.
//   - Where classes want the same core, floors come first, and then ranks.
//
// classes.go has the figures, and policy.go the decisions. If capture alone is too much, a [Shedder] has some rooms wait.
package schedule

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// lookEvery is how soon a step that waits notices that the load has fallen, or its floor has grown back.
const lookEvery = 5 * time.Millisecond

// Scheduler is one node's. It is safe for concurrent use.
type Scheduler struct {
	load func() Load

	mu      sync.Mutex
	policy  policy
	looking bool // a look is due
}

// New returns a scheduler for the process's cores. It often asks for the load, which must be quick.
func New(load func() Load) *Scheduler {
	return &Scheduler{load: load, policy: policy{cores: runtime.GOMAXPROCS(0)}}
}

// Load returns what the scheduler goes by.
func (s *Scheduler) Load() Load { return s.load() }

// Gate gives turns to one kind of step.
type Gate struct {
	scheduler *Scheduler
	work      work
}

// Reading returns the gate for a class's steps that write nothing.
func (s *Scheduler) Reading(c Class) Gate { return Gate{s, work{class: c, size: place}} }

// Writing returns the gate for its steps that may wait for a write to the disk.
func (s *Scheduler) Writing(c Class) Gate { return Gate{s, work{class: c, writes: true, size: place}} }

// fewItems are too little work to wait for.
const fewItems = 8

// For returns the gate for a step about so many logs. Small ones share a place, and so a write to the disk.
func (g Gate) For(logs int) Gate {
	if g.work.size = min(logs, place); logs < fewItems {
		g.work.size = 0
	}
	return g
}

// Do runs one step when its turn has come. The step must not wait for another node, nor for a recorder.
func (g Gate) Do(ctx context.Context, do func() error) error {
	if g.work.size == 0 {
		return do()
	}
	s := g.ask()
	defer g.scheduler.leave(s)
	select {
	case <-s.start:
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// InSteps does a little work for each of many items, in steps of about a millisecond.
func InSteps[T any](ctx context.Context, g Gate, items []T, work func(T) error) error {
	for some := range slices.Chunk(items, place) {
		err := g.Do(ctx, func() (err error) {
			for i := 0; i < len(some) && err == nil; i++ {
				err = work(some[i])
			}
			return err
		})
		if err != nil {
			return err
		}
		runtime.Gosched()
	}
	return nil
}

func (g Gate) ask() *step {
	s := &step{work: g.work, start: make(chan struct{})}
	g.scheduler.change(func(time.Time) { g.scheduler.policy.join(s) })
	return s
}

func (s *Scheduler) leave(ended *step) { s.change(func(now time.Time) { s.policy.leave(ended, now) }) }

// change begins all the steps that may go after it.
func (s *Scheduler) change(do func(now time.Time)) {
	load := s.load()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	do(now)
	for next := s.policy.next(load, now); next != nil; next = s.policy.next(load, now) {
		close(next.start)
	}
	for c := Class(0); c < classes && !s.looking; c++ {
		if s.looking = s.policy.waiting(c) > 0; s.looking {
			time.AfterFunc(lookEvery, func() { s.change(func(time.Time) { s.looking = false }) })
		}
	}
}

// Use is how a class is faring.
type Use struct {
	Class   Class
	Waiting int           // steps
	Took    time.Duration // by all its steps so far
}

// Uses returns each class's.
func (s *Scheduler) Uses() (uses []Use) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range classes {
		uses = append(uses, Use{c, s.policy.waiting(c), s.policy.accounts[c].used})
	}
	return uses
}
