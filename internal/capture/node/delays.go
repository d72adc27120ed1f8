package node

import (
	"slices"
	"sync"
	"time"
)

// keptDelays covers five seconds or more, so that one pause makes no node slow.
const keptDelays = 21

// delays remembers how long the peers' last answers took.
type delays struct {
	mu     sync.Mutex
	byPeer map[string][]time.Duration
}

func (d *delays) note(peer string, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	earlier := d.byPeer[peer]
	d.byPeer[peer] = append(earlier[max(len(earlier)+1-keptDelays, 0):], took)
}

// usual returns the times within which three answers in four came. It leaves out the peers that have yet to answer often enough.
func (d *delays) usual() map[string]time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	usual := map[string]time.Duration{}
	for peer, times := range d.byPeer {
		if len(times) == keptDelays {
			usual[peer] = slices.Sorted(slices.Values(times))[keptDelays*3/4]
		}
	}
	return usual
}
