package node

import (
	"maps"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// damagePatience is how long a repeat waits for records of which no copy can be read. The errors may pass,
// and a recorder that is told of a gap drops the rest of its run.
const damagePatience = 30 * time.Second

// damageWaits has, by log, when a comparison first met such records.
type damageWaits struct {
	mu    sync.Mutex
	since map[protocol.LogID]time.Time
}

func (d *damageWaits) mayPass(log protocol.LogID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	isOver := func(_ protocol.LogID, since time.Time) bool { return time.Since(since) > 10*damagePatience }
	if d.since == nil {
		d.since = map[protocol.LogID]time.Time{}
	}
	if isOver(log, d.since[log]) {
		maps.DeleteFunc(d.since, isOver)
		d.since[log] = time.Now()
	}
	return time.Since(d.since[log]) < damagePatience
}
