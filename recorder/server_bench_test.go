package recorder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// BenchmarkServersAtThePeak reports the CPU and the bytes for an event in recorders that each have one server's
// share of the peak, in real time. Run it with -benchtime 1x. What the host's own waking costs is taken off.
func BenchmarkServersAtThePeak(b *testing.B) {
	for _, values := range []string{"json", "small"} {
		for _, level := range []cluster.Level{2, 3} {
			b.Run(fmt.Sprintf("%s/level=%d", values, level), func(b *testing.B) {
				events, to := serverEvents(values == "small"), new(grantingSink)
				var servers [4][]*recorder.Log
				for i := range servers {
					options := recorder.Options{Spool: b.TempDir(), FlushInterval: 250 * time.Millisecond}
					rec := Must(hook.Open(atLevel(to, level), options))
					defer crash(rec)
					for log := range serverLogs {
						servers[i] = append(servers[i], Must(rec.Log(fmt.Sprint("room-", log*7919), "web-17")))
					}
				}
				give := func(e *serverEvent) {
					for _, logs := range servers {
						Check(logs[e.log].Append(&e.Event))
					}
				}
				warm, timed := events[:len(events)/2], events[len(events)/2:]
				for i := range warm {
					give(&warm[i])
				}
				time.Sleep(2 * time.Second)
				idle := paced(timed[:len(timed)/8], func(*serverEvent) {})
				before, count := to.bytes.Load(), float64(len(timed)*len(servers))
				b.ReportMetric(float64(paced(timed, give)-8*idle)/count, "cpu-ns/event")
				b.ReportMetric(float64(to.bytes.Load()-before)/count, "sent-B/event")
			})
		}
	}
}

const serverLogs, serverRate = 600, 3125

type serverEvent struct {
	recorder.Event
	log int
}

// paced returns the process's CPU while it gives some events at a server's rate.
func paced(events []serverEvent, give func(*serverEvent)) time.Duration {
	cpu, began := cpuTime(), time.Now()
	for i := range events {
		if i%16 == 0 {
			time.Sleep(time.Duration(i)*time.Second/serverRate - time.Since(began))
		}
		give(&events[i])
	}
	return cpuTime() - cpu
}

// serverEvents returns 16 seconds of them. Some logs are far busier than others.
func serverEvents(small bool) []serverEvent {
	const keys = 12
	random, events := rand.New(rand.NewPCG(1, 0)), make([]serverEvent, 16*serverRate)
	newGenerator, zipf := objects.NewGenerator, rand.NewZipf(random, 1.01, 8, serverLogs-1)
	if small {
		newGenerator = objects.NewSmallGenerator
	}
	var rooms [serverLogs]struct {
		*objects.Generator
		values map[string][]byte
		last   history.ID
	}
	for i := range events {
		log := int(zipf.Uint64())
		room := &rooms[log]
		if room.Generator == nil {
			room.Generator, room.values = newGenerator(random, keys), map[string][]byte{}
			for key := range keys {
				room.values[objects.Key(key)] = room.Value(key)
			}
		}
		edit, id := room.Edits()[0], history.ID{Origin: fmt.Sprint("u", log), Seq: room.last.Seq + 1}
		change := history.Change{Key: edit.Key, Before: room.values[edit.Key]}
		change.After = Must(edit.Apply(change.Before, objects.Stable))
		events[i] = serverEvent{recorder.Event{ID: id, Payload: objects.Payload(edit), Changes: []history.Change{change}}, log}
		if room.last.Seq > 0 {
			events[i].Parents = []history.ID{room.last}
		}
		room.values[edit.Key], room.last = change.After, id
	}
	return events
}

// leveled is a sink that passes for a cluster.
type leveled struct {
	uplink.Destination
	m *cluster.Map
}

func (l leveled) Map() *cluster.Map { return l.m }

func atLevel(sink uplink.Node, level cluster.Level) uplink.Destination {
	to := uplink.Single("sink", sink)
	m := *to.Map()
	m.Level = level
	return leveled{to, &m}
}
