package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
)

func TestAReadThatGoesOnIsNoSeekEvenAfterReopening(t *testing.T) {
	fs, path := &disk.Counted{FS: disk.OS()}, filepath.Join(t.TempDir(), "file")
	Check(os.WriteFile(path, make([]byte, 100), 0o600))
	for _, offset := range []int64{0, 10, 20, 50, 60, 10} {
		file := Must(fs.Open(path))
		Must(file.ReadAt(make([]byte, 10), offset))
		Check(file.Close())
	}
	if fs.Seeks.Load() != 3 || fs.Bytes.Load() != 60 {
		t.Errorf("got %d seeks and %d bytes, want 3 and 60", fs.Seeks.Load(), fs.Bytes.Load())
	}
}
