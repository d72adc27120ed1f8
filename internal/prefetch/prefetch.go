// Package prefetch asks the processor to bring memory into its cache, and goes
// on at once. Code that visits many cold objects in turn would take their misses
// one at a time; asked for a little earlier, they overlap.
//
// The memory is fetched for writing, since most of it is about to be locked or
// changed, so this is not for what many goroutines read at once.
//
// A hint is no access: it can't fault or race, and changes no result.
package prefetch

import (
	"iter"
	"reflect"
	"unsafe"
)

// maxBytes is where the processor's own look-ahead takes over.
const maxBytes = 1024

// Value fetches what p points to.
func Value[T any](p *T) { lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), maxBytes)) }

// Bytes fetches so many bytes from p on.
func Bytes[T any](p *T, bytes int) { lines(unsafe.Pointer(p), min(uintptr(bytes), maxBytes)) }

// Inside fetches the start of what an interface's value points to, if it is a pointer.
func Inside(value any) {
	if v := reflect.ValueOf(value); v.Kind() == reflect.Pointer {
		lines(v.UnsafePointer(), 192)
	}
}

// Slice fetches the start of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), maxBytes))
	}
}

// String fetches the start of a string.
func String(s string) { Slice(unsafe.Slice(unsafe.StringData(s), len(s))) }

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
