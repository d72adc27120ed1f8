package node_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

func TestARecordersNewSessionDelaysNoVerdict(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec := r.recorder("recorder")
		addOne(Must(rec.Log("r", "a")), 1, 1)
		addOne(Must(rec.Log("r", "b")), 1, 1)
		r.flush(rec)
		for _, name := range r.names()[:2] {
			r.awaitWhole()
			r.kill(name)
			r.hosts[name].fs = vfs.NewCrashableMem()
			r.start(name)
			r.awaitReady(name)
		}
		for range 5 {
			began := time.Now()
			Equal(r.T, "the answer", r.answer(r.reader), "agree ")
			if took := time.Since(began); took > 3*time.Second {
				r.Errorf("it took %v", took)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// A node that has taken an opening keeps its session, unless a declaration outranks it. Which of two others it keeps is chance, so there are many recorders.
func TestAnOpeningThatIsRetriedInANewSessionIsVouchedFor(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		var recorders []*recorder.Recorder
		for i := range 12 {
			recorders = append(recorders, r.recorder(fmt.Sprint("recorder", i)))
			r.save(recorders[i], fmt.Sprint("old", i), 1, 1, "x")
		}
		r.awaitWhole()
		nodes := r.reader.Map().Nodes
		r.kill(nodes[2].Name)
		r.hosts[nodes[1].Name].full.Store(true)
		time.Sleep(5 * time.Second)
		for i, rec := range recorders {
			addOne(Must(rec.Log(fmt.Sprint("new", i), "a")), 1, 1)
		}
		time.Sleep(3 * time.Second)
		r.edit(membership.RemoveLost(nodes[2]))
		time.Sleep(5 * time.Second)
		r.hosts[nodes[1].Name].full.Store(false)
		r.flush(recorders...)
		time.Sleep(15 * time.Second)
		for i := range recorders {
			Equal(r.T, "the tail", Must(r.reader.FreshHead(r.soon(), fmt.Sprint("new", i), nil)).Logs[0].Tail, source.Live)
		}
	})
}

func TestALogInDoubtIsNotVouchedForUntilItGoesOn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 5, "x")
		rec := r.recorder("next")
		Must(rec.Log("r", "a")).Doubt()
		tail := func() source.Tail { return Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Tail }
		r.save(rec, "r", 5, 5, "x")
		Equal(r.T, "after a repeat", tail(), source.Silent)
		r.save(rec, "r", 6, 6, "x")
		Equal(r.T, "after a new position", tail(), source.Live)
	})
}

func TestADoubtEndsWhenTheLogGoesOnElsewhere(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 5, "x")
		rec := r.recorder("next")
		load := func(doubted bool) {
			log := Must(rec.Log("r", "a"))
			if doubted {
				log.Doubt()
			}
			Check(log.Close())
			r.flush(rec)
		}
		load(true)
		load(false)
		r.expect("r", "x1-5 silent")
		r.record("r", 6, 9, "y")
		load(false)
		r.expect("r", "x1-5 y6-9 closed")
	})
}

func TestAnEarlierRunsLateTailEndsNoDoubt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old, rec := r.recorder("old"), r.recorder("next")
		r.save(old, "r", 1, 5, "x")
		r.cut("old", "*")
		give(old, "r", 6, 9, "x")
		Check(Must(old.Log("r", "a")).Close())
		time.Sleep(time.Second)
		log := Must(rec.Log("r", "a"))
		log.Doubt()
		Check(log.Close())
		r.flush(rec)
		r.heal()
		r.flush(old)
		log = Must(rec.Log("r", "a"))
		Check(log.End())
		r.flush(rec)
		Equal(r.T, "the tail", Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Tail, source.Silent)
	})
}

// Each start gets a little further with the spool, and every other one reaches no node.
func TestRestartsWhileASpoolIsSentLeaveNoGap(t *testing.T) {
	for name, empty := range map[string]int{"runs with records": 0, "empty runs between": 2} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				const runs = 12
				dir := r.TempDir()
				first := r.recorderOn("first", dir)
				r.cut("first", "*")
				for n := 1; n <= runs; n++ {
					step(first, n, n, "x")
					for range 1 + empty {
						Check(Must(first.Log("r", "a")).Close())
					}
				}
				crash(first)
				for life := range 40 {
					name := fmt.Sprint("heir", life)
					if life%2 == 1 {
						r.cut(name, "*")
					}
					config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
					heir := Must(hook.Open(slowCalls{uplink.Cluster(config, r.dialer(name))}, recorder.Options{Spool: dir}))
					time.Sleep(time.Duration(35+10*(life/2%7)) * time.Millisecond)
					crash(heir)
				}
				last := r.recorderOn("last", dir)
				r.flush(last)
				step(last, runs+1, runs+1, "x")
				Check(last.Close(r.soon()))
				r.expect("r", fmt.Sprintf("x1-%d closed", runs+1))
			})
		})
	}
}

// slowCalls holds each answer back for 10 ms.
type slowCalls struct{ uplink.Destination }

func (s slowCalls) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	reply, err := s.Destination.Call(ctx, node, method, body)
	return reply, cmp.Or(wait.For(ctx, 10*time.Millisecond), err)
}

func TestAHostThatHasMissedAllItsEventsLeavesItsLogUnclosed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 5, "x")
		rec := r.recorder("next")
		Must(rec.Log("r", "a"))
		Check(rec.Stop(r.soon()))
		r.expect("r", "x1-5 silent")
	})
}

// putAllBack takes a backup of every node, and returns a function that restores it.
func (r *rig) putAllBack(noticed bool) func() {
	backups := map[string]*vfs.MemFS{}
	for _, name := range r.names() {
		backups[name] = r.snapshot(name)
	}
	return func() {
		r.kill(r.names()...)
		for name, backup := range backups {
			fs := backup.CrashClone(vfs.CrashCloneCfg{})
			if noticed { // as a copy is by its inodes, which no disk in memory has
				Check(fs.RemoveAll("data/index"))
			}
			r.hosts[name].fs = fs
		}
		r.start(r.names()...)
		r.awaitWhole()
		time.Sleep(15 * time.Second)
	}
}

func TestWhatAnyRestoreOfAllNodesHasLostIsAGap(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.record("r", 1, 10, "x")
			r.awaitWhole()
			time.Sleep(2 * time.Minute)
			restore, rec := r.putAllBack(noticed), r.recorder("recorder")
			if noticed {
				restore()
			}
			r.save(rec, "r", 11, 20, "y")
			time.Sleep(3 * time.Second)
			restore()
			Equal(t, fmt.Sprint("noticed: ", noticed), r.describe(r.reader, "r"), "x1-10 gap11-20 live")
		})
	}
}

func TestWhatARestoreHasLostStaysAGapAsItsRunBeginsToExpire(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, n := r.recorder("recorder"), 0
		write := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(retention / 50) {
				n++
				r.save(rec, "r", n, n, "x")
			}
		}
		write(retention * 7 / 10)
		r.awaitWhole()
		restore, lost := r.putAllBack(true), source.Range{Replica: "a", From: history.Pos(n + 1), To: history.Pos(n + 3)}
		r.save(rec, "r", n+1, n+3, "y")
		n += 3
		restore()
		r.confirm(protocol.Confirmation{})
		for Must(r.reader.Head(r.soon(), "r")).Logs[0].Expired == 0 {
			write(retention / 50)
		}
		room := Must(inspect.Open(r.soon(), r.reader, "r"))
		log, listed := room.Logs[0], 0
		Equal(r.T, "the gap is retained", log.Expired < lost.From-1, true)
		for pos := log.Expired; pos <= log.End; pos++ {
			if _, err := r.reader.Checkpoint(r.soon(), "r", "a", pos); err != nil {
				r.Errorf("the checkpoint for %d: %v", pos, err)
			}
		}
		err := Must(inspect.List(room, "a", source.Bound{}, source.Bound{})).Walk(true, inspect.Walk, func(*timeline.Entry, history.StateHash) error {
			listed++
			return nil
		})
		Equal(r.T, "what is missing", fmt.Sprint(err), fmt.Sprintf(`replica "a" lacks positions %d-%d (gap)`, lost.From, lost.To))
		Equal(r.T, "the records", listed, n-3-int(log.Expired))
	})
}

func TestARestartBeginsNoSession(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.save(r.recorder("recorder"), "r", 1, 10, "x")
		session := func() protocol.Session { return Must(r.reader.Logs(r.soon(), "r"))[0].Newest().Session }
		before := session()
		for _, restart := range []func(){func() { r.kill(r.names()...); r.start(r.names()...) }, func() { r.wipe("n0") }} {
			time.Sleep(3 * time.Second)
			restart()
			r.awaitWhole()
		}
		time.Sleep(5 * time.Second)
		Equal(t, "runs and session", []any{len(Must(r.reader.Logs(r.soon(), "r"))[0].Runs), session()}, []any{1, before})
	})
}

func TestWhatWasLostWithARemovedNodeIsAGap(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		r.save(rec, "r", 11, 20, "y")
		r.kill("n1")
		r.wipe("n0")
		r.start("n2")
		lost, _ := r.reader.Map().Node("n1")
		r.edit(membership.RemoveLost(lost))
		r.awaitWhole()
		time.Sleep(15 * time.Second)
		r.expect("r", "x1-10 gap11-20 live")
	})
}

func TestAHostThatHasMissedEventsClosesNoLogOfItsDeadPredecessor(t *testing.T) {
	for _, reopens := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			spool := r.TempDir()
			dead := r.recorderOn("dead", spool)
			r.save(dead, "r", 1, 5, "x")
			crash(dead)
			heir := r.recorderOn("heir", spool)
			if r.flush(heir); reopens {
				Must(heir.Log("r", "a"))
			}
			Check(heir.Stop(r.soon()))
			Equal(r.T, "the log's end", Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Tail, source.Silent)
		})
	}
}

func TestARunThatClosedSinceTheBackupIsAGapToo(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			rec := r.recorder("recorder")
			use := func(from, to int, letter string) {
				step(rec, from, to, letter)
				Check(Must(rec.Log("r", "a")).Close())
				r.flush(rec)
			}
			use(1, 10, "x")
			r.awaitWhole()
			restore := r.putAllBack(noticed)
			use(11, 15, "y")
			use(16, 20, "y")
			time.Sleep(3 * time.Second)
			restore()
			expect := func(end int) {
				log, lost := Must(r.reader.Head(r.soon(), "r")).Logs[0], source.Range{Replica: "a", From: 11, To: 20}
				Equal(r.T, "the log", []any{int(log.End), log.Tail, log.Missing}, []any{end, source.Closed, []source.Missing{{Range: lost, Reason: source.Gap}}})
			}
			expect(20)
			use(21, 30, "z")
			expect(30)
		})
	}
}

func TestTheMembersOfARunThatClosedSinceTheBackupAreDeclaredAgain(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec := r.recorder("recorder")
		use := func(pos int, members ...string) {
			log := Must(rec.Log("r", "a", members...))
			step(rec, pos, pos, "x")
			Check(log.Close())
			r.flush(rec)
		}
		use(1, "a", "b")
		r.awaitWhole()
		restore := r.putAllBack(true)
		use(2, "a", "c")
		time.Sleep(3 * time.Second)
		restore()
		Equal(r.T, "the members", Must(r.reader.Head(r.soon(), "r")).Members, []string{"a", "c"})
	})
}

func TestClosedRunsStayWholeWhenNodesLoseTheirDisksInTurn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec := r.recorder("recorder")
		for n, letter := range []string{"x", "y", "z"} {
			step(rec, 10*n+1, 10*n+10, letter)
			Check(Must(rec.Log("r", "a")).Close())
		}
		r.flush(rec)
		for _, name := range r.names() {
			r.awaitWhole()
			r.wipe(name)
		}
		r.awaitWhole()
		time.Sleep(5 * time.Second)
		r.flush(rec)
		r.expect("r", "x1-10 y11-20 z21-30 closed")
	})
}
