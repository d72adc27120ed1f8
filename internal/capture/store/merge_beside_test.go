package store

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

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
