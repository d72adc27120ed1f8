package store

import (
	"context"
	"sync"
)

// calls counts the calls in progress, so that Close can wait for them.
type calls struct {
	closing context.Context // ends as Close begins, which cuts long calls short
	shut    context.CancelFunc

	mu      sync.RWMutex
	closed  bool
	running sync.WaitGroup
}

func newCalls() *calls {
	closing, shut := context.WithCancel(context.Background())
	return &calls{closing: closing, shut: shut}
}

// enter begins a call, which leave ends.
func (c *calls) enter() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return ErrClosed
	}
	c.running.Add(1)
	return nil
}

func (c *calls) leave() { c.running.Done() }

// close refuses further calls, and waits for those in progress. A second close returns false at once.
func (c *calls) close() (first bool) {
	c.mu.Lock()
	first, c.closed = !c.closed, true
	c.shut()
	c.mu.Unlock()
	if first {
		c.running.Wait()
	}
	return first
}
