package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// Three replicas close in turn, so the first one's list has the others. All expire, and the room is loaded under new names.
func TestTheRunningReplicasListsDropOnesThatHaveExpired(t *testing.T) {
	for members, narrowed := range map[string]bool{"x": false, "c": true} {
		withCluster(t, 3, func(r *rig) {
			home := r.recorder("home")
			for _, log := range loadNew(home, "a", "b", "c") {
				Check(log.Close())
				r.flush(home)
				time.Sleep(time.Second)
			}
			r.outlive()
			var logs []*recorder.Log
			for _, name := range []string{"x", "y"} {
				logs = append(logs, Must(home.Log("r", name, "x", "y", members)))
				Check(logs[len(logs)-1].Restore(counterAt(1, 1)))
			}
			for _, log := range logs {
				addOne(log, 2, 2)
			}
			r.flush(home)
			answer := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
			Equal(r.T, "an expired replica counts, with "+members+" listed", answer.Narrowed != nil, narrowed)
		})
	}
}
