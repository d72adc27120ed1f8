package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// Replica c's server is killed, restarts on its spool, and is then cut off. Meanwhile d has joined.
func TestASilentHeirRefusesOnlyWhileItsReplicaIsAMember(t *testing.T) {
	for want, members := range map[string][]string{"agree ": {"a", "b", "d"}, "refused unflushed": {"a", "b", "c", "d"}} {
		withCluster(t, 3, func(r *rig) {
			spool := r.TempDir()
			home, killed := r.recorder("home"), r.recorderOn("pod", spool)
			loadAt(home, 1, "a", "b")
			addOne(loadAt(killed, 1, "c")[0], 2, 2)
			r.flush(home, killed)
			crash(killed)
			time.Sleep(time.Second)
			Check(Must(home.Log("r", "d")).Restore(counterAt(1, 1)))
			for _, replica := range []string{"a", "b", "d"} {
				log := Must(home.Log("r", replica, members...))
				addOne(log, 2, 2)
				addOne(log, 3, 3)
			}
			time.Sleep(15 * time.Second)
			Equal(r.T, "before the spool is sent", r.answer(r.reader), "refused unflushed")
			r.flush(r.recorderOn("pod", spool))
			time.Sleep(5 * time.Second)
			r.cut("pod", "*")
			for range 2 { // while its last vouch lasts, and afterwards
				Equal(r.T, "the answer", r.answer(r.reader), want)
				time.Sleep(15 * time.Second)
			}
		})
	}
}
