package node_test

import (
	"errors"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// leaveOneCopy has records 2 to 20 reach only the last node, since the others' disks are full.
func (r *rig) leaveOneCopy(rec *recorder.Recorder) {
	r.save(rec, "r", 1, 1, "x")
	r.awaitWhole()
	r.fillTwo(true)
	time.Sleep(2 * time.Second)
	give(rec, "r", 2, 20, "x")
	time.Sleep(10 * time.Second)
	Equal(r.T, "held by one node, and saved", [2]int{r.holds("n2", "r"), int(Must(rec.Log("r", "a")).Saved())}, [2]int{20, 1})
}

func (r *rig) fillTwo(full bool) {
	r.hosts["n0"].full.Store(full)
	r.hosts["n1"].full.Store(full)
}

func TestRetentionCountsFromTheSecondCopy(t *testing.T) {
	const retention = 2 * time.Minute
	for _, alone := range []time.Duration{retention * 3 / 4, retention * 5 / 2} {
		withCluster(t, 3, func(r *rig) {
			r.retain(retention)
			rec := r.recorder("web")
			r.leaveOneCopy(rec)
			time.Sleep(alone)
			r.fillTwo(false)
			Check(rec.Flush(r.soon()))
			time.Sleep(retention)
			whole := 0
			for _, name := range r.names() {
				if r.holds(name, "r") == 19 {
					whole++
				}
			}
			if r.expect("r", "expired1-1 x2-20 live"); whole < 2 {
				t.Errorf("a retention after they were saved, %d nodes hold them", whole)
			}
			time.Sleep(retention)
			r.expect("r", "expired1-20 live")
		})
	}
}

func TestALoneCopyThatHasExpiredIsNotAcknowledged(t *testing.T) {
	const retention = 2 * time.Minute
	withCluster(t, 3, func(r *rig) {
		r.retain(retention)
		rec := r.recorder("web")
		r.leaveOneCopy(rec)
		r.hosts["n2"].full.Store(true) // so it can't be renewed
		time.Sleep(retention * 5 / 2)
		r.fillTwo(false)
		r.hosts["n2"].full.Store(false)
		_ = rec.Flush(r.soon())
		Equal(t, "saved and lost", [2]int{int(Must(rec.Log("r", "a")).Saved()), int(rec.Stats().Lost)}, [2]int{1, 19})
		r.save(rec, "r", 21, 22, "x")
		r.expect("r", "expired1-20 x21-22 live")
	})
}

// The second recorder finds the later records the same, which doesn't show that the expired ones were ever saved.
func TestARepeatOfAnExpiredRecordIsNotAcknowledgedInSilence(t *testing.T) {
	const retention = 2 * time.Minute
	withCluster(t, 3, func(r *rig) {
		r.retain(retention)
		r.record("r", 1, 10, "x")
		time.Sleep(retention)
		r.record("r", 11, 20, "x")
		time.Sleep(retention * 2 / 3)
		r.expect("r", "expired1-10 x11-20 closed")
		again := r.recorder("again")
		give(again, "r", 1, 20, "x")
		Equal(t, "it is told", errors.Is(again.Flush(r.soon()), recorder.ErrExpired), true)
	})
}
