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

// damageWaits has the spells in which comparisons have met such records.
type damageWaits struct {
	mu     sync.Mutex
	spells map[repeater]damageSpell
}

type damageSpell struct{ first, last time.Time }

// isOver holds once the repeater has got past the damage, or given up: one that waits asks again within seconds.
func (s damageSpell) isOver() bool { return time.Since(s.last) > damagePatience }

func (d *damageWaits) mayPass(r repeater) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.spells == nil {
		d.spells = map[repeater]damageSpell{}
	}
	spell := d.spells[r]
	if spell.isOver() {
		maps.DeleteFunc(d.spells, func(_ repeater, s damageSpell) bool { return s.isOver() })
		spell.first = time.Now()
	}
	spell.last = time.Now()
	d.spells[r] = spell
	return time.Since(spell.first) < damagePatience
}
