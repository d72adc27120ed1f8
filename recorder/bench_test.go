package recorder_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// sink acknowledges everything at once, so that only the recorder is measured.
type sink struct{ packs, bytes atomic.Int64 }

func (*sink) Close() error { return nil }

func (s *sink) Call(ctx context.Context, method wire.Method, body []byte) ([]byte, error) {
	switch method {
	case protocol.Append:
		s.packs.Add(1)
		s.bytes.Add(int64(len(body)))
		return protocol.Encode(protocol.AppendReply{}), nil
	case protocol.Open.Method:
		return answer(body, func(r protocol.OpenRequest) protocol.OpenReply {
			return protocol.OpenReply{Logs: make([]protocol.Opened, len(r.Logs))}
		})
	case protocol.Declare.Method:
		return answer(body, func(r protocol.DeclareRequest) protocol.DeclareReply {
			return protocol.DeclareReply{Logs: make([]protocol.Outcome, len(r.Logs))}
		})
	}
	if request := new(protocol.VouchRequest); protocol.Decode(body, request) == nil && request.Echo == (protocol.Token{}) {
		return protocol.Encode(protocol.VouchReply{Token: protocol.Token{Life: 1}}), nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// samples are register writes with payloads of about 50 bytes, from 1,000 origins.
func samples() []history.Record {
	records := make([]history.Record, 1000)
	for i := range records {
		origin, key := fmt.Sprint("client", i), fmt.Sprint("k", i*7919%10000)
		records[i] = history.Record{
			ID: history.ID{Origin: origin}, Parents: []history.ID{{Origin: fmt.Sprint("client", (i+999)%1000), Seq: 1}}, Stamped: true,
			Payload: fmt.Appendf(nil, `{"key":%q,"op":"set","ts":%d,"value":%d}`, key, 1e6+i, i*104729),
			Changes: []history.Change{{
				Key:    key,
				Before: fmt.Appendf(nil, `{"id":"a:%d","ts":%d,"value":%d}`, i*31, i*13, i*7907),
				After:  fmt.Appendf(nil, `{"id":"%s:1","ts":%d,"value":%d}`, origin, 1e6+i, i*104729),
			}},
		}
	}
	return records
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAppend times the applying goroutine (ns/op), and also reports how
// fast the records were saved and the whole process's CPU for each.
func BenchmarkAppend(b *testing.B) {
	for _, form := range []string{"event", "record"} {
		for _, count := range []int{1, 750} {
			b.Run(fmt.Sprintf("%s/logs=%d", form, count), func(b *testing.B) {
				rec, logs := openLogs(b, uplink.Single("sink", new(sink)), count)
				records, start, cpu := samples(), time.Now(), cpuTime()
				b.ReportAllocs()
				for n := 0; b.Loop(); n++ {
					r, log := &records[n/count%len(records)], logs[n%count]
					r.ID.Seq = uint64(n/count/len(records) + 1)
					var err error
					if form == "record" {
						err = log.AppendRecord(r)
					} else {
						err = log.Append(&recorder.Event{ID: r.ID, Parents: r.Parents, Payload: r.Payload, Changes: r.Changes})
					}
					// A server's spool drains as it fills. One that only grows is far dearer.
					if n%1024 == 0 && rec.Stats().SpoolBytes > 48<<20 {
						b.StopTimer()
						time.Sleep(5 * time.Millisecond)
						b.StartTimer()
					}
					if err != nil {
						b.Fatal(err)
					}
				}
				if err := rec.Close(b.Context()); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "saved/s")
				b.ReportMetric(float64(cpuTime()-cpu)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

func openLogs(b testing.TB, to uplink.Destination, count int) (*recorder.Recorder, []*recorder.Log) {
	rec, err := hook.Open(to, recorder.Options{Spool: b.TempDir()})
	logs := make([]*recorder.Log, count)
	for i := 0; i < count && err == nil; i++ {
		logs[i], err = rec.Log(fmt.Sprint("room-", i), "a")
	}
	if err != nil {
		b.Fatal(err)
	}
	return rec, logs
}
