package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func TestANodeFetchesWhatItMissed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.cut("recorder", "n0")
		r.save(rec, "r", 11, 20, "x")
		r.awaitWhole()
		if got := r.holds("n0", "r"); got != 20 {
			r.Errorf("the node holds %d records", got)
		}
	})
}

// Each way of losing a disk, after which the node must not vote while the only
// other holder of a log's newest run is down.
func TestALostDiskCatchesUpBeforeItVotes(t *testing.T) {
	losses := map[string]func(now, before *vfs.MemFS) *vfs.MemFS{
		"emptied data":  func(now, _ *vfs.MemFS) *vfs.MemFS { Check(now.RemoveAll("data")); return now },
		"a new machine": func(_, _ *vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"an old image":  func(_, before *vfs.MemFS) *vfs.MemFS { return before },
	}
	for what, lose := range losses {
		t.Run(what, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.record("r", 1, 10, "x")
				r.awaitWhole()
				before := r.hosts["n0"].fs.CrashClone(vfs.CrashCloneCfg{})
				r.record("other", 1, 10, "x")
				r.awaitWhole()

				r.cut("n2", "*")
				r.record("r", 11, 20, "y")
				mark := source.Mark{Key: "k", Version: 3, Value: []byte("v")}
				Check(r.reader.PutMarks(r.soon(), "r", []source.Mark{mark}))
				time.Sleep(20 * time.Second) // the connections that held records up are gone
				r.kill("n0")
				r.heal()
				r.cut("n1", "*")
				r.hosts["n0"].fs = lose(r.hosts["n0"].fs, before)
				for range 2 {
					r.kill("n0")
					r.start("n0")
					if r.readyWithin(5*time.Second, "n0") {
						r.Fatal("ready without the only peer that has the records")
					}
					r.expect("r", "unavailable")
				}

				r.heal()
				r.awaitReady("n0")
				r.kill("n1")
				r.expect("r", "x1-10 y11-20 closed")
				r.expect("other", "x1-10 closed")
				if got := Must(r.hosts["n0"].node.Store().Mark("r", "k")); got.Version != mark.Version {
					r.Errorf("the mark came back as %+v", got)
				}
				r.kill("n0")
				r.start("n0")
				r.awaitReady("n0") // its disk is its own again
			})
		})
	}
}

func TestASpareNodeThatLostASpillWaitsForTheHomesToHaveIt(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		order, rec := r.order("r"), r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.cut("recorder", order[:3]...)
		r.cut(order[3], order[:3]...)
		r.cut(order[4], order[:3]...)
		r.save(rec, "r", 11, 20, "x")
		crash(rec)
		time.Sleep(20 * time.Second)
		r.kill(order[3])
		r.hosts[order[3]].fs = vfs.NewCrashableMem()
		r.heal()
		r.cut(order[4], order[:3]...)
		r.start(order[3])
		if r.readyWithin(5*time.Second, order[3]) {
			r.Fatal("ready while one node has the only copy")
		}
		r.heal()
		r.awaitReady(order[3])
		r.kill(order[4])
		r.expect("r", "x1-20 silent")
	})
}

func TestTheClusterComesUpAfterAPowerLossWithANodeGone(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.cut("n0", "*")
		r.record("r", 1, 40, "x")
		r.kill(r.names()...)
		r.heal()
		r.start("n0", "n1")
		r.awaitReady("n0", "n1")
		r.record("r", 41, 50, "y")
		r.expect("r", "x1-40 y41-50 closed")
	})
}

func TestExpiredIsNotLost(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.leaveUnacknowledgedTail("r", 40, 45)
		r.record("r", 40, 40, "x")
		r.heal()
		r.awaitWhole()
		time.Sleep(retention * 3 / 2)
		rec := r.recorder("recorder")
		give(rec, "r", 41, 50, "y") // what has expired can't be compared, and is not saved again
		if err := rec.Close(r.soon()); !errors.Is(err, recorder.ErrExpired) {
			r.Errorf("closing gave %v", err)
		}
		r.expect("r", "expired1-45 y46-50 closed")
		for _, name := range r.names() {
			r.kill(name)
			r.hosts[name].fs = vfs.NewCrashableMem()
			r.start(name)
			r.awaitReady(name)
		}
		r.expect("r", "expired1-45 y46-50 closed")
		if at := Must(r.reader.Checkpoint(r.soon(), "r", "a", 45)); at.Pos != 45 {
			r.Errorf("the checkpoint where retention begins is %+v", at)
		}
	})
}

func TestAFailingPeerEndsTheRestBetweenRounds(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		for i := range 5000 { // enough for a rest of seconds
			give(rec, fmt.Sprint("room ", i), 1, 1, "x")
		}
		r.save(rec, "r", 1, 10, "x")
		time.Sleep(time.Second)
		r.cut("recorder", "n0")
		r.save(rec, "r", 11, 20, "x")
		r.kill("n1")
		time.Sleep(2 * time.Second)
		if got := r.holds("n0", "r"); got != 20 {
			r.Errorf("the node holds %d records", got)
		}
	})
}

func TestMissedPacksShortenTheRestBetweenRounds(t *testing.T) {
	const rooms = 8000 // enough for a rest of eight seconds
	withCluster(t, 3, func(r *rig) {
		var logs []*packtest.Log
		for i := range rooms {
			logs = append(logs, packtest.NewLog(fmt.Sprint("room ", i), "a", 1, 3))
		}
		put := func(pos history.Pos, names ...string) {
			var runs []pack.Run
			for _, l := range logs {
				runs = append(runs, l.Run(1, pos, pos))
			}
			for _, name := range names {
				Must(r.hosts[name].node.Store().Append(r.soon(), packtest.Pack(runs...)))
			}
		}
		put(1, r.names()...)
		time.Sleep(time.Second)
		put(2, "n1", "n2")
		time.Sleep(2 * time.Second)
		Equal(r.T, "records during the rest", r.holds("n0", "room 0"), 1)
		put(3, r.names()...)
		time.Sleep(2 * time.Second)
		Equal(r.T, "records once a hole has shown", r.holds("n0", "room 0"), 3)
	})
}

func TestAClusterWithAFullDiskIsNotWhole(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for _, full := range []bool{true, false} {
			r.hosts["n0"].full.Store(full)
			time.Sleep(5 * time.Second)
			Equal(r.T, "whole", Must(r.reader.Health(r.Context(), time.Minute)).Whole, !full)
		}
	})
}

func TestSpentRunsAreForgotten(t *testing.T) {
	for _, size := range []int{3, 5} {
		withCluster(t, size, func(r *rig) {
			const retention = 8 * time.Second
			r.change(func(m *cluster.Map) { m.Retention = retention })
			r.awaitWhole()
			order, end := r.order("r"), 0
			expectRuns := func(most int) {
				r.Helper()
				r.awaitWhole()
				for _, name := range order {
					if runs := len(Must(r.hosts[name].node.Store().Room("r")).Logs[0].Runs); runs > most {
						r.Fatalf("%s holds %d runs", name, runs)
					}
				}
			}
			for i := range 10 {
				r.kill(order[i%size])
				r.record("r", end+1, end+10, "x")
				r.start(order[i%size])
				end += 10
				time.Sleep(retention / 2)
			}
			time.Sleep(3 * retention)
			r.change(func(m *cluster.Map) { m.Retention = time.Hour })
			r.record("r", 1, 0, "x")
			expectRuns(3)
			for range 10 { // restarts that add nothing
				r.record("r", 1, 0, "x")
			}
			r.awaitWhole()
			r.record("r", end+1, end+10, "y")
			expectRuns(3)
			for _, name := range order {
				r.kill(name)
				r.hosts[name].fs = vfs.NewCrashableMem()
				r.start(name)
				r.awaitReady(name)
				r.expect("r", "expired1-100 y101-110 closed")
			}
			expectRuns(3)
			Equal(r.T, "the checkpoint where retention begins", Must(r.reader.Checkpoint(r.soon(), "r", "a", 100)).Pos, history.Pos(100))
		})
	}
}

func (r *rig) bytesServed(method wire.Method, names ...string) (bytes uint64) {
	for _, name := range names {
		for _, m := range r.hosts[name].server.Stats().Methods {
			if m.Name == method.Name {
				bytes += m.BytesOut
			}
		}
	}
	return bytes
}

func TestARestartPassesOverIdleRooms(t *testing.T) {
	const idle = 1000
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		for i := range idle {
			give(rec, fmt.Sprint("room ", i), 1, 1, "x")
		}
		r.save(rec, "r", 1, 10, "x")
		time.Sleep(30 * time.Second)
		r.kill("n0")
		r.save(rec, "r", 11, 20, "x")
		before := r.bytesServed(protocol.Inventory.Method, "n1", "n2")
		// The patrol lists idle rooms from the instant that the node is ready, and must not get in before the count.
		r.latency.Store(int64(time.Nanosecond))
		r.start("n0")
		r.awaitReady("n0")
		Equal(r.T, "records", r.holds("n0", "r"), 20)
		if listed := r.bytesServed(protocol.Inventory.Method, "n1", "n2") - before; listed > idle {
			r.Errorf("its peers listed %d bytes of rooms", listed)
		}
	})
}
