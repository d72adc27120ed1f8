package store

import (
	"errors"
	"strings"
	"testing"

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
