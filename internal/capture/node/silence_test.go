package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// expectSilent wants so many silent logs, each for a time within bounds, in the list and by the nodes' own counts.
func (r *rig) expectSilent(want int, least, most time.Duration) {
	r.Helper()
	logs, copies := Must(r.reader.SilentLogs(r.soon())), 0
	Equal(r.T, "silent logs", len(logs), want)
	for _, log := range logs {
		if log.For < least || log.For > most {
			r.Fatalf("%+v, want %v to %v", log, least, most)
		}
	}
	for _, node := range Must(r.reader.Health(r.soon(), time.Hour)).Nodes {
		copies += node.Status.SilentLogs
	}
	Equal(r.T, "the nodes' counts", copies, 3*want)
}

func TestSilentLogsAreShown(t *testing.T) {
	const rooms = 20
	for _, size := range []int{3, 6} {
		withCluster(t, size, func(r *rig) {
			r.record("closed", 1, 10, "x")
			r.save(r.recorder("idle"), "idle", 1, 10, "x")
			rec := r.recorder("recorder")
			for i := range rooms {
				r.save(rec, fmt.Sprint("room ", i), 1, 10, "x")
			}
			r.cut("idle", "n0") // which the other nodes still hear
			time.Sleep(time.Minute)
			r.expectSilent(0, 0, 0)

			r.cut("recorder", "*")
			time.Sleep(12 * time.Second)
			r.expectSilent(rooms, 10*time.Second, 17*time.Second)
			r.heal()
			time.Sleep(10 * time.Second)
			r.expectSilent(0, 0, 0)

			crash(rec)
			time.Sleep(2 * time.Minute)
			for _, name := range r.names() {
				r.kill(name)
				r.start(name)
				r.awaitWhole()
				time.Sleep(2 * time.Second)
			}
			r.expectSilent(rooms, 2*time.Minute, 3*time.Minute)

			r.kill(r.names()...)
			r.start(r.names()...)
			time.Sleep(15 * time.Second)
			r.expectSilent(rooms, 10*time.Second, 15*time.Second)

			for _, log := range Must(r.reader.SilentLogs(r.soon()))[1:] {
				Must(r.reader.Seal(r.soon(), log.Log))
			}
			time.Sleep(5 * time.Second)
			r.expectSilent(1, 10*time.Second, time.Hour)
		})
	}
}
