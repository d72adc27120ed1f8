package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/recorder"
)

func (r *rig) sealGone(c *client.Client) {
	Check(c.SealGone(r.soon(), Must(c.FindGone(r.soon(), protocol.MaxLag)), func(_ protocol.LogID, _ history.Pos, err error) error { return err }))
}

func TestAVouchLiftsASealAndASilenceBringsItBack(t *testing.T) {
	withServers(t, time.Minute, func(r *rig, _ []*recorder.Recorder) {
		for range 2 {
			r.cut("s0", "*")
			time.Sleep(15 * time.Second)
			r.expect("s0", "x1-1 silent")
			time.Sleep(2 * time.Minute)
			r.expect("s0", "x1-1 sealed")
			r.heal()
			time.Sleep(15 * time.Second)
			r.expect("s0", "x1-1 live")
		}
	})
}

func TestASealThatASparesRecordsUndoIsListedAgain(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		rec, nodes := r.recorder("recorder"), r.order("r")
		r.save(rec, "r", 1, 5, "x")
		r.awaitWhole()
		r.cut("recorder", nodes[:3]...)
		r.cut(nodes[3], append(nodes[:3:3], "reader")...)
		give(rec, "r", 6, 10, "x")
		time.Sleep(20 * time.Second)
		crash(rec)
		time.Sleep(20 * time.Second)
		r.sealGone(r.reader)
		time.Sleep(10 * time.Second)
		r.expect("r", "x1-5 sealed")
		r.heal()
		time.Sleep(time.Minute)
		r.expect("r", "x1-10 silent")
		r.sealGone(r.reader)
		r.expect("r", "x1-10 sealed")
	})
}

func TestASealWaitsOnceForAllOfALogsRecordersAndLeavesNoBrokenChain(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for range 6 {
			rec := r.recorder("recorder")
			count(rec, false, 5, "x") // which finds another value than the last run left
			r.flush(rec)
			crash(rec)
			time.Sleep(15 * time.Second)
		}
		began := time.Now()
		r.sealGone(r.reader)
		Equal(r.T, "the seal took under 3 s", time.Since(began) < 3*time.Second, true)
		r.expect("r", "x1-30 sealed")
	})
}

func TestAClientWithAnOldMapFindsAllSilentLogs(t *testing.T) {
	const rooms = 100
	withCluster(t, 3, func(r *rig) {
		old := r.admin
		for range 3 {
			r.join(membership.Add, false)
		}
		rec := r.recorder("recorder")
		for i := range rooms {
			r.save(rec, fmt.Sprint("room ", i), 1, 1, "x")
		}
		crash(rec)
		time.Sleep(2 * time.Minute)
		Equal(r.T, "silent logs", len(Must(r.client(old).FindGone(r.soon(), protocol.MaxLag)).Logs), rooms)
	})
}

func TestOneHomeThatLacksACloseListsNoLogAsSilent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 5, "x")
		r.awaitWhole()
		r.cut("n0", "n1", "n2", "recorder")
		Check(rec.Close(r.soon()))
		time.Sleep(30 * time.Second)
		Equal(r.T, "what that node lists", r.hosts["n0"].node.Status().SilentLogs, 1)
		Equal(r.T, "silent logs", len(Must(r.reader.SilentLogs(r.soon()))), 0)
	})
}

func TestARecorderThatLeftItsLogsOpenKeepsItsName(t *testing.T) {
	withServers(t, 0, func(r *rig, servers []*recorder.Recorder) {
		Check(servers[0].Stop(r.soon()))
		time.Sleep(15 * time.Minute)
		logs := Must(r.reader.SilentLogs(r.soon()))
		Equal(r.T, "the name", r.reader.Names(r.soon(), logs)[logs[0].Session], "s0")
	})
}
