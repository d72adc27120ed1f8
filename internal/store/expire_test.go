package store

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/expect"
	"example.com/splitpoint/internal/pack/packtest"
)

// slowToFree is a disk on which expiring a file takes ten seconds.
type slowToFree struct {
	vfs.FS
	percentFree uint64
}

func (d slowToFree) Remove(name string) error {
	if strings.HasSuffix(name, ".blocks") {
		time.Sleep(10 * time.Second)
	}
	return d.FS.Remove(name)
}

func (d slowToFree) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.percentFree << 30, TotalBytes: 100 << 30}, nil
}

func TestACostlyExpiryRestsUnlessSpaceIsShort(t *testing.T) {
	for percentFree, expiredMeanwhile := range map[uint64]history.Pos{50: 10, 20: 30} {
		bubble(t, func(t *testing.T) {
			s, l := openOn(t, slowToFree{vfs.NewMem(), percentFree}), packtest.NewLog("r", "a", 1, 30)
			for first := history.Pos(1); first < 30; first += 10 {
				put(t, s, l.Run(1, first, first+9))
				Check(s.Flush(t.Context()))
				time.Sleep(time.Minute)
			}
			time.Sleep(time.Hour + 30*time.Second)
			Equal(t, "expired when all is due", holdingOf(s, l, 1).Expired, expiredMeanwhile)
			time.Sleep(2 * time.Minute)
			Equal(t, "expired after the rest", holdingOf(s, l, 1).Expired, l.End())
			Equal(t, "floor", Must(s.Checkpoint(idOf(l, 1), 30)), l.After[30])
			Equal(t, "files", len(Must(s.options.FS.List("data/blocks"))), 0)
		})
	}
}
