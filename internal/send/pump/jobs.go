package pump

import (
	"context"
	"sync"
)

// jobs is the slow work that runs beside the pump's goroutine, and hands its results back as functions.
type jobs struct {
	ctx     context.Context // ends when the pump stops
	stop    context.CancelFunc
	running sync.WaitGroup
	results chan func()
}

// post has the pump's goroutine run f, unless the pump stops first.
func (j *jobs) post(f func()) {
	select {
	case j.results <- f:
	case <-j.ctx.Done():
	}
}
