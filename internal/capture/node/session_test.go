package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

func TestARecordersNewSessionDelaysNoVerdict(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec := r.recorder("recorder")
		addOne(Must(rec.Log("r", "a")), 1, 1)
		addOne(Must(rec.Log("r", "b")), 1, 1)
		r.flush(rec)
		for _, name := range r.names()[:2] {
			r.awaitWhole()
			r.kill(name)
			r.hosts[name].fs = vfs.NewCrashableMem()
			r.start(name)
			r.awaitReady(name)
		}
		for range 5 {
			began := time.Now()
			Equal(r.T, "the answer", r.answer(r.reader), "agree ")
			if took := time.Since(began); took > 3*time.Second {
				r.Errorf("it took %v", took)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
