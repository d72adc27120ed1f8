package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// fail has the next so many operations of a kind on block files fail.
func (w *tripwire) fail(t *testing.T, kind errorfs.OpKind, times int64) {
	var met atomic.Int64
	t.Cleanup(func() { Equal(t, "the operation came", met.Load() > 0, true) })
	w.set(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, ".blocks") && met.Add(1) <= times {
			return syscall.EIO
		}
		return nil
	})
}

func TestAFileThatCouldNotBeReadIsNotReclaimed(t *testing.T) {
	for _, failures := range []int64{1, 1 << 20} {
		bubble(t, func(t *testing.T) {
			fs := newTripwire()
			m := openMerging(t, fs, 1)
			m.scatter(t)
			before := m.Stats().BlockBytes
			Must(m.Drop("r", false, func(Room) bool { return true }))
			fs.fail(t, errorfs.OpOpen, failures)
			time.Sleep(expireEvery + time.Second)
			fs.clear()
			Must(m.Scrub(t.Context(), 0))
			time.Sleep(2 * expireEvery)
			wantWhole(t, m.Store, coldLogs[2], 1)
			Equal(t, "space was freed in the end", m.Stats().BlockBytes < before/2, true)
		})
	}
}

func TestAnEntryThatAScrubLosesToAPassingFaultIsPutBackByTheNext(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := newTripwire(), packtest.NewLog("r", "a", 1, 10)
		m := openMerging(t, fs, 1)
		put(t, m.Store, l.Run(1, 1, 10))
		Check(m.Flush(t.Context()))
		Check(m.leaveToScrub(m.shelf.list()[0].id))
		var opened atomic.Int64
		fs.set(func(op errorfs.Op) error { // the scrub reads the file, and then can't check its entries
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".blocks") && opened.Add(1) > 1 {
				return syscall.EIO
			}
			return nil
		})
		Equal(t, "damaged blocks", Must(m.Scrub(t.Context(), 0)).DamagedBlocks, int64(1))
		fs.clear()
		Must(m.Scrub(t.Context(), 0))
		wantWhole(t, m.Store, l, 1)
	})
}

func TestAScrubFindsEntriesWhoseFileIsForgotten(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m := openMerging(t, vfs.NewMem(), 1)
		m.scatter(t)
		Check(m.shelf.remove(m.shelf.list()[0]))
		Equal(t, "damaged blocks", Must(m.Scrub(t.Context(), 0)).DamagedBlocks, int64(40*len(coldLogs)))
	})
}

func TestAFileThatCouldNotBeDeletedGoesLater(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := openMerging(t, fs, 1)
		m.SetRetention(time.Minute)
		m.scatter(t)
		fs.fail(t, errorfs.OpRemove, 1)
		time.Sleep(3 * time.Minute)
		Equal(t, "files left", len(Must(fs.List("data/blocks"))), 0)
	})
}

func TestAnIndexThatLostAMergeAndCommitsFindsTheMergedFiles(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, later := vfs.NewCrashableMem(), packtest.NewLog("later", "a", 1, 10)
		m := openMerging(t, fs, 1)
		m.scatter(t)
		old := fs.CrashClone(vfs.CrashCloneCfg{})
		m.merge()
		put(t, m.Store, later.Run(1, 1, 10))
		Check(m.Close())
		Check(fs.RemoveAll("data/index"))
		Must(vfs.Clone(old, fs, "data/index", "data/index"))
		m = openMerging(t, fs, 1)
		Equal(t, "it lost commits", m.LostCommits(), true)
		wantWhole(t, m.Store, later, 1)
		for _, l := range coldLogs {
			wantWhole(t, m.Store, l, 1)
		}
	})
}

func TestALostFilesRecordsAreSoughtInTheOthersOfItsPeriod(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewMem(), coldLogs[2]
		m := openMerging(t, fs, 1)
		m.scatter(t)
		first := m.shelf.list()[0]
		m.shelf.finish(&first)
		Must(m.Drop(l.Room, false, func(Room) bool { return true }))
		Check(m.Import([]Block{blockOf(l, 1, 1, l.End())}))
		Check(fs.Remove(m.shelf.path(m.shelf.list()[1].id)))
		time.Sleep(expireEvery + time.Second)
		m.merge()
		Must(m.Scrub(t.Context(), 0))
		wantWhole(t, m.Store, l, 1)
	})
}

func TestASeekDoesNotPassOverABlockThatItCannotRead(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := newTripwire(), coldLogs[2]
		m := openMerging(t, fs, 1)
		m.scatter(t)
		fs.fail(t, errorfs.OpOpen, 1)
		if found, err := m.SeekTime(idOf(l, 1), 1, l.End(), time.Unix(0, l.Records[1].Time)); err == nil {
			t.Errorf("it found position %d", found)
		}
	})
}

// crowded is a disk of which a tenth is free.
type crowded struct{ vfs.FS }

func (crowded) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 1 << 30}, nil
}

func TestACrowdedDiskReclaimsSmallSharesToo(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m := openMerging(t, crowded{vfs.NewMem()}, 1)
		for _, room := range strings.Split("abcdefg", "") {
			Check(m.Import([]Block{blockOf(packtest.NewLog(room, "a", 1, 100), 1, 1, 100)}))
		}
		before := m.Stats().BlockBytes
		Must(m.Drop("a", false, func(Room) bool { return true }))
		time.Sleep(2 * expireEvery)
		Equal(t, "space was freed", m.Stats().BlockBytes < before, true)
	})
}

func TestOnlyBytesThatWereReadProveALoss(t *testing.T) {
	for _, failing := range [][]errorfs.OpKind{{errorfs.OpFileReadAt}, {errorfs.OpOpen}, {errorfs.OpOpen, errorfs.OpStat}} {
		bubble(t, func(t *testing.T) {
			fs, l := newTripwire(), packtest.NewLog("r", "a", 1, 10)
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 10))
			Check(s.Flush(t.Context()))
			fs.set(func(op errorfs.Op) error {
				if slices.Contains(failing, op.Kind) && strings.HasSuffix(op.Path, ".blocks") {
					return syscall.EIO
				}
				return nil
			})
			everything(s, l, 1)
			for range triesPerReread + 1 {
				Check(s.Reread(t.Context()))
			}
			Equal(t, "damage", holdingOf(s, l, 1).Damaged, history.Between(1, 10))
			Equal(t, "it may be regained", s.MayRegain("r"), true)
			fs.clear()
			s.MayRegain("r")
			wantWhole(t, s, l, 1)
		})
	}
}

func TestAFileThatIsGoneIsNotWaitedFor(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := newTripwire(), packtest.NewLog("r", "a", 1, 10)
		s := openOn(t, fs)
		put(t, s, l.Run(1, 1, 10))
		Check(s.Flush(t.Context()))
		fs.fail(t, errorfs.OpOpen, 1<<20)
		everything(s, l, 1)
		fs.clear()
		Check(fs.Remove(s.shelf.path(s.shelf.list()[0].id)))
		for range triesPerReread + 1 {
			Check(s.Reread(t.Context()))
		}
		Equal(t, "it may be regained", s.MayRegain("r"), false)
	})
}
