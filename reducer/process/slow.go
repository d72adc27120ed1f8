package process

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/reducer"
)

// In a shared Reducer a request gives way to others after slowAfter, start-up aside.
// So many may go on like that, and one more cuts off the oldest, after 4 s at the least.
const (
	slowAfter = time.Second
	maxSlow   = 3 * maxCopies
)

// ask has a copy answer one request, or one batch. If that turns out slow in a shared Reducer, it calls giveWay, with r.mu held.
func (r *Reducer) ask(c *child, exchange func() error, giveWay func()) error {
	starting := !c.asked
	wasCutOff := r.watch(c, giveWay)
	err := exchange()
	answered := err == nil || errors.Is(err, reducer.ErrRejected)
	if wasCutOff() {
		return c.abort(fmt.Errorf("it was cut off as the slowest of %d slow requests", maxSlow+1))
	}
	if starting && answered {
		r.mu.Lock()
		defer r.mu.Unlock()
		if took := time.Since(c.started); r.startUp == 0 || took < r.startUp {
			r.startUp = took
		}
	}
	return err
}

// watch moves a request out of the others' way if it turns out slow. The caller must call wasCutOff once it has ended.
func (r *Reducer) watch(c *child, giveWay func()) (wasCutOff func() bool) {
	if !r.options.Shared {
		return func() bool { return false }
	}
	r.mu.Lock()
	untilStarted := max(time.Until(c.started.Add(r.startUp)), 0)
	r.mu.Unlock()
	moved := make(chan struct{})
	timer := time.AfterFunc(untilStarted+slowAfter, func() {
		defer close(moved)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.slow = append(r.slow, c); len(r.slow) > maxSlow {
			victim := 0
			if r.startUp == 0 { // they may all be starting, and the oldest will be the first to tell
				victim = 1
			}
			r.slow[victim].kill()
			r.slow = slices.Delete(r.slow, victim, victim+1)
		}
		giveWay()
	})
	return func() bool {
		if timer.Stop() {
			return false
		}
		<-moved
		r.mu.Lock()
		defer r.mu.Unlock()
		before := len(r.slow)
		r.slow = slices.DeleteFunc(r.slow, func(other *child) bool { return other == c })
		return len(r.slow) == before
	}
}
