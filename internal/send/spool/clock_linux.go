package spool

import (
	"bytes"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// clockAttribute holds offset(8), and then the boot's id.
const clockAttribute = "user.splitpoint.clock"

var bootID = sync.OnceValue(func() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return id
})

// clockOffset returns a clock's time less the uptime. It goes by way of the
// system's time, since a simulation replaces package time's and not the kernel's.
func clockOffset(now func() time.Time) (offset time.Duration, known bool) {
	for range 100 { // until nothing comes in between
		var before, wall, after unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &before) != nil || unix.ClockGettime(unix.CLOCK_REALTIME, &wall) != nil {
			break
		}
		ahead := now().Round(0).Sub(time.Now().Round(0))
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &after) == nil && time.Duration(after.Nano()-before.Nano()) < offsetError {
			return ahead + time.Duration(wall.Nano()-before.Nano()), true
		}
	}
	return 0, false
}

func storeOffset(path string, offset time.Duration) {
	_ = unix.Setxattr(path, clockAttribute, append(binary.LittleEndian.AppendUint64(nil, uint64(offset)), bootID()...), 0) // not every file system has them
}

// loadOffset returns zero if none was stored in this boot.
func loadOffset(path string) time.Duration {
	stored := make([]byte, 64)
	size, err := unix.Getxattr(path, clockAttribute, stored)
	if err != nil || size <= 8 || !bytes.Equal(stored[8:size], bootID()) {
		return 0
	}
	return time.Duration(binary.LittleEndian.Uint64(stored))
}
