package store

import "sync"

// spelledBlocks keeps what readers were last given in place of short blocks, since a verdict goes over a room
// several times, and a page has several questions. A location is never used again, so nothing here goes stale.
type spelledBlocks struct {
	memory int64

	mu       sync.Mutex
	new, old map[location]spelledBlock // by their first sources. The old ones go once the new take half of the memory
	bytes    int64                     // of the new
}

// spelledBlock has all the records of some short blocks, which follow each other.
type spelledBlock struct {
	data    []byte
	sources []location
}

// get returns the one that begins with a block, or the zero spelledBlock.
func (c *spelledBlocks) get(at location) spelledBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b, known := c.new[at]; known {
		return b
	}
	return c.old[at]
}

func (c *spelledBlocks) put(b spelledBlock) {
	const perBlock, perSource = 128, 32
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.new == nil || c.bytes > c.memory/2 {
		c.new, c.old, c.bytes = map[location]spelledBlock{}, c.new, 0
	}
	c.new[b.sources[0]], c.bytes = b, c.bytes+int64(cap(b.data)+perSource*cap(b.sources))+perBlock
}
