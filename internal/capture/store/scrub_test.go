package store

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestAScrubMissesNoFileOfTheIndex(t *testing.T) {
	for _, lost := range []string{".sst", "MANIFEST-", "marker.manifest"} {
		bubble(t, func(t *testing.T) {
			fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 10)
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 10))
			Check(s.Flush(t.Context()))
			for _, name := range Must(fs.List("data/index")) {
				if strings.HasSuffix(name, lost) || strings.HasPrefix(name, lost) {
					Check(fs.Remove("data/index/" + name))
				}
			}
			_, err := s.Scrub(t.Context(), 0)
			Equal(t, "found, and mendable without "+lost, []bool{errors.Is(err, ErrIndex), s.Mendable()}, []bool{true, true})
			_ = s.Close()
			wantWhole(t, openOn(t, fs), l, 1)
		})
	}
}

// shelveApart gives each of some rooms a file of its own, and returns the files.
func shelveApart(t *testing.T, s *Store, rooms ...string) []blockFile {
	for _, room := range rooms {
		put(t, s, packtest.NewLog(room, "a", 1, 100).Run(1, 1, 100))
		Check(s.Flush(t.Context()))
		time.Sleep(2 * time.Minute)
	}
	return s.shelf.list()
}

// scrubTwoFiles stops a scrub of one file a second in its third.
func scrubTwoFiles(t *testing.T, s *Store, fileBytes int64) {
	ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
	defer cancel()
	_, err := s.ResumeScrub(ctx, fileBytes)
	Equal(t, "it was stopped", errors.Is(err, context.DeadlineExceeded), true)
}

func TestAScrubReportsDamageBeforeItEnds(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := openOn(t, fs)
		files := shelveApart(t, s, "a", "b", "c", "d", "e")
		file := Must(fs.OpenReadWrite(s.shelf.path(files[0].id), ""))
		Must(file.WriteAt(flip(0.5)(Must(io.ReadAll(file))), 0))
		Check(file.Close())
		scrubTwoFiles(t, s, files[0].size)
		Equal(t, "damage", []Stretch(Must(s.Room("a")).Logs[0].Runs[0].Damaged), []Stretch{{From: 1, To: 100}})
	})
}

func TestAScrubKeepsItsPlaceOverARestart(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s := openOn(t, fs)
		scrubTwoFiles(t, s, shelveApart(t, s, "a", "b", "c", "d", "e")[0].size)
		time.Sleep(5 * time.Minute)
		s = openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		Equal(t, "a whole scrub's blocks", Must(s.Scrub(t.Context(), 0)).Blocks, int64(5))
		Equal(t, "the rest of the pass", Must(s.ResumeScrub(t.Context(), 0)).Blocks, int64(3))
		Equal(t, "the next pass", Must(s.ResumeScrub(t.Context(), 0)).Blocks, int64(5))
	})
}
