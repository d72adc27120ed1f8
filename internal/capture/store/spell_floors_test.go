package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// The disk fills while 21-60 are only in a draft, and a floor goes ahead. The start that takes it
// into the index is cut short by a power loss, so the next replays the draft over that floor.
func TestAReplayKeepsShortRecordsThatRestOnAFloor(t *testing.T) {
	for _, peersFloor := range []history.Pos{0, 27, 40, 45} { // its own is at 20
		t.Run(fmt.Sprint(peersFloor), func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				mem := vfs.NewCrashableMem()
				fs := smallOn(mem, 1<<30)
				s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 60)
				s.shelve(l, 1, 20, 20)
				Must(s.Append(t.Context(), noisy(0, 1<<20)))
				time.Sleep(30 * time.Minute)
				s.send(l, 21, 40)
				s.send(l, 41, 60)
				fs.size.Store(bytesUnder(fs, "data"))
				time.Sleep(2 * time.Minute)
				if peersFloor > 0 {
					Check(s.Expire("r", Floors{idOf(l, 1): {l.After[peersFloor]}}))
				}
				time.Sleep(38 * time.Minute)
				_ = s.Close()
				fs.size.Store(1 << 30)
				openShort(t, fs)
				s = openShort(t, mem.CrashClone(vfs.CrashCloneCfg{}))
				floor := max(peersFloor, 20)
				Equal(t, "expired", holdingOf(s.Store, l, 1).Expired, floor)
				Equal(t, "the first record that is lacking", slices.Index(readable(t, s.Store, l, 1)[floor+1:], false), -1)
			})
		})
	}
}

// The floor has none of the values that these need, so the store must not show them as a copy.
func TestAReplayShowsNoRecordsThatCameAfterTheirFootingExpired(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 60)
		s.shelve(l, 1, 20, 20)
		Check(s.Expire("r", Floors{idOf(l, 1): {l.After[20]}}))
		Check(s.flushIndex())
		Equal(t, "refusals", len(Must(s.Append(t.Context(), packtest.PackShort(s.sender.Shorten(l, 1, 21, 60))))), 1)
		s = openShort(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		held := holdingOf(s.Store, l, 1)
		Equal(t, "lacking", held.lacks(nil, 21, 60), []Stretch{{From: 21, To: 60}})
		put(t, s.Store, l.Run(1, 21, 60))
		Equal(t, "the first that is lacking once they have come whole", slices.Index(readable(t, s.Store, l, 1)[21:], false), -1)
	})
}
