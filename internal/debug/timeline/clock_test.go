package timeline

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/memory"
)

func TestATimeEndsAtItsLastRecordThoughTheClockStepsBack(t *testing.T) {
	const end = 60_000
	for _, fast := range []struct{ from, to, by int64 }{{1, 3, 1e6}, {100, 40_000, 20_000}, {1, 30_000, 29_000}, {50_000, end, 5000}, {9000, 9005, -3000}} {
		src, times := &memory.Source{}, make([]int64, end+1)
		for pos := int64(1); pos <= end; pos++ {
			if times[pos] = pos; fast.from <= pos && pos <= fast.to {
				times[pos] += fast.by
			}
			Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("1"), Time: times[pos]}))
		}
		log := Must(Open(t.Context(), src, "r")).Logs[0]
		for _, by := range []int64{0, 50, 6002, 29_500, 30_010, 40_001, 45_000, 52_000, end} {
			want := end
			for want > 0 && times[want] > by {
				want--
			}
			if got := Must(log.LastBy(time.Unix(0, by))); got != history.Pos(want) {
				t.Errorf("with %+v, time %d ends at %d, want %d", fast, by, got, want)
			}
		}
	}
}
