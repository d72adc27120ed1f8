package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

// No Place tells the folder under its new path from a copy, as after a reboot.
func TestAFolderShowsAnywhereThatItsRecorderHasClosed(t *testing.T) {
	if err := unix.Setxattr(t.TempDir(), "user.test", []byte("x"), 0); err != nil {
		t.Skipf("the file system has no attributes: %v", err)
	}
	withCluster(t, 3, func(r *rig) {
		spool, moved := r.TempDir(), filepath.Join(r.TempDir(), "volume")
		rec := r.recorderOn("other", spool)
		r.leaveBehind()
		r.cut("other", "*")
		Check(rec.Close(r.soon()))
		time.Sleep(time.Minute)
		Equal(r.T, "after the close", r.answer(r.reader), "refused unflushed")
		Check(os.Rename(spool, moved))
		Check(r.recorderOn("heir", moved).Close(r.soon()))
		Equal(r.T, "once another has started there", r.answer(r.reader), "agree ")
	})
}
