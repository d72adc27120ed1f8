// Package wait has ways to wait that also work under testing/synctest's clock.
package wait

import (
	"context"
	"sync/atomic"
	"time"
)

// For sleeps. If ctx has ended by then, or ends sooner, it returns the cause.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Once is sync.OnceValues, except that later callers wait on a channel. One
// that waited for a mutex would stop testing/synctest's clock, and with it the
// call that it waits for.
func Once[T any](f func() (T, error)) func() (T, error) {
	var (
		begun atomic.Bool
		done  = make(chan struct{})
		value T
		err   error
	)
	return func() (T, error) {
		if begun.CompareAndSwap(false, true) {
			value, err = f()
			close(done)
		}
		<-done
		return value, err
	}
}
