package recorder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/recorder"
)

// On the fake clock a wait is the recorder's own doing: a node answers in 1 ms.
func TestAFaultyNodeAddsAtMost100msToAnyWait(t *testing.T) {
	for _, nodes := range []int{3, 12, 50} {
		for _, copies := range []int{2, 3} {
			for _, f := range []fault{down, paused} {
				inWorld(t, nodes, func(w *world) {
					w.m.Copies = copies
					rec := w.start(recorder.Options{})
					w.longestWait(rec, "warm-up")
					usual := w.longestWait(rec, "healthy")
					w.set(f, w.Map().Nodes[0])
					if longest := w.longestWait(rec, "faulty"); longest > usual+100*time.Millisecond {
						w.Errorf("%d nodes, %d copies, fault %d: a wait of %v, and usually %v", nodes, copies, f, longest, usual)
					}
				})
			}
		}
	}
}

// longestWait writes a record every 5 ms for two seconds, to old logs and to new ones.
func (w *world) longestWait(rec *recorder.Recorder, prefix string) (longest time.Duration) {
	type pending struct {
		log  *recorder.Log
		pos  int
		sent time.Time
	}
	var waiting []pending
	for n := 0; n < 400 || len(waiting) > 0; n++ {
		if room, pos := fmt.Sprint(prefix, n%100), 1+n/100; n < 400 {
			waiting = append(waiting, pending{w.write(rec, room, pos, pos), pos, time.Now()})
		}
		time.Sleep(5 * time.Millisecond)
		waiting = slices.DeleteFunc(waiting, func(p pending) bool {
			longest = max(longest, time.Since(p.sent))
			return int(p.log.Saved()) >= p.pos || longest > time.Minute
		})
	}
	return longest
}
