package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func (r *rig) reportOf(src source.Source, replicas ...string) *report.Report {
	return Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Replicas: replicas, Reducer: kv.Reducer{}}))
}

// doubted names the replicas for which the room is refused.
func (r *rig) doubted(src source.Source) string {
	var replicas []string
	for _, m := range r.reportOf(src).Missing {
		replicas = append(replicas, m.Replica)
	}
	return strings.Join(replicas, " ")
}

// applyOwnKey applies an event that sets a key of its own.
func applyOwnKey(log *recorder.Log, id history.ID, parents ...history.ID) {
	Check(log.Append(&recorder.Event{ID: id, Parents: parents, Payload: []byte(`{"op":"add","key":"` + id.String() + `","n":1}`),
		Changes: []history.Change{{Key: id.String(), After: []byte(`{"count":1}`)}}}))
}

func TestAReplicasLaterEventsShowThatItsLogIsIncomplete(t *testing.T) {
	b1, b2, b3, a1 := history.ID{Origin: "b", Seq: 1}, history.ID{Origin: "b", Seq: 2}, history.ID{Origin: "b", Seq: 3}, history.ID{Origin: "a", Seq: 1}
	for want, parents := range map[string][]history.ID{"b": {a1, b1}, "": {b1}} { // in the second, b applies b:2 only on its echo
		withCluster(t, 3, func(r *rig) {
			home := r.recorder("home")
			a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
			for _, log := range []*recorder.Log{a, b} {
				applyOwnKey(log, b1)
				applyOwnKey(log, a1)
				applyOwnKey(log, b2, parents...)
			}
			Check(b.Close())
			applyOwnKey(a, b3, b2)
			r.flush(home)
			Equal(r.T, "the logs in doubt", r.doubted(r.reader), want)
			Equal(r.T, "in an export", r.doubted(r.exported()), want)
		})
	}
}

// Limit: A running replica that still lists one which has left has the records of one whose peer went on unheard. Its room is
// refused as `unflushed`. What to do: list the members anew when one leaves.
func TestNoSplitIsTheEarliestWhileAListedMemberLacksItsAncestors(t *testing.T) {
	known := map[bool]string{}
	for _, goesOn := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.cut("unheard", "*")
			if r.unload("a", "b", "c"); goesOn {
				addOne(Must(r.recorder("unheard").Log("r", "c", "a", "b", "c")), 2, 99)
			}
			peers := r.recorder("peers")
			for n := 2; n <= 3; n++ {
				addOne(Must(peers.Log("r", "a", "a", "b", "c")), n, n)
				addOne(Must(peers.Log("r", "b", "a", "b", "c")), n, n+n/3)
			}
			r.flush(peers)
			Equal(r.T, "the answer", r.coverage(r.reader), "refused unflushed, lead misapplied on b, suspect misapplied on b")
			Equal(r.T, "the logs in doubt", r.doubted(r.reader), "c")
			Equal(r.T, "the others", r.reportOf(r.reader, "a", "b").Outcome, report.Split)
			time.Sleep(time.Minute)
			if known[goesOn] = r.allKnown(); goesOn {
				r.heal()
				time.Sleep(10 * time.Second)
				Equal(r.T, "the truth", r.answer(r.reader), "misapplied on c")
			}
		})
	}
	Equal(t, "what the nodes know if c goes on", known[true], known[false])
}

func TestANewcomerMayHaveJoinedARoomWithNoListOnASilentRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		addOne(Must(home.Log("r", "a")), 1, 1)
		addOne(Must(home.Log("r", "b")), 1, 1)
		time.Sleep(15 * time.Second)
		r.cut("away", "*")
		addOne(Must(away.Log("r", "c")), 1, 99)
		time.Sleep(15 * time.Second)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		Equal(r.T, "an export", r.answer(r.exported()), "refused unflushed")
		suggested := r.reportOf(r.reader).Others
		checkOnceAsked(1, Must(home.Log("r", "a")), Must(home.Log("r", "b")))
		Equal(r.T, "the replicas that it suggests", r.reportOf(r.reader, suggested...).Outcome, report.Agree)
		r.heal()
		r.flush(away)
		Equal(r.T, "after it", r.answer(r.reader), "misapplied on c")
	})
}

func TestAnEmptiedNodeAloneEndsNoRollCall(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recorder("away")
		r.unload("a", "b")
		r.cut("away", "*")
		r.kill("n0", "n1")
		r.wipe("n2")
		time.Sleep(15 * time.Second)
		Equal(r.T, "the roll call", source.SilenceOf(r.reader.CallRoll(r.soon(), "r")), source.Unknown)
	})
}

func TestASweptSplitIsRefusedWhileALogThatLacksItsAncestorsIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		addOne(Must(away.Log("r", "c")), 1, 1)
		for n := 1; n <= 3; n++ {
			addOne(Must(home.Log("r", "a")), n, n)
			addOne(Must(home.Log("r", "b")), n, n+n/3)
		}
		Equal(r.T, "while c only lags", r.watch()(), "misapplied on b [misapplied]")
		time.Sleep(5 * time.Second)
		addFirstOf(away, "c", "concurrent") // so that it doesn't stand still
		r.cut("away", "*")
		addOne(Must(away.Log("r", "c")), 2, 99)
		Equal(r.T, "just after the cut", r.answer(r.reader), "refused unflushed")
	})
}

// Limit: A replica that closes before an edit's echo leaves the records of one that went on unheard. Its room is refused as
// `unflushed`, with both readings. What to do: wait for the echo before you close.
func TestNoNodeCanTellALastEchoFromAnUnheardRun(t *testing.T) {
	b1, b2 := history.ID{Origin: "b", Seq: 1}, history.ID{Origin: "b", Seq: 2}
	var known [2]string
	for past, truth := range []string{"refused unflushed", "misapplied on b"} {
		withCluster(t, 3, func(r *rig) {
			r.cut("unheard", "*")
			home := r.recorder("home")
			a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
			applyOwnKey(a, b1)
			applyOwnKey(b, b1)
			applyOwnKey(a, b2, b1)
			Check(b.Close())
			Check(a.Close())
			r.flush(home)
			if time.Sleep(time.Second); past == 1 { // b moves, and its echo comes there
				Check(Must(r.recorder("unheard").Log("r", "b")).Append(&recorder.Event{ID: b2, Parents: []history.ID{b1},
					Payload: []byte(`{"op":"add","key":"b:2","n":1}`), Changes: []history.Change{{Key: "b:2", After: []byte(`{"count":9}`)}}}))
			}
			time.Sleep(time.Minute)
			known[past] = r.allKnown()
			Equal(r.T, "the logs in doubt", r.doubted(r.reader), "b")
			r.says(r.reportOf(r.reader), "it went on where nothing is saved, or left before they came back to it")
			r.heal()
			time.Sleep(10 * time.Second)
			Equal(r.T, "once all is heard", r.answer(r.reader), truth)
		})
	}
	Equal(t, "what the nodes know", known[0], known[1])
}

func TestALivePairDoesNotAgreeWhileAResyncsSourceIsUnsent(t *testing.T) {
	value := func(n, set int) []byte {
		if n == 0 {
			return nil
		}
		return fmt.Appendf(nil, `{"id":"o:%d","ts":%[1]d,"value":%d}`, n, set)
	}
	set := func(log *recorder.Log, n, before, after int) {
		Check(log.Append(&recorder.Event{ID: history.ID{Origin: "o", Seq: uint64(n)}, Payload: fmt.Appendf(nil, `{"op":"set","key":"k","value":%d,"ts":%[1]d}`, n),
			Changes: []history.Change{{Key: "k", Before: value(n-1, before), After: value(n, after)}}}))
	}
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		x, y, z := Must(home.Log("r", "x")), Must(home.Log("r", "y")), Must(away.Log("r", "z"))
		for _, log := range []*recorder.Log{x, y, z} {
			set(log, 1, 0, 1)
		}
		time.Sleep(15 * time.Second)
		r.cut("away", "*")
		set(z, 2, 1, 99)
		set(z, 3, 99, 3)
		applyOwnKey(x, history.ID{Origin: "w", Seq: 1}) // so that x never stands at the snapshot's cut
		set(x, 2, 1, 2)
		set(x, 3, 2, 3)
		Check(y.Restore(&recorder.State{Cut: map[string]uint64{"o": 3}, Values: map[string][]byte{"k": value(3, 3)}}))
		applyOwnKey(y, history.ID{Origin: "w", Seq: 1})
		time.Sleep(15 * time.Second)
		during := r.reportOf(r.reader, "x", "y").Outcome
		r.heal()
		r.flush(away)
		Equal(r.T, "once the source is sent", r.reportOf(r.reader, "x", "y").Outcome, report.Split)
		Equal(r.T, "before that", during, report.Refused)
	})
}

func TestARangeOfAnUnlistedRoomAgreesOnlyIfItEndedBeforeASilence(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		for n := 1; n <= 4; n++ {
			if n == 3 {
				r.cut("away", "*")
				c := Must(away.Log("r", "c"))
				Check(c.Restore(counterAt(2, 2)))
				addOne(c, 3, 99)
			}
			addOne(a, n, n)
			addOne(b, n, n)
			time.Sleep(8 * time.Second)
		}
		until := func(src source.Source, pos history.Pos) report.Outcome {
			return Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Until: source.Bound{Replica: "a", Pos: pos}})).Outcome
		}
		for _, src := range []source.Source{r.reader, r.exported()} {
			Equal(r.T, "up to before the cut", until(src, 1), report.Agree)
			Equal(r.T, "up to inside it", until(src, 3), report.Refused)
		}
		r.heal()
		r.flush(away)
		Equal(r.T, "once it is over", until(r.reader, 3), report.Split)
	})
}

func TestASplitIsNotNamedAcrossAPauseInWhichItsRoomRanOn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		logs := loadNew(home, "a", "b")
		time.Sleep(5 * time.Second)
		Check(logs[1].Close())
		r.cut("away", "*")
		time.Sleep(time.Second)
		stay := Must(away.Log("r", "b"))
		Check(stay.Restore(counterAt(1, 1)))
		addOne(logs[0], 2, 2)
		addOne(stay, 2, 99)
		Check(stay.Close())
		time.Sleep(15 * time.Second)
		b := Must(home.Log("r", "b"))
		Check(b.Restore(counterAt(1, 1)))
		addOne(b, 2, 2)
		addOne(b, 3, 3)
		addOne(logs[0], 3, 50)
		time.Sleep(time.Second)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		r.bringBack(away)
		Equal(r.T, "after it", r.answer(r.reader), "misapplied on b")
	})
}

func TestALoadAfterARestoreOfAllNodesEndsNoDoubt(t *testing.T) {
	for name, backedUp := range map[string]bool{"a later session is lost": true, "the first is": false} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.record("other", 1, 1, "x")
			if backedUp {
				r.unload("a", "b")
			}
			r.awaitWhole()
			r.putAllBack(true)()
			time.Sleep(15 * time.Second)
			for _, log := range loadAt(r.recorder("next"), 5, "a", "b") {
				addOne(log, 6, 6)
			}
			time.Sleep(15 * time.Second)
			Equal(r.T, name, r.answer(r.reader), "refused gap")
		})
	}
}

func TestAKillProvesNoSkipOnAPage(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, killed := r.recorder("home"), r.recorder("killed")
		logs := loadNew(home, "a", "b")
		time.Sleep(5 * time.Second)
		crash(killed)
		time.Sleep(15 * time.Second)
		addOne(logs[0], 2, 2)
		addOne(logs[0], 3, 3)
		applyFound(logs[1], 3, 1)
		Check(logs[1].Check(&recorder.State{Values: counterAt(0, 2).Values}))
		Check(home.Close(r.soon()))
		page := verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: []history.Place{{Replica: "a", Pos: 4}, {Replica: "b", Pos: 3}}}
		Equal(r.T, "the page", Must(verdict.Bisect(r.soon(), r.reader, page)).Outcome, report.Refused)
	})
}

func TestAStepOfAClockProvesNoSkipOnAPage(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, silent := r.recorder("home"), r.recorder("silent")
		logs := loadNew(home, "a", "b")
		time.Sleep(5 * time.Second)
		crash(silent)
		time.Sleep(15 * time.Second)
		addOne(logs[0], 2, 2)
		addOne(logs[0], 3, 3)
		applyFound(logs[1], 3, 1)
		Check(logs[1].Check(&recorder.State{Values: counterAt(0, 2).Values, Time: time.Now().Add(30 * time.Second)}))
		Check(home.Close(r.soon()))
		page := verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: []history.Place{{Replica: "a", Pos: 4}, {Replica: "b", Pos: 3}}}
		Equal(r.T, "the page", Must(verdict.Bisect(r.soon(), r.reader, page)).Outcome, report.Refused)
	})
}

// leadAcrossPauses demands a refusal for a silence, and returns its lead.
func (r *rig) leadAcrossPauses() string { return r.leadIn(r.reader) }

func (r *rig) leadIn(src source.Source) string {
	report := r.reportOf(src)
	if Equal(r.T, "the reason", report.Reason, source.Unflushed); report.Lead == nil {
		return "none"
	}
	return fmt.Sprint(report.Lead.Kind, " on ", report.Lead.Replica)
}

// bringBack ends all cuts, and lets a recorder send what it has and vouch.
func (r *rig) bringBack(away *recorder.Recorder) {
	r.heal()
	r.flush(away)
	time.Sleep(3 * time.Second)
}

func TestASplitIsNotNamedAcrossAPauseThatMayHoldAnUnheardRun(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.server("away", r.TempDir())
		logs := loadNew(home, "a", "b")
		time.Sleep(15 * time.Second)
		Check(logs[1].Close())
		r.cut("away", "*")
		time.Sleep(time.Second)
		stay := Must(away.Log("r", "b"))
		Check(stay.Restore(counterAt(1, 1)))
		Check(stay.Check(counterAt(1, 50)))
		Check(stay.Close())
		time.Sleep(15 * time.Second)
		b := Must(home.Log("r", "b"))
		Check(b.Restore(counterAt(1, 1)))
		time.Sleep(time.Second)
		addOne(logs[0], 2, 2)
		addOne(b, 2, 99)
		time.Sleep(time.Second)
		Equal(r.T, "the lead", r.leadAcrossPauses(), "misapplied on b")
		since := source.Bound{Time: Must(time.Parse(time.RFC3339Nano, r.reportOf(r.reader).Whole.Since))}
		rest := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Since: since}))
		Equal(r.T, "the range that it offers", rest.Outcome, report.Split)
		r.bringBack(away)
		Equal(r.T, "once the run is sent", r.answer(r.reader), "drift on b")
	})
}

func TestASplitIsNotNamedBesideANewcomerThatHasLeftATrace(t *testing.T) {
	for trace, leave := range map[string]func(home *recorder.Recorder, logs ...*recorder.Log){
		"an event": func(_ *recorder.Recorder, logs ...*recorder.Log) {
			for _, log := range logs {
				applyOwnKey(log, history.ID{Origin: "c", Seq: 1})
			}
		},
		"a sound load": func(home *recorder.Recorder, logs ...*recorder.Log) {
			Check(logs[2].Close())
			time.Sleep(time.Second)
			c := Must(home.Log("r", "c"))
			Check(c.Restore(&recorder.State{Cut: map[string]uint64{"a": 1}, Values: map[string][]byte{"a:1": []byte(`{"count":1}`)}}))
			applyOwnKey(c, history.ID{Origin: "a", Seq: 2})
		},
	} {
		withCluster(t, 3, func(r *rig) {
			home, away := r.recorder("home"), r.recorder("away")
			a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
			time.Sleep(5 * time.Second)
			r.cut("away", "*")
			c := Must(away.Log("r", "c"))
			for i, logs := range [][]*recorder.Log{{c, a, b}, {b, a, c}} { // the first gets it wrong
				id := history.ID{Origin: "a", Seq: uint64(i + 1)}
				Check(logs[0].Append(&recorder.Event{ID: id, Payload: []byte(`{"op":"add","key":"` + id.String() + `","n":1}`),
					Changes: []history.Change{{Key: id.String(), After: []byte(`{"count":99}`)}}}))
				applyOwnKey(logs[1], id)
				applyOwnKey(logs[2], id)
			}
			leave(home, a, b, c)
			time.Sleep(15 * time.Second)
			Equal(r.T, trace+": the lead", r.leadAcrossPauses(), "misapplied on b")
			Equal(r.T, trace+": the others", r.reportOf(r.reader, "a", "b").Outcome, report.Split)
			r.bringBack(away)
			Equal(r.T, trace+": once its run is sent", r.answer(r.reader), "misapplied on c")
		})
	}
}

// Five records show the hole. In the second past their times are steps of a clock.
func TestASkipThatFewRecordsShowForLongIsNamedAfterASeal(t *testing.T) {
	for apart, want := range map[time.Duration]string{11 * time.Second: "skipped on b", time.Millisecond: "refused gap"} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			dead := r.recorder("dead")
			a, b := loadAt(r.recorder("home"), 1, "a")[0], loadAt(dead, 1, "b")[0]
			addOne(a, 2, 2)
			addOne(a, 3, 3)
			applyFound(b, 3, 1)
			for opened, i := time.Now(), time.Duration(1); i <= 4; i++ {
				time.Sleep(apart)
				Check(b.Check(&recorder.State{Values: counterAt(0, 2).Values, Time: opened.Add(i * 11 * time.Second)}))
			}
			r.flush(dead)
			time.Sleep(time.Second)
			crash(dead)
			time.Sleep(2 * time.Minute)
			r.excuseAbsent(1)
			Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "r", Replica: "b"}))
			Equal(r.T, "the answer", r.answer(r.reader), want)
		})
	}
}

func TestAnOldSessionThatIsSentAgainEndsNoLaterRun(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		session := func(server *recorder.Recorder) {
			for _, replica := range []string{"a", "b"} {
				log := Must(server.Log("r", replica))
				applyAt(log, 1, time.Time{})
				Check(log.End())
			}
			Check(server.Close(r.soon()))
		}
		session(r.recorder("first"))
		dead := r.recorder("dead")
		applyOff(dead, 2, 0, "a", "b")
		r.flush(dead)
		crash(dead)
		time.Sleep(15 * time.Second)
		r.excuseAbsent(1)
		session(r.recorder("again"))
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestALoadOfANewRoomsEmptySnapshotIsNoJoin(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		server, empty := r.amongStrangers(), &recorder.State{Cut: map[string]uint64{}, Values: map[string][]byte{}}
		a, b := Must(server.Log("r", "a", "a", "b")), Must(server.Log("r", "b", "a", "b"))
		Check(a.Restore(empty))
		empty.Provenance = Must(a.Snapshot(empty))
		Check(b.Restore(empty))
		addOne(a, 1, 1)
		addOne(b, 1, 1)
		time.Sleep(time.Second)
		checkOnceAsked(1, a, b)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

// moveWithNoClose cuts off a recorder that is on the roll. If b moves, it drifts there, and its old log stays open.
func (r *rig) moveWithNoClose(moves bool) (old *recorder.Log, away *recorder.Recorder) {
	home, away := r.recorder("home"), r.recorder("away")
	old = loadNew(home, "a", "b")[1]
	time.Sleep(5 * time.Second)
	if r.cut("away", "*"); moves {
		b := Must(away.Log("r", "b", "a", "b"))
		Check(b.Restore(counterAt(1, 1)))
		Check(b.Check(counterAt(1, 50)))
	}
	time.Sleep(15 * time.Second)
	return old, away
}
