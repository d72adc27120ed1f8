package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestANodeThatKeepsMissingPacksHoldsBoundedHoles(t *testing.T) {
	for _, repaired := range []bool{true, false} {
		bubble(t, func(t *testing.T) {
			s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 20_000)
			next := history.Pos(1)
			for ; next < l.End(); time.Sleep(time.Second) {
				var runs []pack.Run
				for pos := next; pos < next+2000; pos += 2 {
					runs = append(runs, l.Run(1, pos, pos))
				}
				if _, err := s.Append(t.Context(), packtest.Pack(runs...)); err != nil {
					break
				}
				next += 2000
			}
			if extents := len(holdingOf(s, l, 1).Extents); extents < 4000 || extents > 7000 {
				t.Fatalf("it holds %d extents", extents)
			}
			if repaired {
				peer := openOn(t, vfs.NewMem())
				put(t, peer, l.Run(1, 1, next-1))
				Check(s.Import(everything(peer, l, 1)))
				time.Sleep(2 * time.Second)
			} else {
				time.Sleep(3 * time.Minute)
			}
			put(t, s, l.Run(1, next, l.End()))
		})
	}
}
