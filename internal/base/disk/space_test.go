package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

// reserving is a file system that keeps some of its free space for root.
type reserving struct{ FS }

func (reserving) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 25, UsedBytes: 70, TotalBytes: 100}, nil
}

func TestSpaceIsWhatTheStoreSees(t *testing.T) {
	free, size, err := Space(reserving{}, t.TempDir())
	Check(err)
	Equal(t, "free and size", []uint64{free, size}, []uint64{25, 100})
}
