// Package once shares the result of a call that may wait for the network.
package once

import "sync/atomic"

// Values is sync.OnceValues, except that later callers wait on a channel. One
// that waited for a mutex would stop testing/synctest's clock, and with it the
// call that it waits for.
func Values[T any](f func() (T, error)) func() (T, error) {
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
