//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each 64-byte line that holds one of the bytes.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)
