package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// farRoom is a source that takes a millisecond over each read.
type farRoom struct{ *counters }

func (s farRoom) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	time.Sleep(time.Millisecond)
	return s.counters.Checkpoint(ctx, room, replica, pos)
}

func (s farRoom) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	time.Sleep(time.Millisecond)
	return s.counters.Read(ctx, room, ranges)
}

func TestTheLogsOfACrowdAreNotReadOneAfterAnother(t *testing.T) {
	const guests = 256
	var room strings.Builder
	fmt.Fprintf(&room, "a: x1-%d \n b: x1-%[1]d", guests+5)
	for i := 1; i <= guests; i++ {
		fmt.Fprintf(&room, " \n guest%d: from=a:%[1]d x%d-%d", i, i+1, i+5)
	}
	synctest.Test(t, func(t *testing.T) {
		src, began := farRoom{newCounters(room.String())}, time.Now()
		Equal(t, "the outcome", Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}})).Outcome, report.Agree)
		if trips := time.Since(began).Milliseconds(); trips >= guests {
			t.Errorf("%d round trips in a row for %d logs", trips, guests)
		}
		time.Sleep(time.Minute) // for what was read ahead
	})
}
