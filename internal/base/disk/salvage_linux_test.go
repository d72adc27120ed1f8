package disk

import (
	"bytes"
	"io/fs"
	"slices"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// badSector is a file of ones whose second sector fails to read.
type badSector struct{ err error }

func (f badSector) ReadAt(b []byte, offset int64) (int, error) {
	if offset < 2*sectorBytes && offset+int64(len(b)) > sectorBytes {
		return 0, &fs.PathError{Op: "read", Err: f.err}
	}
	return copy(b, bytes.Repeat([]byte{1}, len(b))), nil
}

func TestWhatAFileSystemCallsCorruptIsDamage(t *testing.T) {
	sound := bytes.Repeat([]byte{1}, sectorBytes)
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN} {
		t.Run(errno.Error(), func(t *testing.T) {
			file, content := Salvage{File: badSector{errno}}, make([]byte, 3*sectorBytes)
			_, err := file.ReadAt(content, 0)
			Equal(t, "the error", err, nil)
			Equal(t, "a loss is noted", file.Lost, true)
			Equal(t, "only that sector is lost", bytes.Equal(content, slices.Concat(sound, make([]byte, sectorBytes), sound)), true)
		})
	}
}
