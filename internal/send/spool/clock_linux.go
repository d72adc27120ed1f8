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

// clockOffset returns a clock's time less the uptime.
func clockOffset(now func() time.Time) (offset time.Duration, known bool) {
	for range 100 { // until nothing comes in between
		before, err := uptime()
		offset = time.Duration(now().UnixNano()) - before
		if after, _ := uptime(); err != nil || after-before < offsetError {
			return offset, err == nil
		}
	}
	return 0, false
}

func uptime() (time.Duration, error) {
	if now := time.Now(); now == now.Round(0) { //nolint:staticcheck // only a simulated time has no monotonic reading, and the kernel's doesn't keep step with it
		return time.Since(time.Unix(1, 0)), nil
	}
	var up unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
	return time.Duration(up.Nano()), err
}

func storeOffset(path string, offset time.Duration) {
	_ = unix.Setxattr(path, clockAttribute, append(binary.LittleEndian.AppendUint64(nil, uint64(offset)), bootID()...), 0) // not every file system has them
}

// loadNote returns zero if none was stored.
func loadNote(path string) clockNote {
	stored := make([]byte, 64)
	size, err := unix.Getxattr(path, clockAttribute, stored)
	if err != nil || size <= 8 {
		return clockNote{}
	}
	note := clockNote{offset: time.Duration(binary.LittleEndian.Uint64(stored))}
	if boot := stored[8:size]; !bytes.Equal(boot, bootID()) {
		note.boot = string(boot)
	}
	return note
}
