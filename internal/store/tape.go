package store

import (
	"slices"
	"sync"

	"example.com/splitpoint/internal/cacheline"
)

const chunkBytes = 1 << 10

type chunk [chunkBytes]byte

// tape is bytes that only grow. It takes its memory a chunk at a time, so that
// tens of thousands of tapes leave little unused, copy nothing as they grow,
// and give the collector no work.
type tape struct {
	last   *chunk
	size   int
	chunks []*chunk
}

func (t *tape) write(b []byte, from *chunkPool) {
	for len(b) > 0 {
		if t.size%chunkBytes == 0 {
			t.last = from.get()
			t.chunks = append(t.chunks, t.last)
		}
		n := copy(t.last[t.size%chunkBytes:], b)
		t.size, b = t.size+n, b[n:]
	}
}

// prefetch fetches the place of the next write. It may race with a write, which only makes it miss.
//
//go:norace
func (t *tape) prefetch(bytes int) {
	if last, used := t.last, uint(t.size)%chunkBytes; last != nil && used > 0 {
		cacheline.PrefetchBytes(&last[used], min(bytes, chunkBytes-int(used)))
	}
}

// appendTo appends all that was written.
func (t *tape) appendTo(b []byte) []byte {
	const ahead = 2
	b = slices.Grow(b, t.size)
	for i, c := range t.chunks {
		if i+ahead < len(t.chunks) {
			cacheline.PrefetchBytes(t.chunks[i+ahead], chunkBytes)
		}
		b = append(b, c[:min(t.size-i*chunkBytes, chunkBytes)]...)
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
		slab := cacheline.Table[chunk](p.slabBytes)
		for i := range slab {
			p.free = append(p.free, &slab[i])
		}
	}
	last := len(p.free) - 1
	if last > 0 {
		cacheline.PrefetchBytes(p.free[last-1], chunkBytes/4)
	}
	c := p.free[last]
	p.free = p.free[:last]
	return c
}

func (p *chunkPool) put(chunks []*chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, chunks...)
}
