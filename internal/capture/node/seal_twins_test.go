package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// This is why nothing seals by default: no length of silence tells a dead server from one that still takes rooms.
func TestNoLengthOfSilenceTellsADeadServerFromOneThatGoesOn(t *testing.T) {
	for _, wentOn := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			home, away := r.recorder("home"), r.recorder("away")
			for _, log := range loadNew(home, "a", "b") {
				Check(log.Close())
			}
			time.Sleep(5 * time.Second)
			r.cut("away", "*")
			time.Sleep(time.Minute)
			if wentOn {
				logs := loadAt(away, 1, "a", "b")
				addOne(logs[0], 2, 2)
				addOne(logs[1], 2, 99)
			}
			Equal(r.T, "the answer with no seal", r.answer(r.reader), "refused unflushed")
			r.excuseAbsent(1)
			Equal(r.T, "the answer after a seal", r.answer(r.reader), "agree ")
			r.heal()
			time.Sleep(15 * time.Second)
			Equal(r.T, "the answer once the server is back", r.answer(r.reader), map[bool]string{false: "agree ", true: "misapplied on b"}[wentOn])
		})
	}
}
