package disk

import (
	"errors"
	"syscall"
)

// Space returns the bytes that an unprivileged process can still write to path's file system, and its size.
func Space(fs FS, path string) (free, size uint64, err error) {
	usage, err := fs.GetDiskUsage(path) // it knows each system's unit of blocks, which on Linux isn't Bsize
	return usage.AvailBytes, usage.TotalBytes, err
}

// Full reports whether a write has failed for lack of bytes, of inodes or of quota.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
