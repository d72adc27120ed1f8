package disk

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func inodeTimes(_ string, stat *syscall.Stat_t) (born, changed int64) {
	return stat.Birthtimespec.Nano(), stat.Ctimespec.Nano()
}

// exchange gives two files each other's names, at one stroke.
func exchange(a, b string) error { return unix.RenamexNp(a, b, unix.RENAME_SWAP) }
