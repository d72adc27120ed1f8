package recorder_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// BenchmarkLargeValues reports the whole process's CPU for an event on values of 0.2 to 5 KB.
// Unsorted ones are what JSON.stringify writes.
func BenchmarkLargeValues(b *testing.B) {
	const logCount, shipped = 600, 240 // as one server has at the peak
	for _, order := range []string{"sorted", "unsorted"} {
		b.Run(order, func(b *testing.B) {
			events, to := objectEvents(order == "sorted"), new(grantingSink)
			rec, logs := openLogs(b, compressing{uplink.Single("sink", to)}, logCount)
			cpu := cpuTime()
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				event := &events[n%len(events)]
				event.ID = history.ID{Origin: "client", Seq: uint64(n/logCount + 1)}
				err := logs[n%logCount].Append(event)
				if err == nil && n%shipped == 0 {
					err = rec.Flush(b.Context())
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(cpuTime()-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(to.bytes.Load())/float64(b.N), "sent-B/op")
			if err := rec.Close(b.Context()); err != nil {
				b.Fatal(err)
			}
		})
	}
}

// objectEvents are each of another room, so that a pack finds no more likeness than a server's has.
func objectEvents(sorted bool) []recorder.Event {
	random, events := rand.New(rand.NewPCG(1, 0)), make([]recorder.Event, 1009)
	for i := range events {
		generator := objects.NewGenerator(random, 1)
		before, edit := generator.Value(0), generator.Edits()[0]
		after, _ := edit.Apply(before, objects.Stable)
		if !sorted {
			before = bytes.Replace(before, []byte(`"count"`), []byte(`"total"`), 1)
			after = bytes.Replace(after, []byte(`"count"`), []byte(`"total"`), 1)
		}
		events[i] = recorder.Event{Payload: objects.Payload(edit), Changes: []history.Change{{Key: edit.Key, Before: before, After: after}}}
	}
	return events
}

// grantingSink gives runs the epochs that they ask for. Under a sink's, their numbers are rounded as the first release's were.
type grantingSink struct{ sink }

func (s *grantingSink) Call(ctx context.Context, method wire.Method, body []byte) ([]byte, error) {
	if method != protocol.Open.Method {
		return s.sink.Call(ctx, method, body)
	}
	return answer(body, func(r protocol.OpenRequest) (reply protocol.OpenReply) {
		for _, opening := range r.Logs {
			reply.Logs = append(reply.Logs, protocol.Opened{Epoch: opening.Epoch})
		}
		return reply
	})
}
