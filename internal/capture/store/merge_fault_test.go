package store

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/index"
)

// tripwire is a disk that shows each operation to a function first, once one is set.
type tripwire struct {
	disk.FS
	memory *vfs.MemFS
	before atomic.Pointer[func(errorfs.Op) error]
}

func newTripwire() *tripwire {
	w := &tripwire{memory: vfs.NewCrashableMem()}
	w.clear()
	w.FS = errorfs.Wrap(w.memory, errorfs.InjectorFunc(func(op errorfs.Op) error { return (*w.before.Load())(op) }))
	return w
}

func (w *tripwire) set(before func(errorfs.Op) error) { w.before.Store(&before) }

func (w *tripwire) clear() { w.set(func(errorfs.Op) error { return nil }) }

// once acts before the next operation of a kind on a file whose name has the suffix.
func (w *tripwire) once(t *testing.T, kind errorfs.OpKind, suffix string, act func()) {
	var tripped atomic.Bool
	t.Cleanup(func() { Equal(t, "the operation came", tripped.Load(), true) })
	w.set(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, suffix) && !tripped.Swap(true) {
			act()
		}
		return nil
	})
}

func TestAMergeKeepsItsSourcesIfItsFileReadsBackWrong(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := openMerging(t, fs, 1)
		m.scatter(t)
		fs.once(t, errorfs.OpOpen, unfinishedName, func() { rewrite(fs.memory, "data/blocks", unfinishedName, flip(0.5)) })
		m.merge()
		m.wantSound(t, coldLogs...)
	})
}

func TestAFileThatTheStoreHasRemovedMeanwhileIsNoDamage(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var log bytes.Buffer
		fs, m := newTripwire(), new(merging)
		m.Store = Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: time.Hour, MergeTurn: m.turn, Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))}))
		m.scatter(t)
		first := m.shelf.list()[0]
		fs.once(t, errorfs.OpOpen, first.id.String(), func() { // as the merge begins to read it
			m.shelf.finish(&first)
			Check(m.rewrite(first, 0))
		})
		m.merge()
		m.wantMerged(t)
		Check(m.rewrite(first, 0)) // as a reclaim that had listed it does
		Check(m.Close())
		Equal(t, "warnings", log.String(), "")
	})
}

func TestWhatChangesDuringAMergeStaysChanged(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, cut, dropped := newTripwire(), coldLogs[0], coldLogs[2]
		m := openMerging(t, fs, 1)
		m.scatter(t)
		fs.once(t, errorfs.OpOpen, unfinishedName, func() {
			Check(m.Expire(cut.Room, Floors{idOf(cut, 1): {cut.After[128]}}))
			Must(m.Drop(dropped.Room, false, func(Room) bool { return true }))
		})
		m.merge()
		m.wantSound(t, coldLogs[1], coldLogs[3])
		readable(t, m.Store, cut, 1)
		Equal(t, "what the cut log lacks", new(holdingOf(m.Store, cut, 1)).lacks(nil, 1, cut.End()), []Stretch(nil))
		Equal(t, "its floor", holdingOf(m.Store, cut, 1).Expired, history.Pos(128))
		Equal(t, "blocks of the dropped room", len(everything(m.Store, dropped, 1)), 0)
		Equal(t, "unmerged bytes", m.Stats().UnmergedBytes, int64(0))
	})
}

func TestAnErasureDuringAMergeReachesItsFile(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := openMerging(t, fs, 1)
		m.scatter(t)
		var purge sync.WaitGroup
		fs.once(t, errorfs.OpOpen, unfinishedName, func() {
			m.erased.Store(true)
			purge.Go(func() { Check(m.Purge(t.Context(), 0)) })
			time.Sleep(3 * time.Second)
		})
		m.merge()
		purge.Wait()
		Equal(t, "the name is left", bytes.Contains(shelfBytes(fs), []byte(secretRoom)), false)
		m.wantSound(t, coldLogs[:3]...)
	})
}

func TestAReadThatAMergeOvertakesGetsEachBlockOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := openMerging(t, fs, 1)
		m.scatter(t)
		fs.once(t, errorfs.OpOpen, ".blocks", m.merge)
		overtaken := everything(m.Store, coldLogs[0], 1)
		Equal(t, "blocks", overtaken, everything(m.Store, coldLogs[0], 1))
		m.wantMerged(t)
	})
}

func TestAnIndexFromBeforeAMergeFindsTheMergedFiles(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		m := openMerging(t, fs, 1)
		m.scatter(t)
		mixed := fs.CrashClone(vfs.CrashCloneCfg{})
		m.merge()
		Check(mixed.RemoveAll("data/blocks"))
		Must(vfs.Clone(fs, mixed, "data/blocks", "data/blocks"))
		m = openMerging(t, mixed, 1)
		m.merge()
		for _, l := range coldLogs {
			wantWhole(t, m.Store, l, 1)
		}
	})
}

func TestANewIndexLetsNoNewerBlockExpireWithAThinnedFile(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m, older, newer := openMerging(t, vfs.NewMem(), 1), coldLogs[2], coldLogs[3]
		Check(m.Import([]Block{blockOf(older, 1, 1, older.End())}))
		due := time.Now().Unix() + 10
		time.Sleep(30 * time.Second)
		Check(m.Import([]Block{blockOf(newer, 1, 1, newer.End())}))
		m.merge()
		Check(m.thin(m.shelf.list()[0], due))
		m = m.withNewIndex(t)
		whole := Want{newer.Replica, 1, 1, newer.End()}
		Equal(t, "what outlives the second name", Must(m.Newer(newer.Room, whole, time.Unix(due, 0))), whole)
	})
}

func TestAMergeThatFindsNoIdleTimeKeepsNothingPastRetention(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := openMerging(t, fs, 1)
		m.scatter(t)
		fs.once(t, errorfs.OpCreate, unfinishedName, func() { m.idle.Store(false) })
		m.merge()
		Must(fs.Stat(m.shelf.unfinishedPath()))
		m.SetRetention(time.Minute)
		time.Sleep(2 * time.Minute)
		Equal(t, "files left", len(Must(fs.List("data/blocks"))), 0)
	})
}

func TestANewIndexDeletesNoMergedFileThatStopsAnswering(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := openMerging(t, fs, 1)
		m.scatter(t)
		m.merge()
		before := shelfBytes(fs)
		Check(errors.Join(m.Close(), fs.RemoveAll("data/index")))
		for answered := range int64(4) {
			var stats atomic.Int64
			fs.set(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, ".blocks") && !strings.HasSuffix(op.Path, unfinishedName) && stats.Add(1) > answered {
					return syscall.EIO
				}
				return nil
			})
			_ = openMerging(t, fs, 1).Close()
			fs.clear()
			Equal(t, "the file is as it was", bytes.Equal(shelfBytes(fs), before), true)
			Check(fs.RemoveAll("data/index"))
		}
	})
}

func TestAMergeWritesNoRowsThatHaveChangedSinceItReadThem(t *testing.T) {
	l := coldLogs[2]
	for name, change := range map[string]func(*merging){
		"dropped": func(m *merging) { Must(m.Drop(l.Room, false, func(Room) bool { return true })) },
		"expired": func(m *merging) { Check(m.Expire(l.Room, Floors{idOf(l, 1): {l.After[l.End()]}})) },
	} {
		bubble(t, func(t *testing.T) {
			m := openMerging(t, vfs.NewMem(), 1)
			m.scatter(t)
			r := Must(m.journal.lockSaved(l.Room))
			seen := r.edits
			r.mu.Unlock()
			stale := Must(editEntries(m.index, idOf(l, 1), Stretch{From: 1, To: l.End()}, func(*entry) bool { return true }))
			change(m)
			Equal(t, "rows came back that were "+name, Must(m.commitEdits(r, seen, []func(index.Batch){stale})), false)
			Equal(t, "blocks", len(everything(m.Store, l, 1)), 0)
		})
	}
}
