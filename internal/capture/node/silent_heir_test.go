package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// Replica c's server is killed while a parent is late, and restarts on its spool. The others' lists drop c.
// The server is then cut off, and c gets that parent there.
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
		Check(Must(home.Log("r", "d")).Restore(counterAt(1, 1)))
		for _, replica := range []string{"a", "b", "d"} {
			log := Must(home.Log("r", replica, "a", "b", "d"))
			addOne(log, 2, 2)
			addOne(log, 3, 3)
		}
		time.Sleep(3 * time.Second)
		r.cut("pod", "*")
		applyFound(Must(heir.Log("r", "c")), 2, 2)
		for range 2 { // while its last vouch lasts, and afterwards
			Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
			time.Sleep(15 * time.Second)
		}
		r.heal()
		r.flush(heir)
		Equal(r.T, "once it is heard", r.answer(r.reader), "agree ")
	})
}
