package store

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// A log that starts a file during each flush is never quiet, and so keeps its spent files to write over.
func TestAPurgeLeavesNothingInABusyLogsSpareFiles(t *testing.T) {
	const room = "the-room-to-erase"
	var s *Store
	var busy, erased atomic.Bool
	roll := func() {
		Check(s.log.wal.Append(0, make([]byte, 64<<20)))
		Check(s.log.wal.Append(0, nil))
	}
	mem := vfs.NewMem()
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && busy.Load() && len(s.log.trimming) > 0 {
			roll()
		}
		return nil
	}))
	logHolds := func() bool {
		return slices.ContainsFunc(Must(mem.List("data/wal")), func(name string) bool {
			file := Must(mem.Open("data/wal/" + name))
			defer file.Close()
			return bytes.Contains(Must(io.ReadAll(io.LimitReader(file, 1<<20))), []byte(room))
		})
	}
	bubble(t, func(t *testing.T) {
		s = Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Erased: func(name string) bool { return name == room && erased.Load() }}))
		defer s.Close()
		for range 4 { // as many as it keeps
			put(t, s, packtest.NewLog(room, "a", 1, 10).Run(1, 1, 10))
			roll()
		}
		Equal(t, "the log has the room at first", logHolds(), true)
		erased.Store(true)
		busy.Store(true)
		Check(s.Purge(t.Context(), 0))
		Equal(t, "the log has the room", logHolds(), false)
		busy.Store(false)
	})
}
