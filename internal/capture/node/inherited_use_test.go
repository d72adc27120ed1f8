package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// Replica a goes wrong and is killed. The next recorder on its spool vouches for its log, but runs no replica.
func TestAKilledReplicaIsInUseOnlyWhileItsPeersListIt(t *testing.T) {
	for want, members := range map[string][]string{"healed: yes, behind: 0": {"b", "c"}, "healed: no, behind: 1": {"a", "b", "c"}} {
		withCluster(t, 3, func(r *rig) {
			spool := r.TempDir()
			dead, peers := r.recorderOn("dead", spool), r.recorder("peers")
			addOne(Must(dead.Log("r", "a", "a", "b", "c")), 1, 99)
			r.flush(dead)
			crash(dead)
			for _, name := range []string{"b", "c"} {
				addOne(Must(peers.Log("r", name, "a", "b", "c")), 1, 1)
				addOne(Must(peers.Log("r", name, members...)), 2, 2)
			}
			r.flush(peers, r.recorderOn("heir", spool))
			time.Sleep(5 * time.Second)
			for name, src := range map[string]source.Source{"the cluster": r.reader, "an export": r.exported()} {
				report := Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
				Equal(r.T, name, fmt.Sprintf("healed: %v, behind: %d", report.Culprit.Healed, len(report.Behind)), want)
			}
		})
	}
}
