package node_test

import (
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestRunsInASharedFolderKeepTheirOrderThroughAReboot(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		folder := r.TempDir()
		r.cut("host", "*")
		older := r.recorderOn("host", folder)
		time.Sleep(2 * time.Second)
		younger := r.recorderOn("host", folder)
		time.Sleep(2 * time.Second)
		Check(count(younger, true, 1, "x").Close())
		time.Sleep(2 * time.Second)
		Check(count(older, true, 1, "y").Close())
		time.Sleep(2 * time.Second)
		crash(older)
		crash(younger)
		for _, spool := range Must(filepath.Glob(filepath.Join(folder, "*"))) {
			note := make([]byte, 64)
			size := Must(unix.Getxattr(spool, "user.splitpoint.clock", note))
			note[size-2]++ // in the boot's id
			Check(unix.Setxattr(spool, "user.splitpoint.clock", note[:size], 0))
		}
		r.heal()
		Check(r.recorderOn("host", folder).Close(r.soon()))
		r.expect("r", "restore1-1 x2-2 restore3-3 y4-4 closed")
	})
}
