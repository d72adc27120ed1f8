package store

import (
	"bytes"
	"math/rand/v2"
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

// inSmallFiles takes several merges, of which the last reads series and writes several files.
func inSmallFiles(t *testing.T, fs disk.FS) *merging {
	m := openMerging(t, fs, 1)
	m.shelf.fileBytes.Store(40 << 10)
	m.scatter(t)
	return m
}

// wantRecovery opens a disk, and sees that nothing is lost, also after a merge, and that a new index has it all too.
func wantRecovery(t *testing.T, fs disk.FS) {
	m := openMerging(t, fs, 1)
	m.wantSound(t, coldLogs...)
	m.merge()
	m.wantSound(t, coldLogs...)
	Equal(t, "unmerged bytes", m.Stats().UnmergedBytes, int64(0))
	Equal(t, "bytes that the index doesn't know", int64(len(shelfBytes(fs))) > m.Stats().BlockBytes, false)
	m = m.withNewIndex(t)
	m.wantSound(t, coldLogs...)
	Check(m.Close())
}

func TestAPowerCutAtEachStepOfAMerge(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m, crashes := inSmallFiles(t, fs), make(chan disk.FS, 10_000)
		var steps atomic.Uint64
		fs.set(func(op errorfs.Op) error {
			// Within a flush of the index only its syncs count as steps.
			isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if isSync || (op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, blockDir)) {
				random := rand.New(rand.NewPCG(steps.Add(1), 0))
				for _, percent := range []int{0, 50, 100} {
					crashes <- fs.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
				}
			}
			return nil
		})
		m.merge()
		Equal(t, "it wrote several files", m.Stats().MergedFiles > 2, true)
		Check(m.Close())
		close(crashes)
		t.Log(len(crashes), "power cuts")
		for crashed := range crashes {
			wantRecovery(t, crashed)
		}
	})
}

func TestAnErrorAtEachStepOfAMerge(t *testing.T) {
	for step, reached := int64(1), true; reached; step++ {
		bubble(t, func(t *testing.T) {
			fs := newTripwire()
			m := openMerging(t, fs, 1)
			m.scatter(t)
			var steps, reads atomic.Int64
			fs.set(func(op errorfs.Op) error {
				isStep := op.Kind.ReadOrWrite() == errorfs.OpIsWrite || op.Kind == errorfs.OpOpen
				isStep = isStep || (op.Kind == errorfs.OpFileReadAt && reads.Add(1)%40 == 0)
				if isStep && strings.Contains(op.Path, blockDir) && steps.Add(1) == step {
					return syscall.EIO
				}
				return nil
			})
			m.merge()
			fs.clear()
			reached = steps.Load() >= step
			for _, l := range coldLogs {
				wantWhole(t, m.Store, l, 1)
			}
			_ = m.Close()
			wantRecovery(t, fs.memory.CrashClone(vfs.CrashCloneCfg{}))
		})
	}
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
