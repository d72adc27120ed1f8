package node

import (
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A store counts little of a stop towards retention, since the wall clock may have leapt. A peer that ran through the
// stop knows better. So a node notes how far the wall clock and its peers' stores' clocks are ahead of its own store's.
// At the next start, it counts as much more of the stop as both the wall clock and some peer have gained.

// clockTolerance is the least change that is worth noting or counting.
const clockTolerance = time.Second

// leads is how far other clocks were ahead of the store's, all at about one time.
type leads struct {
	Wall  time.Duration
	Peers map[string]time.Duration
}

// clocks compares a store's clock with the others.
type clocks struct {
	store  *store.Store
	wall   func() time.Time
	atStop leads

	turn  wait.Turn // which is held while the store makes blocks
	noted leads
}

// openClocks takes the last life's leads off the disk. They would age the records of this one, if the next went by them.
func openClocks(s *store.Store, wall func() time.Time) *clocks {
	c := &clocks{store: s, wall: wall, turn: wait.NewTurn()}
	if found, err := meta.Load[leads](s, meta.Clocks); err == nil && len(found.Peers) > 0 && meta.Save(s, meta.Clocks, leads{}) == nil {
		// A release that knows of no leads may have run since, and have dated records by a clock that lacked an earlier stop.
		if (found.Wall - s.LastLead()).Abs() <= 2*clockTolerance {
			c.atStop = found
		}
	}
	return c
}

// hear takes a reading of a peer's store's clock. That is the zero Time if it didn't say.
func (c *clocks) hear(peer string, theirs time.Time) {
	if theirs.IsZero() {
		return
	}
	defer c.turn.Take()()
	wall := c.wall().Round(0)
	if before, known := c.atStop.Peers[peer]; known {
		steady := c.store.Steady()
		if stop := min(theirs.Sub(steady)-before, wall.Sub(steady)-c.atStop.Wall); stop > clockTolerance {
			c.store.CountStop(stop)
		}
	}
	now := c.store.Now()
	if lead := wall.Sub(now); c.noted.Peers == nil || (lead-c.noted.Wall).Abs() > clockTolerance {
		c.noted = leads{Wall: lead, Peers: map[string]time.Duration{}}
	}
	if old, known := c.noted.Peers[peer]; !known || (theirs.Sub(now)-old).Abs() > clockTolerance {
		c.noted.Peers[peer] = theirs.Sub(now)
		_ = c.store.NoteMeta(meta.Clocks, protocol.Encode(c.noted)) // without it the next stop counts for little
	}
}
