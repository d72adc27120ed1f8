package store

import "sync"

// spelledBlocks keeps what readers were last given in place of short blocks, since a verdict goes over a room
// several times, and a page has several questions. A location is never used again, so nothing here goes stale.
// A nil one keeps nothing.
type spelledBlocks struct {
	memory int64

	mu       sync.Mutex
	new, old map[location][]byte // the old ones go once the new take half of the memory
	bytes    int64               // of the new
}

func (c *spelledBlocks) get(at location) []byte {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if data := c.new[at]; data != nil {
		return data
	}
	return c.old[at]
}

func (c *spelledBlocks) put(at location, data []byte) {
	const perBlock = 128
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.new == nil || c.bytes > c.memory/2 {
		c.new, c.old, c.bytes = map[location][]byte{}, c.new, 0
	}
	c.new[at], c.bytes = data, c.bytes+int64(cap(data))+perBlock
}
