//go:build !amd64 && !arm64

package bulk

// Prefetch does nothing on this processor.
func Prefetch(uintptr) {}
