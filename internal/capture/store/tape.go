package store

import (
	"slices"
	"sync"
	"unsafe"

	"example.com/splitpoint/internal/base/bulk"
)

const chunkBytes = 1 << 10

type chunk [chunkBytes]byte

// tape is bytes that only grow. It takes its memory a chunk at a time, so that
// tens of thousands of tapes leave little unused, copy nothing as they grow,
// and give the collector no work.
type tape struct {
	last   *chunk
	free   int // bytes of that
	chunks []*chunk
}

func (t *tape) size() int { return len(t.chunks)*chunkBytes - t.free }

func (t *tape) write(b []byte, from *chunkPool) {
	for len(b) > 0 {
		if t.free == 0 {
			t.last, t.free = from.get(), chunkBytes
			t.chunks = append(t.chunks, t.last)
		}
		b = b[copy(t.extendBy(min(len(b), t.free)), b):]
	}
}

// extendBy returns the next so many bytes to fill in, or nil if they don't lie in the last chunk.
func (t *tape) extendBy(bytes int) []byte {
	if bytes > t.free {
		return nil
	}
	t.free -= bytes
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(t.last), chunkBytes-t.free-bytes)), bytes) // indexing would read the chunk's first line, to check for nil
}

// appendTo appends all that was written.
func (t *tape) appendTo(b []byte) []byte {
	start, size := len(b), t.size()
	b = slices.Grow(b, len(t.chunks)*chunkBytes)
	for _, c := range t.chunks {
		b = append(b, c[:min(start+size-len(b), chunkBytes)]...)
	}
	return b
}

// chunkPool keeps all the chunks that it ever made, and so has as many as were once needed.
type chunkPool struct {
	slabBytes int64

	mu   sync.Mutex
	free []*chunk
}

func (p *chunkPool) get() *chunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		slab := bulk.Table[chunk](p.slabBytes)
		for i := range slab {
			p.free = append(p.free, &slab[i])
		}
	}
	last := len(p.free) - 1
	c := p.free[last]
	p.free = p.free[:last]
	return c
}

// expect prefetches the beginnings of as many chunks as a group of runs usually takes.
func (p *chunkPool) expect() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.free[max(len(p.free)-groupRuns/8, 0):] {
		bulk.ExpectLines(c, 3)
	}
}

func (p *chunkPool) put(chunks []*chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, chunks...)
}
