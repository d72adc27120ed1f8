package inspect

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func TestSuggestedRangesGetAVerdict(t *testing.T) {
	for seed := range uint64(40) {
		f, random := simulate(t, sim.Config{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
		// One gap, then gaps far apart, then the same positions on two replicas, then a gap and a silent tail.
		first := history.Pos(500 + random.IntN(500))
		missing := []source.Missing{{Range: source.Range{Replica: "b", From: first, To: first + 99}}}
		want := 2
		switch seed % 4 {
		case 1:
			missing, want = append(missing, source.Missing{Range: source.Range{Replica: "a", From: 2000, To: 2000}}), 3
		case 2:
			missing = append(missing, source.Missing{Range: source.Range{Replica: "c", From: first, To: first + 99}})
		case 3:
			missing = append(missing, source.Missing{Range: source.Range{Replica: "c", From: 2501}})
		}
		f.src = &memory.Source{Interval: 256}
		for i, log := range f.records {
			replica := string(rune('a' + i))
			for _, m := range missing {
				log = slices.DeleteFunc(log, func(r history.Record) bool {
					return m.Replica == replica && r.Pos >= m.From && (r.Pos <= m.To || m.To == 0)
				})
			}
			if err := f.src.Append("room", replica, log...); err != nil {
				t.Fatal(err)
			}
		}
		if seed%4 == 3 {
			f.src.SetTail("room", "c", source.Silent)
		}
		ranges := WholeRanges(f.logs(), Range{}, missing)
		if len(ranges) != want {
			t.Errorf("seed %d: got %v, want %d ranges", seed, ranges, want)
		}
		for _, r := range ranges {
			report := Must(verdict.Bisect(t.Context(), f.src, verdict.Query{Room: "room", Since: r.Since, Until: r.Until, Reducer: kv.Reducer{}}))
			if report.Outcome != verdict.Agree {
				t.Errorf("seed %d: %s:%d to %s:%d gives %s: %s", seed, r.Since.Replica, r.Since.Pos, r.Until.Replica, r.Until.Pos, report.Outcome, report.Detail)
			}
		}
	}
}
