package store

import (
	"sync"

	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

// A short block's checksum was made after its records had lain in memory, so only their chain shows that they are
// what was sent. A merge checks that, unless its period came too fast. The scrub then does, once for each file.
// And a node checks a peer's before it counts as a copy, so that one node's fault never spoils two.

// spellingCost is how many bytes of the scrub's pace each byte counts for that is spelled out.
const spellingCost = 4

// chainCheck spells out short blocks, which come in order of room.
type chainCheck struct {
	store   *Store
	hand    hand
	room    *spelling
	batches []*block.BatchMemory // of the room's unfiled blocks
}

var batchMemories = sync.Pool{New: func() any { return new(block.BatchMemory) }}

// checkShelved turns what breaks its chain into damage.
func (c *chainCheck) checkShelved(at location, b Block) error {
	opened, err := block.Open(b.Data)
	if err != nil {
		return err
	}
	sp := c.spellingOf(opened.Room)
	defer sp.recycle()
	_, err = sp.shelved(opened, at, nil)
	return err
}

// holdsIn reports whether the chains hold in a block that isn't stored yet, or it is whole. It may rest on those that have passed.
func (c *chainCheck) holdsIn(b *block.Block) (holds bool, err error) {
	sp, decoded := c.spellingOf(b.Room), new(short.Decoded)
	if b.IsShort() {
		c.batches = append(c.batches, batchMemories.Get().(*block.BatchMemory))
		decoded.Batch, err = b.BatchIn(c.batches[len(c.batches)-1])
	} else {
		decoded.Spans, err = b.Spans()
	}
	if err != nil {
		return !b.IsShort(), nil //nolint:nilerr // the peer finds that out too, once it is asked for the records whole
	}
	if b.IsShort() {
		sp.needMemory()
		sp.weight += b.Weight()
		defer sp.recycle()
		if spans, err := sp.all(decoded.Batch); len(spans) == 0 {
			return false, err
		}
	}
	sp.unfiled = append(sp.unfiled, decoded)
	return true, nil
}

func (c *chainCheck) spellingOf(room string) *spelling {
	if c.room == nil || c.room.room != room {
		c.endRoom()
		c.room = c.store.spelling(room, &c.hand)
	}
	return c.room
}

func (c *chainCheck) endRoom() {
	if c.room != nil {
		c.room.release()
	}
	for _, m := range c.batches {
		batchMemories.Put(m)
	}
	c.batches = nil
}

func (c *chainCheck) close() {
	c.endRoom()
	c.hand.close()
}
