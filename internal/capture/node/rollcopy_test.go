package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func (r *rig) restartInTurn() {
	for _, name := range r.names() {
		r.kill(name)
		r.start(name)
		r.awaitReady(name)
	}
}

func TestTheRollOutlastsARestartOfEachNode(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		r.restartInTurn()
		time.Sleep(5 * time.Second)
		Equal(t, "during the cut", r.answer(r.reader), "refused unflushed")
		r.heal()
		r.flush(next)
		Equal(t, "after it", r.answer(r.reader), "misapplied on a")
	})
}

func TestARestartBringsBackNoRecorderThatHasLeft(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		other := r.recorder("other")
		r.leaveBehind()
		r.cut("other", "n2") // which misses its leave
		Check(other.Close(r.soon()))
		r.restartInTurn()
		time.Sleep(5 * time.Second)
		Equal(t, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestARecorderThatWasLongUnheardOutlastsAStopOfAllNodes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		restartAll := func() {
			r.kill(r.names()...)
			r.start(r.names()...)
			time.Sleep(5 * time.Second)
		}
		r.retain(time.Hour)
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		for range 2 {
			restartAll()
			Equal(t, "during the cut", r.answer(r.reader), "refused unflushed")
		}
		r.heal()
		time.Sleep(5 * time.Second)
		Check(next.Close(r.soon()))
		restartAll()
		Equal(t, "once it has left", r.answer(r.reader), "agree ")
	})
}
