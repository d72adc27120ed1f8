package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	. "example.com/splitpoint/internal/expect"
	"example.com/splitpoint/internal/frame"
	"example.com/splitpoint/internal/membership"
	"example.com/splitpoint/internal/pack"
	"example.com/splitpoint/internal/pack/packtest"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/wire"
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

// rot flips a byte in the middle of each of a node's blocks.
func (r *rig) rot(name string) {
	h := r.hosts[name]
	Check(h.node.Store().Flush(r.soon()))
	for _, file := range Must(h.fs.List("data/blocks")) {
		f := Must(h.fs.OpenReadWrite("data/blocks/"+file, ""))
		for found, err := range frame.Scan(f, 0, Must(f.Stat()).Size()) { // how many there are depends on what came by repair
			Check(err)
			middle := len(found.Payload) / 2
			Must(f.WriteAt([]byte{^found.Payload[middle]}, found.Offset+frame.HeadSize+int64(middle)))
		}
		Check(errors.Join(f.Sync(), f.Close()))
	}
}

func TestRotIsMendedOrNamed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 100, "x")
		r.awaitWhole()
		r.rot("n0")
		r.rot("n1")
		r.expect("r", "x1-100 closed")
		time.Sleep(2 * time.Minute) // nobody need ask
		for _, name := range r.names() {
			if v := Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer(name), protocol.None{})); len(v.Damage) > 0 || r.holds(name, "r") != 100 {
				r.Errorf("%s has not mended: %+v", name, v)
			}
		}
	})
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 100, "x")
		r.awaitWhole()
		for _, name := range r.names() {
			r.rot(name)
		}
		_, err := r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: 1, To: 100}})
		want := []source.Missing{{Range: source.Range{Replica: "a", From: 1, To: 100}, Reason: source.Chain}}
		if missing := new(source.MissingError); !errors.As(err, &missing) || !slices.Equal(missing.Missing, want) {
			r.Errorf("reading gave %v", err)
		}
		r.record("r", 101, 110, "y")
		r.expect("r", "chain1-100 y101-110 closed")
	})
}

func TestALogGoesOnBeforeRotInRecordsThatWereNeverSaved(t *testing.T) {
	rotUnsaved := func(r *rig) {
		first := r.recorder("first")
		r.save(first, "r", 1, 10, "x")
		r.awaitWhole()
		r.save(first, "other", 1, 1, "x") // an idle recorder might send 11 alone, and no more until that is saved
		r.kill("n1", "n2")
		give(first, "r", 11, 15, "x")
		for ctx := r.soon(); r.holds("n0", "r") < 15; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				r.Fatalf("n0 holds %d records", r.holds("n0", "r"))
			}
		}
		crash(first)
		r.rot("n0")
		r.start("n1", "n2")
		r.awaitReady(r.names()...)
		time.Sleep(5 * time.Second)
	}
	withCluster(t, 3, func(r *rig) {
		rotUnsaved(r)
		r.record("r", 9, 20, "x")
		r.expect("r", "x1-20 closed")
	})
	withCluster(t, 3, func(r *rig) { // if they aren't sent again, they are still missed
		rotUnsaved(r)
		opening := protocol.Opening{Log: protocol.LogID{Room: "r", Replica: "a"}, Epoch: protocol.NextEpoch(protocol.NextEpoch(0))}
		r.cut("reader", "n2") // or the opening might not see them at all
		time.AfterFunc(100*time.Millisecond, r.heal)
		if opened := Must(r.reader.Open(r.soon(), protocol.OpenRequest{Logs: []protocol.Opening{opening}})).Logs[0]; opened.Tail.Pos != 10 {
			r.Errorf("opened %+v", opened)
		}
		Must(r.reader.Seal(r.soon(), opening.Log))
		r.expect("r", "x1-10 gap11-15 sealed")
	})
	withCluster(t, 3, func(r *rig) { // saved records keep their places
		first := r.recorder("first")
		r.save(first, "r", 1, 10, "x")
		r.awaitWhole()
		crash(first)
		for _, name := range r.names() {
			r.rot(name)
		}
		r.record("r", 11, 12, "y")
		r.expect("r", "chain1-10 y11-12 closed")
	})
}

func TestExpiredIsNotLost(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.leaveUnacknowledgedTail("r", 40, 45)
		r.record("r", 40, 40, "x")
		r.heal()
		r.awaitWhole()
		time.Sleep(retention * 3 / 2)
		r.record("r", 41, 50, "y")
		r.expect("r", "expired1-40 y41-50 closed")
		for _, name := range r.names() {
			r.kill(name)
			r.hosts[name].fs = vfs.NewCrashableMem()
			r.start(name)
			r.awaitReady(name)
		}
		r.expect("r", "expired1-40 y41-50 closed")
		if at := Must(r.reader.Checkpoint(r.soon(), "r", "a", 40)); at.Pos != 40 {
			r.Errorf("the checkpoint where retention begins is %+v", at)
		}
	})
}

// change issues the next map, and tells only the reader.
func (r *rig) change(edit func(*cluster.Map)) {
	next := r.reader.Map().Next()
	edit(next)
	Check(r.admin.Authority.Sign(next))
	Check(r.reader.Wire().View().Adopt(next.Signed()))
}

func TestRoomsMoveWithTheMap(t *testing.T) {
	const rooms = 30
	withCluster(t, 8, func(r *rig) {
		rec, stale := r.recorder("recorder"), r.client(r.admin)
		round := func(n int) {
			r.Helper()
			for i := range rooms {
				give(rec, fmt.Sprint("room ", i), 10*n-9, 10*n, "x")
			}
			Check(rec.Flush(r.soon()))
			for i := range rooms {
				r.expect(fmt.Sprint("room ", i), fmt.Sprintf("x1-%d live", 10*n))
			}
		}
		round(1)
		// The nodes can't repair each other, so nothing moves, and one is down besides.
		for _, name := range r.names() {
			r.cut(name, slices.DeleteFunc(r.names(), func(other string) bool { return other == name })...)
		}
		r.change(func(m *cluster.Map) {
			for i := range 4 {
				m.Nodes[i].State = cluster.Draining
			}
		})
		r.kill("n7")
		round(2)

		r.start("n7")
		r.heal()
		r.awaitWhole()
		for i := range rooms {
			room := fmt.Sprint("room ", i)
			for place, name := range r.order(room) {
				if got := r.holds(name, room); (place < 3) != (got == 20) || (place >= 3 && got != 0) {
					r.Errorf("%s, at place %d for %s, holds %d records", name, place, room, got)
				}
			}
		}
		r.change(func(m *cluster.Map) { m.Nodes = m.Nodes[4:] })
		round(3)
		r.kill("n0", "n1", "n2", "n3", "n4")
		if got := r.describe(stale, "room 0"); got != "x1-30 live" {
			r.Errorf("a reader with the first map finds %q", got)
		}
		listed := 0
		for _, err := range r.reader.Rooms(r.soon()) {
			Check(err)
			listed++
		}
		if listed != rooms {
			r.Errorf("%d rooms are listed", listed)
		}
	})
}

func TestTwoNodesJoinAtOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.change(func(m *cluster.Map) {
			for _, name := range []string{"n3", "n4"} {
				config := Must(r.admin.Authority.Issue(name, cluster.RoleNode, r.admin.Map))
				m.Nodes = append(m.Nodes, cluster.Node{Name: name, Addr: name + ":1", State: cluster.Active, Credential: config.ID})
				r.mu.Lock()
				r.hosts[name] = &host{config: config, fs: vfs.NewCrashableMem()}
				r.mu.Unlock()
			}
		})
		for _, name := range []string{"n3", "n4"} {
			r.hosts[name].config = r.hosts[name].config.WithMap(r.reader.Map())
			r.start(name)
		}
		r.expect("r", "x1-10 closed")
		r.kill("n0")
		r.record("r", 11, 20, "y")
		r.expect("r", "x1-10 y11-20 closed")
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

func TestADrainEndsThoughARoomExpiresMeanwhile(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		time.Sleep(2*time.Minute + time.Second)
		r.change(func(m *cluster.Map) { m.Nodes[0].State, m.Retention = cluster.Draining, time.Second })
		r.awaitWhole()
	})
}

func TestTheLastCopyIsHeardAfterANodeIsLost(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.cut("n2", "n0", "n1", "recorder")
		r.record("r", 11, 20, "y")
		r.kill("n1")
		r.cut("n0", "reader")
		r.change(func(m *cluster.Map) { Check(membership.RemoveLost(m.Nodes[1])(m)) })
		r.expect("r", "unavailable")
		r.heal()
		r.awaitWhole()
		r.kill("n0")
		r.expect("r", "x1-10 y11-20 closed")
	})
}

func TestARoomWithOneCopyIsNotLeftOutOfTheList(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		list := func() (rooms string) {
			for room, err := range r.reader.Rooms(r.soon()) {
				if rooms += room; errors.Is(err, source.ErrUnavailable) {
					return "unavailable"
				}
			}
			return rooms
		}
		r.cut("n2", "n0", "n1", "recorder")
		r.record("r", 1, 10, "x")
		r.kill("n1")
		r.cut("n0", "reader")
		r.change(func(m *cluster.Map) { Check(membership.RemoveLost(m.Nodes[1])(m)) })
		Equal(t, "without the only copy", list(), "unavailable")
		r.heal()
		r.awaitWhole()
		r.kill("n0")
		Equal(t, "once there were two", list(), "r")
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
		r.start("n0")
		r.awaitReady("n0")
		Equal(r.T, "records", r.holds("n0", "r"), 20)
		if listed := r.bytesServed(protocol.Inventory.Method, "n1", "n2") - before; listed > idle {
			r.Errorf("its peers listed %d bytes of rooms", listed)
		}
	})
}
