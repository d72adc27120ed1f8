package spool

import (
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

func mountsID() uint64 {
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	if err != nil {
		return 0
	}
	return xxh3.HashString(string(bootID()) + namespace)
}

// folderID takes in the time of birth, since two disks that were set up alike have the same inodes.
func folderID(dir string) uint64 {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return 0
	}
	return xxh3.HashString(fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec))
}
