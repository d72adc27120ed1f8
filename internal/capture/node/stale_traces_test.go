package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

func TestASplitIsNamedAfterARollingDeploy(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, names := r.recorder("home"), []string{"a", "b", "c"}
		logs := loadNew(home, "a", "b", "c")
		for i := range logs {
			state := counterAt(i+1, i+1)
			state.Provenance = Must(logs[i].Snapshot(state))
			Check(logs[i].Close())
			names = append([]string(nil), names...)
			names[i] += "2"
			logs[i] = Must(home.Log("r", names[i], names...))
			Check(logs[i].Restore(state))
			time.Sleep(7 * time.Second)
			for _, log := range logs {
				addOne(log, i+2, i+2)
			}
		}
		for i, name := range names {
			addOne(Must(home.Log("r", name, names...)), 5, 5+i%2)
		}
		r.flush(home)
		Equal(r.T, "the answer", r.answer(r.reader), "misapplied on b2")
		Equal(r.T, "in an export", r.answer(r.exported()), "misapplied on b2")
	})
}

func TestALookAtAClosedRoomOutlastsNoMember(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		logs := loadNew(home, "a", "b")
		addOne(logs[0], 2, 2)
		time.Sleep(time.Second)
		Check(logs[0].Close())
		Check(logs[1].Close())
		time.Sleep(12 * time.Second)
		Check(Must(home.Log("r", "a", "a", "b")).Restore(counterAt(2, 2)))
		Check(home.Close(r.soon()))
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestALaterImportOutlastsNoMember(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, then := r.recorder("home"), time.Now().Add(-time.Minute)
		for i, replica := range []string{"c", "a"} {
			log := Must(home.Log("r", replica, "a", "c"))
			for seq := range uint64(i + 1) {
				applyAt(log, seq+1, then)
			}
			Check(log.Close())
			time.Sleep(12 * time.Second)
		}
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestALateCloseMakesNoEchoOfAnUnheardRunsEvent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		madeByB(1, a, b)
		for seq := range uint64(20) {
			madeByB(seq+2, a)
		}
		time.Sleep(300 * time.Millisecond)
		Check(b.Close())
		time.Sleep(12 * time.Second)
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "b")
	})
}

func TestASealBeforeTheRangeRefusesNothing(t *testing.T) {
	for name, expires := range map[string]bool{"by a bound": false, "by expiry": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				dead := r.recorder("dead")
				Check(loadNew(dead, "a", "b")[0].Close())
				r.flush(dead)
				crash(dead)
				time.Sleep(15 * time.Second)
				Must(r.client(r.admin).Seal(r.soon(), protocol.LogID{Room: "r", Replica: "b"}))
				time.Sleep(12 * time.Second)
				query := verdict.Query{Room: "r", Reducer: kv.Reducer{}}
				if expires {
					r.outlive()
				} else {
					query.Since = source.Bound{Time: time.Now()}
				}
				time.Sleep(2 * time.Second)
				home := r.recorder("home")
				for _, log := range loadAt(home, 1, "a", "b") {
					addOne(log, 2, 2)
				}
				r.flush(home)
				Equal(r.T, "the outcome", Must(verdict.Bisect(r.soon(), r.reader, query)).Outcome, verdict.Agree)
			})
		})
	}
}

func TestAJoinerLeavesNoDoubtInARoomBornAfterARestoreOfAllNodes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.record("other", 1, 1, "x")
		r.awaitWhole()
		r.putAllBack(true)()
		time.Sleep(30 * time.Second)
		home, state := r.recorder("home"), counterAt(1, 1)
		logs := loadNew(home, "a", "b")
		state.Provenance = Must(logs[0].Snapshot(state))
		Check(Must(home.Log("r", "c", "a", "b", "c")).Restore(state))
		r.flush(home)
		Equal(r.T, "at once", r.answer(r.reader), "agree ")
		time.Sleep(15 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestALogThatWasVouchedForSinceASnapshotIsNotItsSource(t *testing.T) {
	OpenBug(t, "dead-third-replica-refuses-a-named-pair")
	withCluster(t, 3, func(r *rig) {
		dead := r.recorder("dead")
		loadAt(dead, 4, "c")
		logs := loadAt(r.recorder("home"), 5, "a", "b")
		time.Sleep(12 * time.Second)
		crash(dead)
		for _, log := range logs {
			addOne(log, 6, 6)
		}
		time.Sleep(15 * time.Second)
		Equal(r.T, "the pair", r.reportOf(r.reader, "a", "b").Outcome, verdict.Agree)
	})
}
