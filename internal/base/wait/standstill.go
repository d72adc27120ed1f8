package wait

import (
	"sync"
	"time"
)

// Watch notices that this process has stood still, as when a signal stops it.
type Watch struct {
	least time.Duration

	mu         sync.Mutex
	timer      *time.Timer // nil once it has ended
	ran        time.Time
	stoodStill bool
}

// WatchForStandstill begins to look for one of some length. The caller ends it.
func WatchForStandstill(least time.Duration) *Watch {
	w := &Watch{least: least, ran: time.Now()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(least/4, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.timer != nil {
			w.look()
			w.timer.Reset(least / 4)
		}
	})
	return w
}

func (w *Watch) look() {
	w.stoodStill, w.ran = w.stoodStill || time.Since(w.ran) > w.least, time.Now()
}

// End reports whether there was one.
func (w *Watch) End() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
	w.look()
	return w.stoodStill
}
