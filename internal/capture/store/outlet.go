package store

import (
	"sync"
	"time"

	"example.com/splitpoint/internal/format/pack"
)

const (
	// shippedFor is how long the outlet keeps an item. A follower that hasn't come by then has given its lead up.
	shippedFor = 10 * time.Second
	// itemBytes is about what an item takes apart from its block.
	itemBytes = 128
	// idleAfter is how long a led draft may take nothing, at least, before it is shipped.
	idleAfter = 10 * time.Second
)

// Cover says that all of a section's records are in the blocks that its lead has shipped, from an item on.
type Cover struct {
	Section pack.SectionName
	From    uint64
}

// Shipment is a stretch of a lead's outlet. Its covers rest on its own blocks and on earlier ones.
type Shipment struct {
	From   uint64 // the number of its first item
	Next   Cursor
	More   bool
	Blocks [][]byte
	Covers []Cover
}

// outlet is what a lead has for its followers: the blocks of the drafts that hold led records, and after
// those a Cover for each section. It is in memory only, since a follower that misses any opens its sections.
//
// Led sections are numbered by their turns. A draft holds back the earliest that has added to it, and so all later ones.
type outlet struct {
	life  uint64 // of its cursors
	limit int64  // bytes
	clock *clock

	mu      sync.Mutex   // taken after a room's
	led     []ledSection // those after the turn covered
	covered uint64
	items   []shippedItem // from the number first on
	first   uint64
	bytes   int64
}

type ledSection struct {
	cover   Cover
	holds   int  // its admission, and drafts
	drafted bool // all its records have gone into drafts, since none was held already
}

// shippedItem is a room's block, or else a cover.
type shippedItem struct {
	room  string
	block []byte
	cover Cover
	added time.Duration // an uptime
}

func (o *outlet) section(turn uint64) *ledSection { return &o.led[turn-o.covered-1] }

// begin gives a section its turn, before it adds to any draft.
func (o *outlet) begin(name pack.SectionName) (turn uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.led = append(o.led, ledSection{cover: Cover{name, o.first + uint64(len(o.items))}, holds: 1})
	return o.covered + uint64(len(o.led))
}

// end follows the section's last addition.
func (o *outlet) end(turn uint64, drafted bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.section(turn).drafted = drafted
	o.release(turn)
}

// hold has a draft hold back a turn, in place of any later one. It needs the room's lock.
func (o *outlet) hold(d *draft, turn uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.section(turn).holds++
	if d.isLed() {
		o.release(d.turn)
	}
	d.turn = turn
}

// ship takes over the block of a led draft.
func (o *outlet) ship(d *draft, block []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.add(shippedItem{room: d.room.name, block: block})
	o.release(d.turn)
}

func (o *outlet) release(turn uint64) {
	o.section(turn).holds--
	for len(o.led) > 0 && o.led[0].holds == 0 {
		if o.led[0].drafted {
			o.add(shippedItem{cover: o.led[0].cover})
		}
		o.led, o.covered = o.led[1:], o.covered+1
	}
}

func (o *outlet) add(item shippedItem) {
	item.added = o.clock.uptime()
	o.items = append(o.items, item)
	o.bytes += itemBytes + int64(len(item.block))
	for o.bytes > o.limit {
		o.dropOldest()
	}
}

func (o *outlet) dropOldest() {
	o.bytes -= itemBytes + int64(len(o.items[0].block))
	o.items[0] = shippedItem{}
	o.items, o.first = o.items[1:], o.first+1
}

func (o *outlet) dropOld() {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := o.clock.uptime()
	for len(o.items) > 0 && now-o.items[0].added > shippedFor {
		o.dropOldest()
	}
}

func (o *outlet) leadsAny() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.led) > 0
}

// Shipped returns about maxBytes of the outlet from a cursor on, or else from its oldest item. It has the blocks of the wanted rooms.
func (s *Store) Shipped(since Cursor, wanted func(room string) bool, maxBytes int) Shipment {
	o := s.outlet
	o.mu.Lock()
	defer o.mu.Unlock()
	shipment, end := Shipment{From: o.first}, o.first+uint64(len(o.items))
	if since.Life == o.life {
		shipment.From = min(max(since.Serial, o.first), end)
	}
	next := shipment.From
	for ; next < end && maxBytes > 0; next++ {
		switch item := &o.items[next-o.first]; {
		case item.block == nil:
			shipment.Covers = append(shipment.Covers, item.cover)
			maxBytes -= itemBytes
		case wanted(item.room):
			shipment.Blocks = append(shipment.Blocks, item.block)
			maxBytes -= len(item.block)
		}
	}
	shipment.Next, shipment.More = Cursor{o.life, next}, next < end
	return shipment
}

// shipIdle seals the led drafts that have taken nothing since its last call.
// A room that has fallen idle would otherwise still change on its followers a minute later.
func (s *Store) shipIdle() {
	if !s.outlet.leadsAny() {
		return
	}
	for _, r := range s.feed.residents() {
		r.mu.Lock()
		for _, d := range r.drafts {
			if d.isLed() && d.seen == d.records {
				s.drafter.seal(d)
			}
			d.seen = d.records
		}
		r.mu.Unlock()
	}
}
