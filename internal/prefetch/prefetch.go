// Package prefetch brings memory into the processor's cache ahead of its use.
// Code that visits many cold objects in turn would take their misses one at a
// time. Read first in a tight loop, where nothing waits for the result, they overlap.
//
// Go has no prefetch instruction, so this reads a byte of each cache line and
// drops it. Another goroutine may be writing that byte. The memory model lets such
// a read return any value that was written, and no result depends on which.
package prefetch

import (
	"iter"
	"unsafe"
)

const (
	lineBytes = 64
	// maxBytes is where the processor's own look-ahead takes over.
	maxBytes = 1024
)

// Value fetches what p points to, if anything.
func Value[T any](p *T) { Head(p, unsafe.Sizeof(*p)) }

// Head fetches the first bytes of what p points to, if anything.
func Head[T any](p *T, bytes uintptr) { touch(unsafe.Pointer(p), min(bytes, unsafe.Sizeof(*p))) }

// Slice fetches the start of a slice.
func Slice[T any](s []T) {
	touch(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// String fetches the start of a string.
func String(s string) { touch(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }

// touch isn't inlined, and has a result, so that the compiler keeps its reads.
//
//go:norace
//go:noinline
func touch(start unsafe.Pointer, bytes uintptr) (sum byte) {
	if bytes = min(bytes, maxBytes); start == nil || bytes == 0 {
		return 0
	}
	for at := uintptr(0); at < bytes; at += lineBytes {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	return sum + *(*byte)(unsafe.Add(start, bytes-1))
}

// Chunks yields a list in parts, and gives each item to fetch one part earlier.
func Chunks[T any](list []T, fetch func(*T)) iter.Seq[[]T] {
	const size = 16
	return func(yield func([]T) bool) {
		for from, fetched := 0, 0; from < len(list); from += size {
			for ; fetched < min(from+2*size, len(list)); fetched++ {
				fetch(&list[fetched])
			}
			if !yield(list[from:min(from+size, len(list))]) {
				return
			}
		}
	}
}
