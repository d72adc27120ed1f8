package wire

import (
	"math/bits"
	"sync"
)

// HandleLent is Handle for a handler that keeps no part of its request, not
// even in its reply. The memory is used again, which spares the collector.
func (s *Server) HandleLent(m Method, h Handler) {
	s.add(&route{Method: m, concurrent: h, lends: true})
}

// lent holds buffers by size: each pool's are a power of two, up to a megabyte.
var lent [21]sync.Pool

// newBody returns memory for a request, and what to call once it has been handled.
func (r *route) newBody(size int) (body []byte, done func()) {
	class := bits.Len(uint(max(size, 1) - 1))
	if !r.lends || class >= len(lent) {
		return make([]byte, size), func() {}
	}
	buffer, ok := lent[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<class))
	}
	return (*buffer)[:size:size], func() { lent[class].Put(buffer) }
}
