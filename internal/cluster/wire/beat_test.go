package wire

import (
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

// answerTimes makes a call every millisecond for a second, and returns the different moments of the answers, and the longest wait.
func answerTimes(r *rig, peer *Peer) (moments int, longest time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	seen := map[time.Time]bool{}
	for range 1000 {
		calls.Go(func() {
			began := time.Now()
			Must(peer.Call(r.t.Context(), echo, nil))
			mu.Lock()
			defer mu.Unlock()
			seen[time.Now()], longest = true, max(longest, time.Since(began))
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	return len(seen), longest
}

func TestABusySweepersCallsLeaveTogether(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		peer := r.peer(cluster.RoleReader | cluster.RoleSweeper)
		moments, longest := answerTimes(r, peer)
		if moments > busyFrames+int(time.Second/sweepersBeat) || longest > sweepersBeat+repliesBeat {
			t.Errorf("answers came at %d moments, after up to %v", moments, longest)
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		r.want(peer, echo, 1, nil)
		Equal(t, "the wait once it is quiet", time.Since(began), time.Duration(0))
	})
}

func TestNobodyElseWaitsForABeat(t *testing.T) {
	for _, role := range []cluster.Role{cluster.RoleReader, cluster.RoleReader | cluster.RoleSweeper | cluster.RoleAdmin} {
		withRig(t, func(r *rig) {
			r.serve()
			_, longest := answerTimes(r, r.peer(role))
			Equal(t, "the longest wait", longest, time.Duration(0))
		})
	}
}
