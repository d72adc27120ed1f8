package pass_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

var (
	exportFlag    = flag.String("export", "", "an export of a `bench room`, to time the pass on. It turns the audit off")
	documentsFlag = flag.Bool("documents", false, "that room has big values or state keys")
)

// BenchmarkUnswept times the pass alone, by rounds and then with collators, and checks that both find the same.
func BenchmarkUnswept(b *testing.B) {
	if *exportFlag == "" {
		b.Skip("it needs -export")
	}
	var r reducer.Reducer = kv.Reducer{}
	if *documentsFlag {
		r = bench.Documents
	}
	file := expect.Must(archive.Open(b.Context(), *exportFlag, nil))
	for name, err := range file.Rooms(b.Context()) {
		expect.Check(err)
		var found [][]string
		for _, collators := range []int{0, runtime.GOMAXPROCS(0)} {
			b.Run(fmt.Sprint(name, "/collators=", collators), func(b *testing.B) {
				replayer, began, events := replay.New(r), cpuNanoseconds(), 0.0
				for b.Loop() {
					room := expect.Must(timeline.Open(b.Context(), file, name))
					room.ReadTogether(room.Logs)
					found = append(found, expect.Must(splitsIn(room, pass.Options{Replayer: replayer, Pace: pass.DefaultPace, Collators: collators})))
					events += float64(room.Logs[0].End)
				}
				b.ReportMetric(float64(cpuNanoseconds()-began)/events, "cpu-ns/event")
				b.ReportMetric(float64(replayer.Calls())/events, "replays/event")
				if last := found[len(found)-1]; !slices.Equal(last, found[0]) {
					b.Errorf("it found %d splits, which are not the first run's %d", len(last), len(found[0]))
				}
			})
		}
	}
}

func cpuNanoseconds() int64 {
	var usage syscall.Rusage
	expect.Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
