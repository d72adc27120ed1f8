//go:build amd64 || arm64

package bulk

// Prefetch starts to bring an address's cache line in, for writing, and doesn't wait for it. Any address will do: none is read.
// Go offers this only to its runtime, and a plain read would hold up all that follows it.
func Prefetch(address uintptr)
