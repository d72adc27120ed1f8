package disk

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func inodeTimes(name string, stat *syscall.Stat_t) (born, changed int64) {
	var more unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &more) // or the birth stays unknown
	return more.Btime.Sec*1e9 + int64(more.Btime.Nsec), stat.Ctim.Nano()
}

// exchange gives two files each other's names, at one stroke.
func exchange(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}
