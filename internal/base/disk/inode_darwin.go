package disk

import "syscall"

func inodeTimes(_ string, stat *syscall.Stat_t) (born, changed int64) {
	return stat.Birthtimespec.Nano(), stat.Ctimespec.Nano()
}
