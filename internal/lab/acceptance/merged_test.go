package acceptance

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
)

func TestTheMergedFilesOfTheFirstVersion(t *testing.T) { inEachSetOfLevelOne(t, checkMergedFiles) }

func checkMergedFiles(t *testing.T, set string) {
	for _, losesIndex := range []bool{false, true} {
		dir := t.TempDir()
		Check(os.CopyFS(dir, os.DirFS(set+"/merged/data")))
		if losesIndex {
			Check(os.RemoveAll(filepath.Join(dir, index.Folder)))
		}
		s := Must(store.Open(store.Options{Dir: dir}))
		Equal(t, "unmerged bytes", s.Stats().UnmergedBytes, int64(0))
		Equal(t, "each room's records", []int{countVerified(s, "doc"), countVerified(s, "calm")}, []int{2400, 40})
		Equal(t, "damage", Must(s.Scrub(t.Context(), 0)).DamagedBlocks, int64(0))
		Check(s.Close())
	}
}

func countVerified(s *store.Store, room string) (records int) {
	var wants []store.Want
	for _, log := range Must(s.Room(room)).Logs {
		for _, run := range log.Runs {
			wants = append(wants, store.Want{Replica: log.Replica, Epoch: run.Epoch, From: 1, To: history.MaxPos})
		}
	}
	for _, b := range Must(s.Read(room, wants, math.MaxInt)) {
		opened := Must(block.Open(b.Data))
		Check(opened.Verify())
		for _, span := range opened.Extents {
			records += span.Len()
		}
	}
	return records
}

func TestEachReleasesFolderIsMergedWhereItLies(t *testing.T) {
	for _, folder := range Must(filepath.Glob("testdata/v*/data")) {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			Check(os.CopyFS(dir, os.DirFS(folder)))
			// Of so long a stop some hours count, which ends a period and lets nothing expire.
			later := func() time.Time { return time.Now().AddDate(100, 0, 0) }
			s := Must(store.Open(store.Options{Dir: dir, Now: later, MergeTurn: func(_ context.Context, step func() error) error { return step() }}))
			defer s.Close()
			before := countVerified(s, "doc")
			Check(s.Raise(1))
			for s.Stats().MergedFiles == 0 {
				Check(s.Err())
				time.Sleep(50 * time.Millisecond)
			}
			Equal(t, "there are records", before > 0, true)
			Equal(t, "records", countVerified(s, "doc"), before)
		})
	}
}
