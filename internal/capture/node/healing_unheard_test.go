package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// resyncFromTheWrongSide has a misapply the second event, and b load its snapshot. The third member, c, is left to the caller.
func (r *rig) resyncFromTheWrongSide() {
	home := r.recorder("home")
	a, b := Must(home.Log("r", "a", "a", "b", "c")), Must(home.Log("r", "b", "a", "b", "c"))
	addOne(a, 1, 1)
	addOne(b, 1, 1)
	addOne(a, 2, 99)
	addOne(b, 2, 2)
	Check(b.Restore(counterAt(2, 99)))
	r.flush(home)
}

func TestASplitIsNotListedAsHealedWhileAMemberIsOutOfSight(t *testing.T) {
	for name, hide := range map[string]func(r *rig, server *recorder.Recorder){
		"it has no log":    func(*rig, *recorder.Recorder) {},
		"it has no record": func(r *rig, server *recorder.Recorder) { Must(server.Log("r", "c")); r.flush(server) },
		"it is cut off before the culprit": func(r *rig, server *recorder.Recorder) {
			addOne(Must(server.Log("r", "c")), 1, 1)
			r.flush(server)
			r.cut("far", "*")
			addOne(Must(server.Log("r", "c")), 2, 2)
		},
		"it is cut off before a resync of its own": func(r *rig, server *recorder.Recorder) {
			c := Must(server.Log("r", "c"))
			Check(c.Restore(counterAt(2, 99)))
			r.flush(server)
			r.cut("far", "*")
			Check(c.Restore(counterAt(2, 2)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				far, sweeper := r.recorder("far"), visit.NewSweeper(r.reader, nil, kv.Reducer{})
				listed := func() report.Healing {
					Must(sweeper.Sweep(r.soon(), "r")) // a first visit waits for a replica that is behind
					return Must(sweeper.Sweep(r.soon(), "r")).Splits[0].Healed
				}
				hide(r, far)
				r.resyncFromTheWrongSide()
				Equal(r.T, "while c is out of sight", listed(), report.HealingUnknown)

				r.heal()
				Check(Must(far.Log("r", "c")).Restore(counterAt(2, 99)))
				time.Sleep(15 * time.Second)
				Equal(r.T, "once c is seen to be alike", listed(), report.Healed)

				r.cut("far", "*")
				for range 2 {
					time.Sleep(15 * time.Second)
					Equal(r.T, "in a later silence", listed(), report.Healed)
				}
			})
		})
	}
}

func TestReplicasAreNotWrongAlikeWhileARunningOneHasYetToApplyTheCulprit(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		far := r.recorder("far")
		healed := func() report.Healing {
			return Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}})).Culprit.Healed
		}
		addOne(Must(far.Log("r", "c")), 1, 1)
		r.resyncFromTheWrongSide()
		Equal(r.T, "before it does", healed(), report.HealingUnknown)
		addOne(Must(far.Log("r", "c")), 2, 2)
		Equal(r.T, "afterwards", healed(), report.Unhealed)
	})
}
