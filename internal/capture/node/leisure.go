package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
)

const (
	// brisk is how long a node may take over a pack, as a rule, before other work gives way.
	brisk = 50 * time.Millisecond
	// Imports give way later. Their own syncs slow the packs, of a node that recorders have just done without.
	briskWhileImporting = 250 * time.Millisecond
	// mostRest is the longest rest after a step, in lengths of that step. Even in an overload holes must get filled.
	mostRest    = 15
	longestRest = 2 * time.Second
	// pressureLasts is how long a measure of pressure counts when no packs come.
	pressureLasts = time.Second
)

// pressure is how long packs have lately taken here. That one measure shows a
// shortage of cores, of memory and of the disk's time alike.
type pressure struct {
	lately atomic.Int64 // a mean that forgets; an update that loses a race is no loss
	noted  atomic.Pointer[time.Time]
}

// note takes in a pack that ends now.
func (p *pressure) note(began time.Time) {
	now, lately := time.Now(), p.felt()
	p.lately.Store(int64(lately + (now.Sub(began)-lately)/32))
	p.noted.Store(&now)
}

func (p *pressure) felt() time.Duration {
	if noted := p.noted.Load(); noted == nil || time.Since(*noted) > pressureLasts {
		return 0
	}
	return time.Duration(p.lately.Load())
}

// leisure admits work that can wait, in short steps. It has half the cores while
// packs are brisk, and the slower they get the longer it rests after each step.
type leisure struct {
	pressure *pressure
	brisk    time.Duration
	places   chan struct{}
}

func newLeisure(p *pressure, brisk time.Duration) leisure {
	return leisure{p, brisk, make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))}
}

// do runs one step, which must not wait for another node.
func (l leisure) do(ctx context.Context, step func() error) error {
	select {
	case l.places <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-l.places }()
	began := time.Now()
	err := step()
	if rests := min(l.pressure.felt()/l.brisk, mostRest); rests > 0 {
		_ = wait.For(ctx, min(rests*time.Since(began), longestRest)) // the next step meets the same error
	} else {
		runtime.Gosched()
	}
	return err
}

// roomsPerStep makes a step of about a millisecond.
const roomsPerStep = 256

// inSteps does a little work for each of many items.
func inSteps[T any](ctx context.Context, l leisure, items []T, work func(T) error) (err error) {
	for ; len(items) > 0 && err == nil; items = items[min(len(items), roomsPerStep):] {
		err = l.do(ctx, func() (err error) {
			for i := 0; i < min(len(items), roomsPerStep) && err == nil; i++ {
				err = work(items[i])
			}
			return err
		})
	}
	return err
}
