package serve

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/base/wait"
)

var errGaveWay = errors.New("memory is short")

// shortage lets only one question go on while memory is short. The others drop their work, and begin again one at a time.
// Nobody knows beforehand what a question will take.
type shortage struct {
	isOn   func() bool
	goesOn *semaphore.Weighted
}

func newShortage(isOn func() bool) shortage { return shortage{isOn, semaphore.NewWeighted(1)} }

func (s shortage) limit(read reading) reading {
	if s.isOn == nil {
		return read
	}
	return func(r *http.Request) (answer, error) {
		if found, err := s.try(read, r); !errors.Is(err, errGaveWay) {
			return found, err
		}
		if err := s.goesOn.Acquire(r.Context(), 1); err != nil {
			return nil, err
		}
		defer s.goesOn.Release(1)
		return read(r)
	}
}

func (s shortage) try(read reading, r *http.Request) (answer, error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, end := context.WithCancelCause(r.Context())
	defer end(nil)
	watching.Go(func() {
		for wait.For(ctx, 20*time.Millisecond) == nil {
			switch {
			case !s.isOn():
			case s.goesOn.TryAcquire(1):
				<-ctx.Done()
				s.goesOn.Release(1)
			default:
				end(errGaveWay)
			}
		}
	})
	found, err := read(r.WithContext(ctx))
	if ctx.Err() != nil { // a read that was cut short might pass for a refusal
		return nil, context.Cause(ctx)
	}
	return found, err
}
