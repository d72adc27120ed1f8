package disk

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugAFileWithNoSpareYetIsReplacedOnAFullDisk(t *testing.T) {
	OpenBug(t, "upgraded-full-disks-refuse-revoke-and-retention")
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=64k"); err != nil {
		t.Skipf("it takes the right to mount: %v", err)
	}
	defer func() { Check(unix.Unmount(dir, 0)) }()
	file := Spared{Path: filepath.Join(dir, "vote.json"), Room: 100}
	Check(os.WriteFile(file.Path, []byte("an earlier release's"), 0o600))
	Equal(t, "the disk is full", Full(os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 1<<20), 0o600)), true)
	Equal(t, "the error", file.Write([]byte("next")), nil)
}
