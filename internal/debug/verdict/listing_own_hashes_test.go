package verdict_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer/kv"
)

// Three replicas give own hashes, and no opening restore. One moves and loads a spoilt key, which is later overwritten. Then another skips an event.
func TestOwnHashesThatALoadPartedHideNoLaterSkip(t *testing.T) {
	packed := Must(os.ReadFile("testdata/healed-load-and-skip.jsonl.gz"))
	all := slices.Collect(bytes.Lines(Must(io.ReadAll(Must(gzip.NewReader(bytes.NewReader(packed)))))))
	synctest.Test(t, func(t *testing.T) {
		src := new(memory.Source)
		s := visit.NewSweeper(src, src, kv.Reducer{})
		for part := range slices.Chunk(all, len(all)/3+1) {
			for _, text := range part {
				line, tail := Must(new(lines.Parser).Parse(bytes.TrimSpace(text))), source.Closed
				if line.Record.Pos > 0 { // or else it ends the log
					Check(src.Append(room, line.Replica, line.Record))
					tail = source.Live
				}
				src.SetTail(room, line.Replica, tail)
			}
			Must(s.Sweep(t.Context(), room))
			time.Sleep(time.Minute)
		}
		isSkip := func(c *report.Culprit) bool { return c.Kind == report.Skipped }
		Equal(t, "the skip is listed", slices.ContainsFunc(sweep(t, s).Splits, isSkip), true)
	})
}
