package wait

import "sync/atomic"

// Lazy is a Once that costs nothing until it is asked. The zero value is ready.
type Lazy[T any] struct{ call atomic.Pointer[lazyCall[T]] }

type lazyCall[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// Get returns the result of the first f that it was given.
func (l *Lazy[T]) Get(f func() (T, error)) (T, error) {
	if l.call.Load() == nil {
		if call := (&lazyCall[T]{done: make(chan struct{})}); l.call.CompareAndSwap(nil, call) {
			call.value, call.err = f()
			close(call.done)
		}
	}
	call := l.call.Load()
	<-call.done
	return call.value, call.err
}
