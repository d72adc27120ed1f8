package disk

import (
	"errors"
	"syscall"
)

// Space returns the bytes that an unprivileged process can still write to path's file system, and its size.
func Space(path string) (free, size uint64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(path, &stat)
	return stat.Bavail * uint64(stat.Bsize), stat.Blocks * uint64(stat.Bsize), err
}

// Full reports whether a write has failed for lack of bytes, of inodes or of quota.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
