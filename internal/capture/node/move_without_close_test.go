package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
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

// A replica that only lags leaves the same records, so no silence refuses this.
func TestAnAgreementListsTheEndOfAReplicaThatMayHaveMovedWithNoClose(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.abandon()
		r.cut("next", "*")
		asked := time.Now()
		report := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
		Equal(t, "the outcome", report.Outcome, verdict.Agree)
		Equal(t, "it has waited out the silent recorder", time.Since(asked) > time.Second, false)
		if u := report.Unheard; len(u) != 1 || u[0].Replica != "a" || u[0].From != 2 {
			t.Errorf("it lists %+v as unheard, and not a from 2", u)
		}
	})
}
