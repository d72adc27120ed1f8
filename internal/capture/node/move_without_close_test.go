package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// abandon is leaveBehind with no close, so that a's old recorder goes on vouching. It returns one that is slow to send.
func (r *rig) abandon() (next *recorder.Recorder) {
	first, next := r.recorder("first"), r.recorder("next")
	a, b := Must(first.Log("r", "a")), Must(first.Log("r", "b"))
	addOneAt(a, 1, 1, 1)
	addOne(b, 1, 1)
	addOne(b, 2, 2)
	r.flush(first)
	time.Sleep(time.Second)
	r.save(next, "other", 1, 1, "x") // its next round is a whole interval away
	return next
}

func TestAnAgreementWaitsForAReplicaThatHasJustMovedWithNoClose(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		log := Must(r.abandon().Log("r", "a"))
		addOneAt(log, 2, 2, 99)
		Equal(t, "the answer", r.answer(r.reader), "misapplied on a")
	})
}

func TestAReplicaThatStandsStillMayHaveMovedToASilentRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.abandon()
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		r.takesUnder(time.Second, "the refusal", func() { Equal(r.T, "the logs in doubt", r.doubted(r.reader), "a") })
		Equal(r.T, "in an export", r.doubted(r.exported()), "a")
	})
}
