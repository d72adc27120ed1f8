package recorder_test

import (
	"testing"
	"time"

	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// BenchmarkQuietLogs is many servers in one process, so that each log has left
// the cache by its next record. Only its cpu-ns/op means anything.
func BenchmarkQuietLogs(b *testing.B) {
	const servers, logsEach, perTick, tick = 40, 750, 1000, 10 * time.Millisecond
	var logs []*recorder.Log
	for range servers {
		rec, opened := openLogs(b, compressing{uplink.Single("sink", new(sink))}, logsEach)
		b.Cleanup(func() { crash(rec) })
		if logs = append(logs, opened...); rec.Flush(b.Context()) != nil {
			b.Fatal("the logs didn't open")
		}
	}
	records, ticks, cpu := samples(), time.NewTicker(tick), cpuTime()
	defer ticks.Stop()
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		if n%perTick == 0 {
			<-ticks.C
		}
		r := &records[(n+n/len(logs))%len(records)]
		r.ID.Seq = uint64(n/len(logs)/len(records) + 1)
		if err := logs[n*7919%len(logs)].AppendRecord(r); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(cpuTime()-cpu)/float64(b.N), "cpu-ns/op")
}

// compressing hides that a destination is in the process, so that its packs are compressed.
type compressing struct{ uplink.Destination }
