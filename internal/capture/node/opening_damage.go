package node

import (
	"maps"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// damagePatience is how long a repeat waits for records of which no copy can be read. The errors may pass,
// and a recorder that is told of a gap drops the rest of its run.
const damagePatience = 30 * time.Second

// repeater is a log, as given again over one connection. Another node may see the end of its wait.
type repeater struct {
	from *wire.Session
	log  protocol.LogID
}

// damageWaits has when a comparison first met such records.
type damageWaits struct {
	mu    sync.Mutex
	since map[repeater]time.Time
}

func (d *damageWaits) mayPass(r repeater) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	isOver := func(_ repeater, since time.Time) bool { return time.Since(since) > 10*damagePatience }
	if d.since == nil {
		d.since = map[repeater]time.Time{}
	}
	if isOver(r, d.since[r]) {
		maps.DeleteFunc(d.since, isOver)
		d.since[r] = time.Now()
	}
	return time.Since(d.since[r]) < damagePatience
}
