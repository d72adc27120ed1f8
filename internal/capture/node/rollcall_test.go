package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestARecorderThatOneNodeKnowsIsWaitedFor(t *testing.T) {
	for _, afterKill := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.unload("a", "b")
			if afterKill {
				crash(r.recorder("dead"))
				time.Sleep(time.Minute)
			}
			r.cut("n0", "n1", "n2")
			r.cut("next", "n1", "n2")
			next := r.recorder("next")
			time.Sleep(time.Second)
			Equal(r.T, "while it has nothing", r.answer(r.reader) == "agree ", !afterKill)
			loadAndSplit(next)
			time.Sleep(15 * time.Second)
			Equal(r.T, "while it can't save", r.answer(r.reader), "refused unflushed")
			answer := make(chan string, 1)
			go func() { answer <- r.answer(r.reader) }()
			time.Sleep(3 * time.Second)
			r.kill("n0")
			Equal(r.T, "if that node fails during the call", <-answer, "refused unflushed")
		})
	}
}

func TestAnExcuseAtAHigherTurnDoesNotHideALaterCall(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		next := r.recorder("next")
		r.save(next, "other", 1, 1, "x")
		entry := Must(protocol.ListRoll.Call(r.soon(), r.reader.Wire().Peer("n0"), nil))[0]
		r.unload("a", "b")
		entry.Turn = entry.Turn.Excuse()
		Must(protocol.Excuse.Call(r.soon(), r.reader.Wire().Peer("n0"), []protocol.Enrolled{entry})) // the others miss it
		time.Sleep(10 * time.Second)
		r.cut("n0", "n1", "n2")
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "other", Replica: "a"}))
		time.Sleep(time.Second)
		r.heal()
		r.cut("next", "n0")
		time.Sleep(15 * time.Second)
		r.cut("next", "*")
		loadAndSplit(next)
		Equal(r.T, "at once", r.answer(r.reader), "refused unflushed")
		time.Sleep(time.Minute)
		Equal(r.T, "once the nodes have compared their rolls", r.answer(r.reader), "refused unflushed")
	})
}

func TestANodeThatWasDownBringsBackNoRecorderThoughManyHaveComeAndGone(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old := r.recorder("old")
		r.unload("a", "b")
		time.Sleep(5 * time.Second)
		r.kill("n2")
		time.Sleep(time.Second)
		Check(old.Close(r.soon()))
		time.Sleep(time.Second)
		many := make([]protocol.Enrolled, 17000)
		for i := range many {
			many[i] = protocol.Enrolled{Session: protocol.Session{1, byte(i), byte(i >> 8)}, Turn: protocol.Left}
		}
		Check(r.reader.Excuse(r.soon(), many))
		time.Sleep(20 * time.Second)
		r.start("n2")
		r.awaitReady("n2")
		time.Sleep(20 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestALeapOfANodesClockBringsNoExcusedRecorderBack(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recorder("gone")
		r.unload("a", "b")
		r.cut("gone", "*")
		time.Sleep(15 * time.Second)
		r.excuseAbsent(1)
		r.hosts["n0"].leap.Store(int64(time.Minute))
		time.Sleep(20 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestOneNodeDoesNotAnswerTheRollCallAlone(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.cut("next", "n2")
		r.recorder("next")
		time.Sleep(3 * time.Second)
		r.kill("n0")
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		r.cut("reader", "n1")
		time.AfterFunc(2*time.Second, func() { r.mend("reader", "n1") })
		time.AfterFunc(time.Second/10, func() { r.mend("reader", "n2") })
		r.cut("reader", "n2") // so that the dead node's failure comes first
		Equal(r.T, "cut off", errors.Is(r.reader.CallRoll(r.soon(), "r"), source.ErrUnheard), true)
	})
}

// A recorder that one node has lost goes on calling the others, and is later cut off with a split.
func TestOneNodeOfThreeExcusesNobody(t *testing.T) {
	for name, rejoin := range map[string]func(r *rig){
		"the node is joined again": func(r *rig) { r.healAllBut("next") },
		"it restarts first":        func(r *rig) { r.kill("n0"); r.start("n0"); r.healAllBut("next") },
		"it can make no calls": func(r *rig) {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.blocked, [2]string{"n1", "n0"})
			delete(r.blocked, [2]string{"n2", "n0"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				next := r.recorder("next")
				r.save(next, "other", 1, 1, "x")
				r.unload("a", "b")
				r.cut("n0", "n1", "n2", "next")
				r.cut("reader", "n1", "n2")
				time.Sleep(15 * time.Second)
				absent, err := r.reader.Absent(r.soon(), 0)
				Equal(r.T, "the node misses it", len(absent), 1)
				Equal(r.T, "the listing fails", errors.Is(err, source.ErrUnavailable), true)
				Equal(r.T, "the excuse fails", errors.Is(r.reader.Excuse(r.soon(), absent), source.ErrUnavailable), true)
				r.mend("reader", "n1")
				r.mend("reader", "n2")
				time.Sleep(15 * time.Second)
				r.cut("next", "*")
				loadAndSplit(next)
				time.Sleep(15 * time.Second)
				rejoin(r)
				time.Sleep(time.Minute)
				Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
			})
		})
	}
}

// freeze enrols a recorder that then keeps its connections open, and says nothing.
func (r *rig) freeze() {
	link := wire.NewClient(cluster.NewView(r.admin), wire.ClientOptions{Dial: r.dialer("frozen")})
	r.Cleanup(func() { _ = link.Close() })
	for _, node := range r.names() {
		Must(protocol.Vouch.Call(r.soon(), link.Peer(node), protocol.VouchRequest{Session: protocol.Session{1}}))
	}
}

func TestAnAgreementPastACloseIsRefusedAtOnceWithARangeThatAnswers(t *testing.T) {
	only := func(log *recorder.Log, origin string) {
		Check(log.Append(&recorder.Event{
			ID: history.ID{Origin: origin, Seq: 1}, Payload: fmt.Appendf(nil, `{"op":"add","key":%q,"n":1}`, origin),
			Changes: []history.Change{{Key: origin, After: counterAt(0, 1).Values["k"]}},
		}))
	}
	for name, last := range map[string]func(a, b *recorder.Log){
		"both have the same events": func(_, _ *recorder.Log) {},
		"one is behind":             func(_, b *recorder.Log) { only(b, "x") },
		"each lacks an event":       func(a, b *recorder.Log) { only(a, "x"); only(b, "y") },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				rec := r.recorder("first")
				a, b := Must(rec.Log("r", "a")), Must(rec.Log("r", "b"))
				for n := 1; n <= 3; n++ {
					addOne(a, n, n)
					addOne(b, n, n)
				}
				last(a, b)
				Check(rec.Close(r.soon()))
				r.freeze()
				began, q := time.Now(), verdict.Query{Room: "r", Reducer: kv.Reducer{}}
				answer := Must(verdict.Bisect(r.soon(), r.reader, q))
				Equal(r.T, "the reason", answer.Reason, source.Unflushed)
				Equal(r.T, "the range to ask for", fmt.Sprint(answer.Whole), fmt.Sprint(&report.Range{Until: "a:3"}))
				Equal(r.T, "its command names the replicas", answer.Unlisted, true)
				q.Replicas, q.Until = answer.Replicas, source.Bound{Replica: "a", Pos: 3}
				Equal(r.T, "its answer", Must(verdict.Bisect(r.soon(), r.reader, q)).Outcome, report.Agree)
				Equal(r.T, "on the fake clock, both came within 3 s of the freeze", time.Since(began) < 3*time.Second, true)
				began = time.Now()
				Equal(r.T, "the next answer", r.answer(r.reader), "refused unflushed")
				Equal(r.T, "that took under a second", time.Since(began) < time.Second, true)
			})
		})
	}
}

func TestARecorderThatOneNodeHasLostCostsAnExportNoAgreement(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for _, replica := range []string{"a", "b"} {
			rec := r.recorder(replica)
			addOne(Must(rec.Log("r", replica, "a", "b")), 1, 1)
			Check(rec.Close(r.soon()))
		}
		r.recorder("far")
		r.cut("far", "n0")
		time.Sleep(time.Minute)
		Equal(r.T, "the source", r.scoped(r.reader), "agree  0")
		Equal(r.T, "the export", r.scoped(r.exported()), "agree  0")
	})
}

func TestAnExcuseDoesWithoutOneZoneOfThree(t *testing.T) {
	for _, c := range []struct {
		zones   int
		down    []string
		excuses bool
	}{
		{3, []string{"n0", "n3"}, true},
		{3, []string{"n0", "n1"}, false},
		{2, []string{"n0", "n2"}, false},
	} {
		withZones(t, c.zones, 3, func(r *rig) {
			r.kill(c.down...)
			err := r.reader.Excuse(r.soon(), []protocol.Enrolled{{Session: protocol.Session{1}}})
			Equal(r.T, fmt.Sprintf("%+v", c), err == nil, c.excuses)
		})
	}
}

func TestARecorderThatStallsForLessThanTheLagCostsNoAnswer(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, stalled := r.recorder("home"), r.recorder("stalled")
		addOne(Must(stalled.Log("other", "a")), 1, 1)
		loadNew(home, "a", "b")
		Check(home.Close(r.soon()))
		r.flush(stalled)
		r.cut("stalled", "*")
		defer time.AfterFunc(5*time.Second, r.heal).Stop()
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestARecorderThatStallsIsWaitedForOnlyWhileItsVouchLasts(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, stalled := r.recorder("home"), r.recorder("stalled")
		addOne(Must(stalled.Log("other", "a")), 1, 1)
		loadNew(home, "a", "b")
		Check(home.Close(r.soon()))
		r.flush(stalled)
		r.cut("stalled", "*")
		began := time.Now()
		time.Sleep(6 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
		Equal(r.T, "on the fake clock, it came as the lag ran out", time.Since(began) < protocol.MaxLag+time.Second, true)
		began = time.Now()
		Equal(r.T, "the next answer", r.answer(r.reader), "refused unflushed")
		Equal(r.T, "that took under 2 s", time.Since(began) < 2*time.Second, true)
	})
}

func TestARunningRoomThatGoesOnWaitsForNoStalledRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, stalled := r.recorder("home"), r.recorder("stalled")
		addOne(Must(stalled.Log("other", "a")), 1, 1)
		logs := []*recorder.Log{Must(home.Log("r", "a", "a", "b")), Must(home.Log("r", "b", "a", "b"))}
		apply := func(n int) {
			for _, log := range logs {
				addOne(log, n, n)
			}
		}
		apply(1)
		r.flush(home, stalled)
		r.cut("stalled", "*")
		time.Sleep(time.Second)
		began := time.Now()
		defer time.AfterFunc(time.Second, func() { apply(2) }).Stop()
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
		Equal(r.T, "on the fake clock, that took under 5 s", time.Since(began) < 5*time.Second, true)
	})
}

func TestRecordersThatCloseBesideADeadNodeAnswerTheRoll(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		var recorders []*recorder.Recorder
		for _, name := range []string{"a", "b", "c"} {
			rec := r.recorder(name)
			addOne(Must(rec.Log("r", name)), 1, 1)
			recorders = append(recorders, rec)
		}
		r.flush(recorders...)
		r.kill(r.names()[2])
		time.Sleep(20 * time.Second)
		for _, rec := range recorders {
			called := make(chan error)
			go func() { called <- r.reader.CallRoll(r.soon(), "r") }()
			Check(rec.Close(r.soon()))
			Equal(r.T, "the roll call", <-called, nil)
		}
	})
}

func TestARecorderThatEndsWhileCutOffSaysThatItStaysSilent(t *testing.T) {
	for _, wasHeard := range []bool{true, false} {
		withCluster(t, 3, func(r *rig) {
			if !wasHeard {
				r.cut("away", "*")
			}
			var warning error
			config := Must(r.admin.Authority.Issue("away", cluster.RoleRecorder, r.admin.Map))
			rec := Must(hook.Open(uplink.Cluster(config, r.dialer("away")), recorder.Options{Spool: r.TempDir(), OnWarning: func(err error) { warning = err }}))
			r.unload("a", "b")
			time.Sleep(time.Second)
			r.cut("away", "*")
			time.Sleep(time.Minute)
			Check(rec.Close(r.soon()))
			Equal(r.T, "it warns", errors.Is(warning, uplink.ErrLeftUnheard), wasHeard)
			Equal(r.T, "a closed room is refused", r.answer(r.reader) == "refused unflushed", wasHeard)
		})
	}
}
