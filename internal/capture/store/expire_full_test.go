package store

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// Their floors are more than the index of a failed store keeps in memory.
func TestACompletelyFullDiskFreesFilesHoweverManyRoomsAreDue(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const rooms, atOnce = 8000, 100
		fs := newSmall(1 << 30)
		s := Must(Open(Options{Dir: "data", FS: fs, Memory: 16 << 20, Retention: 10 * time.Minute}))
		defer s.Close()
		for first := 0; first < rooms; first += atOnce {
			var runs []pack.Run
			for i := range 4 * atOnce {
				runs = append(runs, packtest.NewLog(fmt.Sprintf("a room with a long name, %06d", first+i/4), string(rune('a'+i%4)), 1, 2).Run(1, 1, 2))
			}
			put(t, s, runs...)
		}
		Check(s.Flush(t.Context()))
		before := bytesUnder(fs, "data/blocks")
		fs.size.Store(0)
		time.Sleep(14 * time.Minute)
		Equal(t, "some file has gone", bytesUnder(fs, "data/blocks") < before, true)
	})
}

// Something else takes each byte that expiry frees, until the store has been opened again.
func TestOpenBugRecordsThatGoWithNoFloorAreExpiredAndNotDamaged(t *testing.T) {
	OpenBug(t, "expired-records-with-no-floor-read-as-chain")
	bubble(t, func(t *testing.T) {
		fs, l := newSmall(1<<30), packtest.NewLog("r", "a", 1, 10)
		s := openOn(t, fs)
		put(t, s, l.Run(1, 1, 10))
		Check(s.Flush(t.Context()))
		fs.size.Store(0)
		time.Sleep(70 * time.Minute)
		_ = s.Close() // it tells of the full disk
		fs.size.Store(1 << 30)
		Equal(t, "damaged", len(holdingOf(openOn(t, fs), l, 1).Damaged), 0)
	})
}
