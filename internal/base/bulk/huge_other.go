//go:build !linux

package bulk

// UseHugePages does nothing on this system.
func UseHugePages(int64) {}
