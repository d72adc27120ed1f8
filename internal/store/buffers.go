package store

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Drafts are most of what a node allocates. Using their memory again saves
// collections, and the page faults of memory that the runtime has given back.
// Sizes are 2 and 3 times the powers of two, from 1 KB to draftBytes.
var buffers [2 * 14]sync.Pool // of the first byte's address, which needs no allocation to store

const smallestBuffer = 1 << 10

// bufferClass returns the least class that holds size bytes, and its capacity.
func bufferClass(size int) (class, capacity int) {
	class = 2 * (bits.Len(uint(max(size, smallestBuffer)/smallestBuffer)) - 1)
	for {
		if capacity = (2 + class%2) * smallestBuffer / 2 << (class / 2); capacity >= size {
			return class, capacity
		}
		class++
	}
}

// newBuffer returns an empty slice with room for size bytes.
func newBuffer(size int) []byte {
	class, capacity := bufferClass(size)
	if class >= len(buffers) {
		return make([]byte, 0, size)
	}
	if first, ok := buffers[class].Get().(*byte); ok {
		return unsafe.Slice(first, capacity)[:0]
	}
	return make([]byte, 0, capacity)
}

// freeBuffer takes back what newBuffer gave.
func freeBuffer(b []byte) {
	if class, capacity := bufferClass(cap(b)); class < len(buffers) && capacity == cap(b) {
		buffers[class].Put(unsafe.SliceData(b))
	}
}
