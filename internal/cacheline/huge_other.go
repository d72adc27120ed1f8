//go:build !linux

package cacheline

// UseHugePages does nothing on this system.
func UseHugePages(int64) {}
