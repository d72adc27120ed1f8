package node_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func (r *rig) outcomeSince(src source.Source, since source.Bound) string {
	report := Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Since: since}))
	return cmp.Or(string(report.Reason), string(report.Outcome))
}

// loseTailOfB has b go wrong on a server that is cut off and then sealed, after the room has idled. It returns the logs that go on, and a time before the cut.
func (r *rig) loseTailOfB(idle time.Duration, reloaded bool) (logs []*recorder.Log, early time.Time) {
	home, away := r.recorder("home"), r.recorder("away")
	logs = []*recorder.Log{Must(home.Log("r", "a")), Must(home.Log("r", "c"))}
	b := Must(away.Log("r", "b"))
	for _, log := range append(logs, b) {
		addOne(log, 1, 1)
	}
	time.Sleep(idle)
	early = time.Now()
	time.Sleep(5 * time.Second)
	r.cut("away", "*")
	addOne(b, 2, 99)
	for _, log := range logs {
		addOne(log, 2, 2)
	}
	crash(away)
	time.Sleep(15 * time.Second)
	Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "r", Replica: "b"}))
	if reloaded {
		logs = append(logs, Must(home.Log("r", "b")))
		Check(logs[2].Restore(counterAt(2, 2)))
	}
	time.Sleep(5 * time.Second)
	return logs, early
}

func TestARangeHoldsASealedTailUnlessItBeginsAfterTheSeal(t *testing.T) {
	for _, reloaded := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			logs, early := r.loseTailOfB(time.Second, reloaded)
			late := time.Now()
			for _, log := range logs {
				addOne(log, 3, 3)
			}
			for _, src := range []source.Source{r.reader, r.exported()} {
				for since, want := range map[source.Bound]string{{Time: early}: "gap", {Replica: "a", Pos: 2}: "gap", {Time: late}: "agree", {Replica: "a", Pos: 3}: "agree"} {
					Equal(r.T, fmt.Sprint("since ", since, ", reloaded: ", reloaded), r.outcomeSince(src, since), want)
				}
			}
		})
	}
}

func TestASealedTailOutlastsTheRecordBeforeIt(t *testing.T) {
	for _, reloaded := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(3 * time.Minute)
			r.loseTailOfB(150*time.Second, reloaded)
			for Must(r.reader.Head(r.soon(), "r")).Logs[1].Expired == 0 {
				time.Sleep(5 * time.Second)
			}
			Equal(r.T, fmt.Sprint("reloaded: ", reloaded), r.answer(r.reader), "refused gap")
		})
	}
}

func TestARangeHoldsAPauseThatAnOlderSnapshotFollows(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.amongStrangers()
		logs := loadNew(home, "a", "b")
		Check(logs[1].Close())
		time.Sleep(time.Second)
		addOne(logs[0], 2, 2)
		time.Sleep(time.Second)
		b := Must(home.Log("r", "b"))
		Check(b.Restore(counterAt(1, 1)))
		addOne(b, 2, 2)
		time.Sleep(time.Second)
		addOne(logs[0], 3, 3)
		addOne(b, 3, 3)
		Equal(r.T, "from inside the pause", r.outcomeSince(r.reader, source.Bound{Replica: "a", Pos: 3}), "unflushed")
		checkOnceAsked(3, logs[0], b)
		Equal(r.T, "from after it", r.outcomeSince(r.reader, source.Bound{Replica: "a", Pos: 4}), "agree")
	})
}

func TestARestoreOfAllNodesMayHaveLostAJoiner(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		home := r.recorder("home")
		loadNew(home, "a", "b")
		r.flush(home)
		time.Sleep(15 * time.Second)
		r.awaitWhole()
		r.putAllBack(true)()
		time.Sleep(15 * time.Second)
		Equal(r.T, "the room", r.answer(r.reader), "refused gap")
		Equal(r.T, "the replicas that it offers", r.reportOf(r.reader, r.reportOf(r.reader).Others...).Outcome, report.Agree)
	})
}

func TestNoRoomOrReplicaIsDeniedAfterARestoreOfAllNodes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.unload("a", "b")
		r.awaitWhole()
		r.putAllBack(true)()
		for _, q := range []verdict.Query{{Room: "new"}, {Room: "r", Replicas: []string{"a", "z"}}} {
			q.Reducer = kv.Reducer{}
			Equal(r.T, q.Room, Must(verdict.Bisect(r.soon(), r.reader, q)).Reason, source.Gap)
		}
	})
}
