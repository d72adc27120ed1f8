package node

import (
	"sync"
	"time"
)

// checkup has a node ask itself for its status, since it answers its peers from memory even while its disk hangs.
type checkup struct {
	mu       sync.Mutex
	underWay bool
	last     time.Time
	unsound  time.Time // since when none has ended well, or zero
}

// brokenFor is protocol.WitnessReply.Broken. It never waits for the disk.
func (n *Node) brokenFor() (broken time.Duration) {
	c, m := &n.checkup, n.view.Map()
	if !m.Heals() {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.unsound.IsZero() {
		broken = time.Since(c.unsound)
	}
	if c.underWay || time.Since(c.last) < min(m.HealAfter/10, 10*time.Second) {
		return broken
	}
	if c.underWay, c.last = true, time.Now(); c.unsound.IsZero() {
		c.unsound = c.last
	}
	go func() { // Close can't wait for it
		isSound := !n.Status().Broken
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.underWay = false; isSound {
			c.unsound = time.Time{}
		}
	}()
	return broken
}
