package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/format/source"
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

func TestALogInDoubtIsNotVouchedForUntilItGoesOn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 5, "x")
		rec := r.recorder("next")
		Must(rec.Log("r", "a")).Doubt()
		tail := func() source.Tail { return Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Tail }
		r.save(rec, "r", 5, 5, "x")
		Equal(r.T, "after a repeat", tail(), source.Silent)
		r.save(rec, "r", 6, 6, "x")
		Equal(r.T, "after a new position", tail(), source.Live)
	})
}

func TestAHostThatHasMissedAllItsEventsLeavesItsLogUnclosed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 5, "x")
		rec := r.recorder("next")
		Must(rec.Log("r", "a"))
		Check(rec.Stop(r.soon()))
		r.expect("r", "x1-5 silent")
	})
}

func TestWhatWasLostWithARemovedNodeIsAGap(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		r.save(rec, "r", 11, 20, "y")
		r.kill("n1")
		r.wipe("n0")
		r.start("n2")
		lost, _ := r.reader.Map().Node("n1")
		r.edit(membership.RemoveLost(lost))
		r.awaitWhole()
		time.Sleep(15 * time.Second)
		r.expect("r", "x1-10 gap11-20 live")
	})
}
