package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/recorder"
)

// a and c apply u:1 again, and b never does. It leaves before that or after it, and d loads the repeat.
func TestAListShowsWhetherAReplicaHadLeftBeforeARepeat(t *testing.T) {
	for _, c := range []struct {
		leavesFirst, reopens bool
		want                 string
	}{{true, false, "agree "}, {false, false, "duplicate on a"}, {true, true, "agree "}, {false, true, "duplicate on a"}} {
		withCluster(t, 3, func(r *rig) {
			home := r.recorder("home")
			logs := loadNew(home, "a", "b", "c")
			repeaters := []*recorder.Log{logs[0], logs[2]}
			leave := func() {
				time.Sleep(time.Second)
				Check(logs[1].Close())
				for i, name := range []string{"a", "c"} {
					if c.reopens {
						Check(repeaters[i].Close())
					}
					repeaters[i] = Must(home.Log("r", name, "a", "c"))
				}
			}
			for _, log := range repeaters {
				addOne(log, 2, 2)
			}
			if c.leavesFirst {
				leave()
			}
			for _, log := range repeaters {
				again := addition(3, 2)
				again.ID.Seq = 1
				Check(log.Append(again))
			}
			if !c.leavesFirst {
				leave()
			}
			snapshot := counterAt(2, 3)
			snapshot.Provenance = Must(repeaters[0].Snapshot(counterAt(2, 3)))
			Check(Must(home.Log("r", "d", "a", "c", "d")).Restore(snapshot))
			for _, name := range []string{"a", "c", "d"} {
				applyFound(Must(home.Log("r", name, "a", "c", "d")), 3, 3)
			}
			r.flush(home)
			Equal(r.T, fmt.Sprintf("%+v", c), r.answer(r.reader), c.want)
			Equal(r.T, fmt.Sprintf("%+v, in an export", c), r.answer(r.exported()), c.want)
		})
	}
}

func TestListsThatAllReplacedAnotherMayStillBeStale(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		loadNew(home, "first")
		Must(home.Log("r", "second", "second"))
		r.flush(home)
		r.outlastAJoiner(home, Must(home.Log("r", "first", "first", "second")), Must(home.Log("r", "second", "first", "second")))
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "b")
		Equal(r.T, "in an export", r.doubted(r.exported()), "b")
	})
}

// d leaves, and 13 s later c, which still lists it. The others drop both, before c's last event or after it.
func TestAClosedRoomThatHadShrunkAgrees(t *testing.T) {
	for _, dropFirst := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			home := r.recorder("home")
			logs := loadNew(home, "a", "b", "c", "d")
			relistIf := func(now bool) {
				if time.Sleep(time.Second); now {
					Must(home.Log("r", "a", "a", "b"))
					Must(home.Log("r", "b", "a", "b"))
				}
				time.Sleep(time.Second)
			}
			Check(logs[3].Close())
			time.Sleep(13 * time.Second)
			relistIf(dropFirst)
			for _, log := range logs[:3] {
				addOne(log, 2, 2)
			}
			Check(logs[2].Close())
			relistIf(!dropFirst)
			addOne(logs[0], 3, 3)
			addOne(logs[1], 3, 3)
			Check(home.Close(r.soon()))
			Equal(r.T, "the answer", r.answer(r.reader), "agree ")
			Equal(r.T, "in an export", r.answer(r.exported()), "agree ")
		})
	}
}

func (r *rig) whereADroppedB() history.Pos {
	return Must(r.reader.Head(r.soon(), "r")).Logs[0].Dropped["b"].After
}

func TestASpoolKeepsWhereAListWasGiven(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		dead := r.server("home", spool)
		Check(loadNew(dead, "a", "b")[0].Close())
		r.flush(dead)
		r.cut("home", "*")
		a := Must(dead.Log("r", "a", "a", "b"))
		addOne(a, 2, 2)
		addOne(Must(dead.Log("r", "a", "a")), 3, 3)
		time.Sleep(time.Second)
		crash(dead)
		r.heal()
		r.flush(r.server("home", spool))
		time.Sleep(5 * time.Second)
		Equal(r.T, "the position, in a second run", r.whereADroppedB(), history.Pos(3))
	})
}

func TestWhereAListWasGivenIsStoredFromLevel3(t *testing.T) {
	for level, want := range map[cluster.Level]history.Pos{2: 0, 3: 2} {
		withCluster(t, 3, func(r *rig) {
			r.edit(func(m *cluster.Map) error { m.Level = level; return nil })
			home := r.recorder("home")
			loadNew(home, "a", "b")
			addOne(Must(home.Log("r", "a", "a")), 2, 2)
			r.flush(home)
			Equal(r.T, fmt.Sprint("at level ", level), r.whereADroppedB(), want)
		})
	}
}
