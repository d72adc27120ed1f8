package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// At the end of a long period, the short one of a new retention has the same name, so the old file still takes blocks.
func TestBlocksThatArriveWhileFilesAreRefiledKeepTheirRetention(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var armed atomic.Bool
		reading, resume := make(chan struct{}), make(chan struct{})
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".blocks") && armed.Swap(false) {
				close(reading)
				<-resume
			}
			return nil
		}))
		s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: 64 * time.Hour}))
		defer s.Close()
		l := packtest.NewLog("r", "a", 1, 300)
		time.Sleep(time.Until(time.Unix(s.shelf.periodOf(s.Now()), 0)))
		put(t, s, l.Run(1, 1, 100))
		Check(s.Flush(t.Context()))
		first := s.shelf.list()[0]
		s.shelf.finish(&first)
		put(t, s, l.Run(1, 101, 200))
		Check(s.Flush(t.Context()))

		time.Sleep(time.Until(time.Unix(first.id.period, 0)) - time.Minute)
		armed.Store(true)
		s.SetRetention(10 * time.Minute)
		<-reading // the first file, with the second listed
		time.Sleep(time.Until(time.Unix(first.id.period-1, 0)))
		put(t, s, l.Run(1, 201, 300))
		Check(s.Flush(t.Context()))
		Equal(t, "files", len(s.shelf.list()), 2)
		close(resume)

		time.Sleep(5 * time.Minute)
		Equal(t, "expired", holdingOf(s, l, 1).Expired, history.Pos(200))
		Equal(t, "the first newer record that is lacking", slices.Index(readable(t, s, l, 1)[201:], false), -1)
	})
}
