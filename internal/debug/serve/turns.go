package serve

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/base/private"
)

// waitingPerTurn is how many requests may wait for each that is at work. Any more are refused at once.
const waitingPerTurn = 4

// turns bounds the requests that are at work, and those that wait.
type turns struct{ working, admitted *semaphore.Weighted }

func newTurns(atOnce int) turns {
	return turns{semaphore.NewWeighted(int64(atOnce)), semaphore.NewWeighted(int64(atOnce) * (1 + waitingPerTurn))}
}

// limit returns a reading that ends with its request's time. Work that is slow to notice that keeps its turn until it does.
func (t turns) limit(read reading) reading {
	return func(r *http.Request) (answer, error) {
		if !t.admitted.TryAcquire(1) {
			return nil, errBusy
		}
		var found answer
		done := make(chan error, 1)
		go func() {
			var err error
			found, err = t.take(read, r)
			t.admitted.Release(1)
			done <- err
		}()
		select {
		case err := <-done:
			if r.Context().Err() == nil { // or else a read that was cut short might pass for a refusal
				return found, err
			}
		case <-r.Context().Done():
		}
		return nil, context.Cause(r.Context())
	}
}

func (t turns) take(read reading, r *http.Request) (_ answer, err error) {
	if err := t.working.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer t.working.Release(1)
	defer survivePanic(&err)
	return read(r)
}

// survivePanic keeps one room from ending the server. Package http does so only for a request's own goroutine.
func survivePanic(err *error) {
	if cause := recover(); cause != nil {
		*err = private.Hide("the reading panicked", fmt.Errorf("%v", cause))
	}
}
