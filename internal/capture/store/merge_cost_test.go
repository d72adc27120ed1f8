package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestARoomsBlocksInAMergedFileTakeOneRead(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, reads := newTripwire(), 0
		m := openMerging(t, fs, 1)
		m.scatter(t)
		m.merge()
		fs.set(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == ".blocks" {
				reads++
			}
			return nil
		})
		blocks := everything(m.Store, coldLogs[0], 1)
		Equal(t, "blocks and reads", []int{len(blocks), reads}, []int{2, 1})
	})
}

func TestANewIndexReadsNoMergedBlock(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := &disk.Counted{FS: vfs.NewMem()}
		m := openMerging(t, fs, 1)
		m.scatter(t)
		m.merge()
		Check(m.Import([]Block{blockOf(coldLogs[0], 2, 1, 1)})) // the clock is read from the newest file
		stored, before := m.Stats().BlockBytes, fs.Bytes.Load()
		m = m.withNewIndex(t)
		Equal(t, "it read under a tenth", fs.Bytes.Load()-before < stored/10, true)
		m.wantSound(t, coldLogs...)
	})
}

// BenchmarkNewIndex builds one for a period of 200 rooms, with 60 events on four replicas in each first block.
func BenchmarkNewIndex(b *testing.B) {
	const rooms, blocks, events = 200, 474, 60
	l, unmerged, merged := packtest.NewLog("r", "a", 1, blocks*events), b.TempDir(), b.TempDir()
	s, arrived := Must(Open(Options{Dir: unmerged, Level: 1})), time.Now().Add(-24*time.Hour)
	for n := range history.Pos(blocks) {
		var spans []history.Span
		for _, replica := range []string{"a", "b", "c", "d"} {
			spans = append(spans, l.Span(1, n*events+1, (n+1)*events))
			spans[len(spans)-1].Replica = replica
		}
		var batch []Block
		for room := range rooms {
			batch = append(batch, Block{Data: Must(block.Append(nil, fmt.Sprint("room-", room), spans)), Arrived: arrived})
		}
		Check(s.Import(batch))
	}
	Check(s.Close())
	Check(os.CopyFS(merged, os.DirFS(unmerged)))
	s = Must(Open(Options{Dir: merged, MergeTurn: func(_ context.Context, step func() error) error { return step() }}))
	began := cpuTime()
	for s.Stats().UnmergedBytes > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	b.Log("merging took", (cpuTime()-began)/(rooms*blocks*events*4), "of CPU a record")
	Check(s.Close())
	for range 3 {
		b.Run("unmerged", func(b *testing.B) { benchmarkNewIndex(b, unmerged) })
		b.Run("merged", func(b *testing.B) { benchmarkNewIndex(b, merged) })
	}
}

func benchmarkNewIndex(b *testing.B, dir string) {
	fs, began := &disk.Counted{FS: disk.OS()}, cpuTime()
	for b.Loop() {
		Check(os.RemoveAll(filepath.Join(dir, indexDir)))
		Check(Must(Open(Options{Dir: dir, FS: fs})).Close())
	}
	b.ReportMetric((cpuTime()-began).Seconds()*1000/float64(b.N), "CPU-ms/op")
	b.ReportMetric(float64(fs.Bytes.Load())/1e6/float64(b.N), "MB-read/op")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
