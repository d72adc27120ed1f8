package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// The nodes wait for the silent one's word on the first kill, and must not put off the second for that.
func TestAKillIsKnownThoughOneNodeIsSilentAndAWitnessSoonRestarts(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.cut("n1", "*")
		first, second := r.recorder("first"), r.recorder("second")
		time.Sleep(time.Second)
		crash(first)
		time.Sleep(150 * time.Millisecond)
		crash(second)
		time.Sleep(250 * time.Millisecond)
		r.kill("n2")
		r.heal()
		r.start("n2")
		time.Sleep(time.Minute)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}
