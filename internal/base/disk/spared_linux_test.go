package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAFileWithNoSpareYetNeedsRoomOnceToBeReplacedOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=64k"); err != nil {
		t.Skipf("it takes the right to mount: %v", err)
	}
	defer func() { Check(unix.Unmount(dir, 0)) }()
	file := Spared{Path: filepath.Join(dir, "vote.json"), Room: 100}
	Check(os.WriteFile(file.Path, []byte("an earlier release's"), 0o600))
	filler := filepath.Join(dir, "filler")
	fill := func() { Equal(t, "the disk is full", Full(os.WriteFile(filler, make([]byte, 1<<20), 0o600)), true) }
	content := func() string { return strings.TrimSpace(string(Must(os.ReadFile(file.Path)))) }
	fill()
	Equal(t, "the write says why it fails", Full(file.Write([]byte("second"))), true)
	Equal(t, "what it leaves", content(), "an earlier release's")

	Check(os.Remove(filler))
	Check(file.Write([]byte("second")))
	fill()
	Check(file.Write([]byte("third")))
	Equal(t, "the content", content(), "third")
}
