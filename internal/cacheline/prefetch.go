//go:build amd64 || arm64

package cacheline

import "unsafe"

//go:noescape
func prefetch(p unsafe.Pointer, offset, bytes int)
