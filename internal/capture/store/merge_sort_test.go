package store

import (
	"bytes"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "example.com/splitpoint/internal/base/expect"
)

// uncacheable has more than a merge may read at random.
func uncacheable(t *testing.T, fs *tripwire) *merging {
	m := openMerging(t, fs, 1)
	m.shelf.fileBytes.Store(40 << 10)
	m.scatter(t)
	return m
}

func TestAMergeOfManyFilesSeeksForNoBlockAndWritesEachOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := uncacheable(t, fs)
		var reads atomic.Int64
		fs.set(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == ".blocks" {
				reads.Add(1)
			}
			return nil
		})
		blocks := m.Stats().Blocks
		m.merge()
		Equal(t, "it has read far fewer times than there were blocks", reads.Load() < blocks/4, true)
		Equal(t, "files that it has written", m.Stats().MergedFiles, int64(len(m.shelf.list())))
		Equal(t, "unmerged bytes", m.Stats().UnmergedBytes, int64(0))
		m.wantSound(t, coldLogs...)
	})
}

func TestAMergeDoesWithoutItsSortedCopy(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileReadAt} {
		for spared := range int64(2) {
			bubble(t, func(t *testing.T) {
				fs := newTripwire()
				m := uncacheable(t, fs)
				var met atomic.Int64
				fs.set(func(op errorfs.Op) error {
					if op.Kind == kind && filepath.Base(op.Path) == sortedName && met.Add(1) > spared {
						return syscall.EIO
					}
					return nil
				})
				m.merge()
				Equal(t, "it has used the copy, and unmerged bytes", []any{met.Load() > 0, m.Stats().UnmergedBytes}, []any{true, int64(0)})
				m.wantSound(t, coldLogs...)
			})
		}
	}
}

func TestAnErasureEndsASortedCopy(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newTripwire()
		m := uncacheable(t, fs)
		purged := make(chan bool)
		fs.once(t, errorfs.OpCreate, unfinishedName, func() {
			m.erased.Store(true)
			go func() {
				Check(m.Purge(t.Context(), 0))
				close(purged)
			}()
			time.Sleep(time.Second)
			Equal(t, "the copy can be read", m.merger.sorted.read(make([]byte, 1), 0), false)
		})
		m.merge()
		<-purged
		Equal(t, "the name is left", bytes.Contains(shelfBytes(fs), []byte(secretRoom)), false)
		m.wantSound(t, coldLogs[:3]...)
	})
}
