package bulk

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// UseHugePages asks for huge pages for so much of the heap, which Go never does
// and most systems grant only on request. A program calls it once, as it starts.
//
// It allocates that much without touching it, advises the kernel, and frees it.
// Advice stays with the addresses, and the runtime uses the lowest first.
func UseHugePages(bytes int64) {
	const step = 32 << 20 // the runtime clears all of an allocation if it has used any part before
	var held [][]byte
	for range bytes / step {
		memory := make([]byte, step)
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only speed depends on it
		held = append(held, memory)
	}
	runtime.KeepAlive(held)
	runtime.GC()
}
