package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestOpenBugWithNoRoomAFilesOlderRecordsWaitForItsNewest(t *testing.T) {
	OpenBug(t, "shorter-retention-spares-the-open-period")
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 200)
		s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: 30 * 24 * time.Hour}))
		defer s.Close()
		time.Sleep(time.Until(time.Unix(s.shelf.periodOf(s.Now()), 0))) // so that all lie in one file
		put(t, s, l.Run(1, 1, 100))
		time.Sleep(time.Hour)
		put(t, s, l.Run(1, 101, 200))
		Must(s.Append(t.Context(), noisy(0, 1<<20)))
		Check(s.Flush(t.Context()))
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 10, TotalBytes: 1 << 30})
		time.Sleep(2 * time.Second)
		s.SetRetention(10 * time.Minute)
		time.Sleep(3 * time.Minute)
		Equal(t, "expired", holdingOf(s, l, 1).Expired, history.Pos(100))
	})
}

func TestOpenBugADiskThatOthersHaveFilledExpiresNothing(t *testing.T) {
	OpenBug(t, "node-fills-its-own-disk-and-never-expires-again")
	bubble(t, func(t *testing.T) {
		fs := newSmall(1 << 30)
		s := openOn(t, fs)
		Must(s.Append(t.Context(), noisy(0, 1<<20)))
		Check(s.Flush(t.Context()))
		fs.size.Store(bytesUnder(fs, "data"))
		time.Sleep(2 * time.Hour)
		Equal(t, "bytes of blocks", bytesUnder(fs, "data/blocks"), int64(0))
	})
}
