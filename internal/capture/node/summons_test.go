package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// A recorder that holds a token waits for its next round before it echoes, and meanwhile has no call that a poke could end.
func TestAFlushWaitsForNoRoundOfABusyRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("busy")
		r.save(rec, "asked", 1, 1, "x")
		n := 0
		work := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
				n++
				give(rec, "other", n, n, "x")
			}
		}
		for i := range 8 {
			work(2*time.Second + time.Duration(i)*10*time.Millisecond) // the next tokens have just come
			give(rec, "asked", i+2, i+2, "x")
			began := time.Now()
			head := Must(r.reader.FreshHead(r.soon(), "asked", nil))
			if took := time.Since(began); took > 15*time.Millisecond || int(head.Logs[0].End) != i+2 {
				t.Errorf("question %d saw %d records after %v", i, head.Logs[0].End, took)
			}
		}
	})
}
