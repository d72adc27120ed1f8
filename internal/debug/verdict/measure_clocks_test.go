package verdict_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer/kv"
)

type recordCounter struct {
	source.Source
	read atomic.Int64
}

func (c *recordCounter) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := c.Source.Read(ctx, room, ranges)
	for _, span := range spans {
		c.read.Add(int64(len(span.Records)))
	}
	return spans, err
}

// Event n comes at second n, but for one whose clock says 500, and which b gets wrong.
func TestUntilFindsABrieflySlowClockWithoutReadingASweptRoom(t *testing.T) {
	const events, slow = 60_000, 41_001
	for name, sweptTo := range map[string][]int{"unswept": nil, "swept": {events}, "swept in part": {slow - 100}, "followed": {slow - 3, slow + 3, events}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			src, parser, next := &memory.Source{}, new(lines.Parser), 1
			appendThrough := func(last int) {
				for ; next <= last; next++ {
					for i, replica := range []string{"a", "b"} {
						second, count := next, 1
						if next == slow {
							second, count = 500, 1+i
						}
						line := fmt.Sprintf(`{"room":%q,"replica":%q,"pos":%d,"time":%q,"id":"p:%[3]d","payload":{"op":"add","key":"%[3]d","n":1},"before":{"%[3]d":null},"after":{"%[3]d":{"count":%[5]d}}}`,
							room, replica, next, time.Unix(int64(second), 0).UTC().Format(time.RFC3339), count)
						Check(src.Append(room, replica, Must(parser.Parse([]byte(line))).Record))
					}
				}
			}
			sweeper := visit.NewSweeper(src, src, kv.Reducer{})
			for _, last := range sweptTo {
				appendThrough(last)
				sweep(t, sweeper)
			}
			appendThrough(events)
			until := func(second int64) (*report.Report, int64) {
				counter := &recordCounter{Source: src}
				report := Must(verdict.Bisect(t.Context(), counter, verdict.Query{Room: room, Reducer: kv.Reducer{}, Until: verdict.Bound{Time: time.Unix(second, 0)}}))
				return report, counter.read.Load()
			}
			r, _ := until(500)
			Equal(t, "the outcome through the slow record", r.Outcome, report.Split)
			r, read := until(499)
			Equal(t, "the outcome before it", r.Outcome, report.Agree)
			if len(sweptTo) > 0 && sweptTo[len(sweptTo)-1] == events && read > events/2 {
				t.Errorf("it read %d records", read)
			}
		})
	}
}
