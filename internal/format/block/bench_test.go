package block

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/sim"
)

// workload is blocks of so many events, cut from a room that is past its youth.
type workload struct {
	name           string
	config         sim.Config
	events, blocks int
}

func workloads() []workload {
	quiet := sim.Config{Replicas: 4, Origins: 8, Rate: 1}
	busy := sim.Config{Replicas: 4, Origins: 200, Rate: 661, Keys: 10_000}
	big := sim.Config{Replicas: 3, Origins: 5000, Rate: 661, Keys: 1_000_000}
	mixed := busy
	mixed.Sizes, mixed.Batches = sim.Mixed, 0.1
	return []workload{
		{"quiet", quiet, 10, 1000}, {"quiet", quiet, 25, 400}, {"quiet", quiet, 50, 200}, {"quiet", quiet, 250, 40},
		{"busy", busy, 2048, 16}, {"busy", busy, 8192, 4}, {"big", big, 2048, 32}, {"mixed", mixed, 2048, 16},
	}
}

func (w workload) String() string { return fmt.Sprintf("%s/%d", w.name, w.events) }

func (w workload) spans(t testing.TB) (blocks [][]history.Span, records int) {
	youth := w.events * w.blocks
	w.config.Events, w.config.Start = uint64(2*youth), time.Unix(1_800_000_000, 0)
	src, logs := simulate(t, w.config, w.events)
	for from := youth; from < 2*youth; from += w.events {
		blocks = append(blocks, repacked(readAll(t, src, logs, from+1, from+w.events)))
	}
	return blocks, youth * w.config.Replicas
}

// repacked lays records out in memory as a node does that has read them from its log.
func repacked(spans []history.Span) []history.Span {
	for i, span := range spans {
		content, ends, parents, changes := []byte(nil), []int{0}, 0, 0
		for _, r := range span.Records {
			content = r.AppendContent(content)
			ends, parents, changes = append(ends, len(content)), parents+len(r.Parents), changes+len(r.Changes)
		}
		records, allParents, allChanges := slices.Clone(span.Records), make([]history.ID, parents), make([]history.Change, changes)
		for j := range records {
			r := &records[j]
			r.Parents, r.Changes = allParents[:0], allChanges[:0]
			Must(0, r.ReadContent(content[ends[j]:ends[j+1]]))
			allParents, allChanges = allParents[len(r.Parents):], allChanges[len(r.Changes):]
		}
		spans[i].Records = records
	}
	return spans
}

func reportPerRecord(b *testing.B, records int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*records), "ns/record")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkAppend(b *testing.B) {
	for _, w := range workloads() {
		b.Run(w.String(), func(b *testing.B) {
			blocks, records := w.spans(b)
			var encoded []byte
			for b.Loop() {
				encoded = encoded[:0]
				for _, spans := range blocks {
					encoded = Must(Append(encoded, room, spans))
				}
			}
			reportPerRecord(b, records)
			b.ReportMetric(float64(len(encoded))/float64(records), "bytes/record")
		})
	}
}

func BenchmarkDecode(b *testing.B) {
	for _, w := range workloads() {
		b.Run(w.String(), func(b *testing.B) {
			blocks, records := w.spans(b)
			var encoded [][]byte
			for _, spans := range blocks {
				encoded = append(encoded, Must(Append(nil, room, spans)))
			}
			for b.Loop() {
				for _, one := range encoded {
					Must(Decode(one))
				}
			}
			reportPerRecord(b, records)
		})
	}
}
