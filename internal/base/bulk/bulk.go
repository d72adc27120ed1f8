// Package bulk is for data that is far larger than the processor's caches and is
// visited at random. A miss costs as much as hashing a record, and twice that on
// a virtual machine if the page table misses too. So such data should lie in huge pages.
package bulk

import (
	"math/bits"
	"unsafe"
)

// Table returns a slice of about the given size, and at least one element.
func Table[T any](bytes int64) []T {
	var element T
	return make([]T, max(bytes/int64(unsafe.Sizeof(element)), 1))
}

// Slot returns the element of a table that a hash's high bits choose.
func Slot[T any](table []T, hash uint64) *T {
	i, _ := bits.Mul64(hash, uint64(len(table)))
	return &table[i]
}

// Expect prefetches the first cache line of something that may be nil.
func Expect[T any](p *T) { Prefetch(uintptr(unsafe.Pointer(p))) }

// Line is the size of a cache line.
const Line = 64

// ExpectLines prefetches so many lines from a pointer on.
func ExpectLines[T any](p *T, lines uintptr) {
	for i := range lines {
		Prefetch(uintptr(unsafe.Pointer(p)) + i*Line)
	}
}

// ExpectAll prefetches all of something small.
func ExpectAll[T any](p *T) { ExpectLines(p, (unsafe.Sizeof(*p)+Line-1)/Line) }
