package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// Replica c's server is killed while a parent is late, and restarts on its spool.
func TestASilentHeirRefusesAlsoWhereTheListsHaveDroppedItsReplica(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		home, killed := r.recorder("home"), r.recorderOn("pod", spool)
		loadAt(home, 1, "a", "b")
		applyFound(loadAt(killed, 1, "c")[0], 3, 1)
		r.flush(home, killed)
		crash(killed)
		time.Sleep(time.Second)
		heir := r.recorderOn("pod", spool)
		r.flush(heir)
		r.wantNoSkipOfADroppedReplica(home, heir)
	})
}

func TestLeavingInAYoungHoleMakesNoSkipWhileARecorderIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, pod := r.recorder("home"), r.recorder("pod")
		loadAt(home, 1, "a", "b")
		c := loadAt(pod, 1, "c")[0]
		applyFound(c, 3, 1)
		Check(c.Close())
		r.flush(home, pod)
		r.wantNoSkipOfADroppedReplica(home, pod)
	})
}

// wantNoSkipOfADroppedReplica has the lists drop c. The pod is then cut off, and c gets its late parent there.
func (r *rig) wantNoSkipOfADroppedReplica(home, pod *recorder.Recorder) {
	goOnWithoutC(home)
	time.Sleep(3 * time.Second)
	r.cut("pod", "*")
	applyFound(Must(pod.Log("r", "c")), 2, 2)
	for range 2 { // while its last vouch lasts, and afterwards
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
		time.Sleep(15 * time.Second)
	}
	r.heal()
	r.flush(pod)
	Equal(r.T, "once it is heard", r.answer(r.reader), "agree ")
}

// goOnWithoutC has d take the place of c in the lists, and all apply two more events.
func goOnWithoutC(home *recorder.Recorder) {
	Check(Must(home.Log("r", "d")).Restore(counterAt(1, 1)))
	for _, replica := range []string{"a", "b", "d"} {
		log := Must(home.Log("r", replica, "a", "b", "d"))
		addOne(log, 2, 2)
		addOne(log, 3, 3)
	}
}
