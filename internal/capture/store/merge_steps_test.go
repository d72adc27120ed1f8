// These run a merge hundreds of times, which is too slow under the race detector.

//go:build !race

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

// inSmallFiles takes several merges, of which the first make a sorted copy, and the last reads series and writes several files.
func inSmallFiles(t *testing.T, fs disk.FS) *merging {
	m := openMerging(t, fs, 1)
	m.shelf.fileBytes.Store(25 << 10)
	m.merger.mostFiles.Store(3)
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

// meddling is other work that meets a merge, and the logs that must be whole afterwards. Nothing may be left of the others.
type meddling struct {
	act   func(*testing.T, *merging)
	whole int // the first so many of coldLogs
}

var meddlings = map[string]meddling{
	"a hand-off": {whole: 3, act: func(_ *testing.T, m *merging) {
		Must(m.Drop(secretRoom, false, func(Room) bool { return true }))
		for _, f := range m.shelf.list() { // so that reclaim rewrites them all
			Check(m.shelf.update(f.id, func(f *blockFile) { f.waste += f.size / 3 }))
		}
	}},
	"shedding": {whole: 3, act: func(_ *testing.T, m *merging) {
		Check(m.Shed(secretRoom, func(RunID, Stretch) bool { return true }))
	}},
	"forgetting": {whole: 3, act: func(_ *testing.T, m *merging) {
		l := coldLogs[3]
		Check(m.Import([]Block{blockOf(l, 2, 1, 5)}))
		Check(m.Forget(l.Room, l.Replica, map[uint64]history.Pos{1: l.End()}))
	}},
	"an erasure": {whole: 3, act: func(t *testing.T, m *merging) {
		m.erased.Store(true)
		Check(m.Purge(t.Context(), 0))
		durable := m.options.FS.(*tripwire).memory.CrashClone(vfs.CrashCloneCfg{})
		Equal(t, "the name is left", bytes.Contains(shelfBytes(durable), []byte(secretRoom)), false)
	}},
	"a scrub": {whole: 4, act: func(t *testing.T, m *merging) {
		Equal(t, "damage", Must(m.Scrub(t.Context(), 10<<10)).DamagedBlocks, int64(0))
	}},
	"a read that fails once": {whole: 4, act: func(t *testing.T, m *merging) {
		id, found := idOf(coldLogs[3], 1), entry{}
		Check(m.entries(id, 100, nil, func(e entry) bool { found = e; return false }))
		Check(m.lose(id, found))
		time.Sleep(4 * expireEvery)
		Must(m.Scrub(t.Context(), 0))
	}},
	"a longer retention":  {whole: 4, act: func(_ *testing.T, m *merging) { m.SetRetention(defaultRetention) }},
	"a shorter retention": {whole: 0, act: func(_ *testing.T, m *merging) { m.SetRetention(4 * time.Second) }},
}

func TestOtherWorkAtEachStepOfAMerge(t *testing.T) {
	for name, other := range meddlings {
		t.Run(name, func(t *testing.T) {
			for step, reached := int64(1), true; reached; step++ {
				bubble(t, func(t *testing.T) { reached = other.meetMergeAt(t, step) })
			}
		})
	}
}

// meetMergeAt holds a merge at one of its steps for long enough that the chores run, and reports whether it has so many.
func (other meddling) meetMergeAt(t *testing.T, step int64) bool {
	fs := newTripwire()
	m := openMerging(t, fs, 1)
	m.scatter(t)
	var steps atomic.Int64
	var work sync.WaitGroup
	fs.set(func(op errorfs.Op) error {
		isStep := op.Kind.ReadOrWrite() == errorfs.OpIsWrite || op.Kind == errorfs.OpOpen
		if isStep && strings.Contains(op.Path, blockDir) && steps.Add(1) == step {
			work.Go(func() { other.act(t, m) })
			time.Sleep(3 * expireEvery)
		}
		return nil
	})
	m.merge()
	m.merge()
	if work.Wait(); steps.Load() < step {
		return false
	}
	for _, l := range coldLogs[:other.whole] {
		wantWhole(t, m.Store, l, 1)
	}
	for _, l := range coldLogs[other.whole:] {
		Equal(t, "blocks of a log that has gone", len(everything(m.Store, l, 1)), 0)
		Equal(t, "its extents", len(holdingOf(m.Store, l, 1).Extents), 0)
	}
	Check(m.Err())
	m = openMerging(t, fs.memory.CrashClone(vfs.CrashCloneCfg{}), 1)
	m.wantSound(t, coldLogs[:other.whole]...)
	m.withNewIndex(t).wantSound(t, coldLogs[:other.whole]...)
	return true
}
