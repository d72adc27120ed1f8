// Package cacheline is for data that is far larger than the processor's caches
// and is visited at random. A miss costs as much as hashing a record, and more
// on a virtual machine, where a miss in the page table takes two walks. So
// such data lies in huge pages, and is fetched for a whole batch ahead of its use.
package cacheline

import (
	"math/bits"
	"unsafe"
)

// Bytes is the size of a cache line.
const Bytes = 64

// Prefetch starts to load the line at p, and doesn't wait for it. Any address will do.
func Prefetch[T any](p *T) { prefetch(unsafe.Pointer(p), 0, 1) }

// PrefetchBytes is Prefetch for so many bytes from p on.
func PrefetchBytes[T any](p *T, bytes int) { prefetch(unsafe.Pointer(p), 0, bytes) }

// PrefetchEnd is Prefetch for a slice's last element. It makes no pointer to that,
// so a slice whose length was read in a race can't mislead the collector.
func PrefetchEnd[T any](s []T) {
	var element T
	prefetch(unsafe.Pointer(unsafe.SliceData(s)), max(len(s)-1, 0)*int(unsafe.Sizeof(element)), 1)
}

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
