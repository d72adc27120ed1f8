package timeline

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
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

func TestAClockFindsWhatAFullReadingDoes(t *testing.T) {
	const end = 100_000
	for seed := range uint64(6) {
		random, times := rand.New(rand.NewPCG(seed, 0)), make([]int64, end+1)
		for pos := range times {
			times[pos] = 10*int64(pos) - random.Int64N(1+50*int64(seed%2))
		}
		for range 8 * seed {
			from, by := 1+random.IntN(end-20), random.Int64N(1<<random.IntN(20))*int64(1-2*min(random.IntN(6), 1))
			for pos := from + random.IntN(20); pos >= from; pos-- {
				times[pos] += by
			}
		}
		if seed == 5 {
			times[end/10] = math.MinInt64
		}
		src := &memory.Source{}
		for pos := 1; pos <= end; pos++ {
			Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("1"), Time: times[pos]}))
		}
		// The clock is wound while a third of the log is missing, and not to its end.
		head, clock := Must(src.Head(t.Context(), "r")), Clock{}
		if seed%3 == 2 {
			head.Logs[0].Missing = []source.Missing{{Range: source.Range{Replica: "a", From: end / 3, To: 2 * end / 3}, Reason: source.Gap}}
		}
		Check(At(t.Context(), src, "r", head).Logs[0].Wind(&clock, end-2000))
		room := Must(Open(t.Context(), src, "r"))
		room.Clocks = func(*Log) Clock { return clock }
		for range 100 {
			by, want := times[1+random.IntN(end)]-random.Int64N(2), end
			for want > 0 && times[want] > by {
				want--
			}
			if got := Must(room.Logs[0].LastBy(time.Unix(0, by))); got != history.Pos(want) || len(clock.Setbacks) > mostSetbacks {
				t.Fatalf("seed %d: time %d ends at %d, want %d, with %+v", seed, by, got, want, clock)
			}
		}
	}
}
