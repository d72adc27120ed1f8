//go:build unix

package bench

import (
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// BenchmarkSweep sweeps the rooms of "bench room" from memory, as a backlog or as they grow.
func BenchmarkSweep(b *testing.B) {
	b.Run("faults", func(b *testing.B) { benchmarkSweep(b, "faults", 1) })
	b.Run("hot-key", func(b *testing.B) { benchmarkSweep(b, "hot-key", 1) })
	b.Run("many-splits", func(b *testing.B) { benchmarkSweep(b, "many-splits", 1) })
	b.Run("healthy-growing", func(b *testing.B) { benchmarkSweep(b, "healthy", 5000) })
}

func benchmarkSweep(b *testing.B, shape string, visits int) {
	const events = 50_000
	config := expect.Must(BigRoom{Name: "big", Shape: shape, Events: events, Replicas: 3, Seed: 1}.config(time.Unix(1e9, 0)))
	logs, truth, err := sim.Generate(config)
	expect.Check(err)
	var spent time.Duration
	b.ReportAllocs()
	b.StopTimer()
	b.ResetTimer()
	for range b.N {
		src := new(memory.Source)
		sweeper := visit.NewSweeper(src, src, kv.Reducer{})
		for visit := range visits {
			for i, log := range logs {
				expect.Check(src.Append("big", truth.Replicas[i], log[len(log)*visit/visits:len(log)*(visit+1)/visits]...))
				src.SetTail("big", truth.Replicas[i], source.Live)
			}
			b.StartTimer()
			before := processCPU()
			for behind := true; behind; {
				behind = expect.Must(sweeper.Sweep(b.Context(), "big")).Behind
			}
			spent += processCPU() - before
			b.StopTimer()
		}
	}
	b.ReportMetric(float64(spent)/float64(b.N*events), "cpu-ns/event")
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	expect.Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
