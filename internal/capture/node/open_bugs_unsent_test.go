package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestASplitIsNotNamedWhileAnUnlistedNewcomerMayHoldAnEarlierOne(t *testing.T) {
	OpenBug(t, "unlisted-newcomer-hides-an-earlier-split")
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		time.Sleep(5 * time.Second)
		r.cut("away", "*")
		addOne(Must(away.Log("r", "c")), 1, 50)
		addOne(a, 1, 1)
		addOne(b, 1, 1)
		addOne(a, 2, 2)
		addOne(b, 2, 99)
		time.Sleep(15 * time.Second)
		during := r.answer(r.reader)
		r.heal()
		r.flush(away)
		Equal(r.T, "once its log is sent", r.answer(r.reader), "misapplied on c")
		Equal(r.T, "before that", during, "refused unflushed")
	})
}
