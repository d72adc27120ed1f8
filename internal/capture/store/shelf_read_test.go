package store

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// watched notes a "p" for each prefetch of a block, and an "r" for each read.
type watched struct {
	vfs.FS
	calls *strings.Builder
}

func (w watched) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".blocks") {
		file = watchedFile{file, w.calls}
	}
	return file, err
}

type watchedFile struct {
	vfs.File
	calls *strings.Builder
}

func (f watchedFile) Prefetch(int64, int64) error { return f.calls.WriteByte('p') }

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.calls.WriteByte('r')
	return f.File.ReadAt(b, offset)
}

func TestALongReadAnnouncesItsBlocksFirst(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var calls strings.Builder
		s, l := openOn(t, watched{vfs.NewMem(), &calls}), packtest.NewLog("r", "a", 1, 6)
		for pos := history.Pos(1); pos <= l.End(); pos++ {
			put(t, s, l.Run(1, pos, pos))
			Check(s.Flush(t.Context()))
		}
		read := func(to history.Pos, maxBytes int) string {
			calls.Reset()
			Must(s.Read("r", []Want{{"a", 1, 1, to}}, maxBytes))
			return calls.String()
		}
		Equal(t, "all six", read(6, math.MaxInt), "pppppprrrrrr")
		Equal(t, "a few", read(2, math.MaxInt), "rr")
		Equal(t, "with room for one", read(6, 1), "r")
	})
}
