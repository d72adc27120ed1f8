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

// chunkPool hands out the chunks of its first slabs first, so that the last ones empty once a backlog is over, and can go.
// Each that it kept would count as live, and leave the collector so much less to work with.
type chunkPool struct {
	slabBytes int64

	mu    sync.Mutex
	slabs []*slab
	first int // no slab before it has a free chunk
	free  int // chunks in all
}

type slab struct {
	chunks []chunk
	free   []uint32
}

// numberOf returns a chunk's place in the slab, which is past the end for another's.
func (s *slab) numberOf(c *chunk) uintptr {
	return (uintptr(unsafe.Pointer(c)) - uintptr(unsafe.Pointer(unsafe.SliceData(s.chunks)))) / chunkBytes
}

// nextSlab returns the first with a free chunk. It needs p.mu.
func (p *chunkPool) nextSlab() *slab {
	for p.first < len(p.slabs) && len(p.slabs[p.first].free) == 0 {
		p.first++
	}
	if p.first == len(p.slabs) {
		s := &slab{chunks: bulk.Table[chunk](p.slabBytes)}
		for i := range s.chunks {
			s.free = append(s.free, uint32(i))
		}
		p.slabs, p.free = append(p.slabs, s), p.free+len(s.free)
	}
	return p.slabs[p.first]
}

func (p *chunkPool) get() *chunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.nextSlab()
	last := len(s.free) - 1
	c := &s.chunks[s.free[last]]
	s.free, p.free = s.free[:last], p.free-1
	return c
}

// expect prefetches the beginnings of as many chunks as a group of runs usually takes.
func (p *chunkPool) expect() {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.nextSlab()
	for _, i := range s.free[max(len(s.free)-groupRuns/8, 0):] {
		bulk.ExpectLines(&s.chunks[i], 3)
	}
}

func (p *chunkPool) put(chunks []*chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range chunks {
		i := slices.IndexFunc(p.slabs, func(s *slab) bool { return s.numberOf(c) < uintptr(len(s.chunks)) })
		s := p.slabs[i]
		s.free, p.first, p.free = append(s.free, uint32(s.numberOf(c))), min(p.first, i), p.free+1
		// The others keep a slab's worth, or the usual ups and downs would make and drop one again and again.
		if len(s.free) == len(s.chunks) && p.free >= 2*len(s.chunks) {
			p.slabs, p.free = slices.Delete(p.slabs, i, i+1), p.free-len(s.chunks)
		}
	}
}
