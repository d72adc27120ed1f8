package wire

import (
	"context"
	"sync"
	"sync/atomic"
)

// mostIdle bounds the goroutines that wait for a call to answer.
const mostIdle = 256

// workers keeps handlers' goroutines for further calls. A new one has to grow its
// stack several times, which costs as much as reading the call.
type workers struct {
	sync.WaitGroup
	ctx     context.Context
	idle    chan func()
	waiting atomic.Int64
}

// do never waits: it starts another goroutine if none is idle.
func (w *workers) do(task func()) {
	select {
	case w.idle <- task:
	default:
		w.Go(func() {
			for ; task != nil; task = w.next() {
				task()
			}
		})
	}
}

func (w *workers) next() (task func()) {
	defer w.waiting.Add(-1)
	if w.waiting.Add(1) <= mostIdle {
		select {
		case task = <-w.idle:
		case <-w.ctx.Done():
		}
	}
	return task
}
