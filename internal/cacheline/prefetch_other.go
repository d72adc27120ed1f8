//go:build !amd64 && !arm64

package cacheline

import "unsafe"

func prefetch(unsafe.Pointer, int, int) {}
