package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// stayAway has b apply the first event at home, and the second on a server that is cut off, where it leaves some count.
// Meanwhile a has applied three. It returns both recorders, with b's log closed.
func (r *rig) stayAway(count int) (home, away *recorder.Recorder) {
	r.retain(time.Hour)
	home, away = r.recorder("home"), r.recorder("away")
	for n := 1; n <= 3; n++ {
		addOne(Must(home.Log("r", "a")), n, n)
	}
	addOne(Must(home.Log("r", "b")), 1, 1)
	Check(Must(home.Log("r", "b")).Close())
	time.Sleep(5 * time.Second)
	r.cut("away", "*")
	log := Must(away.Log("r", "b"))
	addOne(log, 2, count)
	Check(log.Close())
	time.Sleep(time.Second)
	return home, away
}

func TestARunOnARecorderThatIsCutOffMayLieBetweenOthers(t *testing.T) {
	for name, comeBack := range map[string]func(a, b *recorder.Log){
		"it is resynced":    func(_, b *recorder.Log) { Check(b.Restore(counterAt(2, 2))); addOne(b, 3, 3) },
		"it is rolled back": func(_, b *recorder.Log) { Check(b.Restore(counterAt(1, 1))); addOne(b, 2, 2); addOne(b, 3, 3) },
		"it is only opened": func(_, _ *recorder.Log) {},
		"a peer goes wrong": func(a, b *recorder.Log) { Check(b.Restore(counterAt(3, 3))); addOne(b, 4, 4); addOne(a, 4, 77) },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				home, away := r.stayAway(99)
				comeBack(Must(home.Log("r", "a")), Must(home.Log("r", "b")))
				r.flush(home)
				for _, when := range []string{"at once", "once its connections are given up"} {
					Equal(r.T, when, r.scoped(r.reader), "refused unflushed 0")
					time.Sleep(time.Minute)
				}
				Equal(r.T, "an export", r.scoped(r.exported()), "refused unflushed 0")
				before := verdict.Query{Room: "r", Reducer: kv.Reducer{}, Until: source.Bound{Replica: "b", Pos: 1}}
				Equal(r.T, "the range before", Must(verdict.Bisect(r.soon(), r.reader, before)).Outcome, report.Agree)
				r.restartInTurn()
				Equal(r.T, "after the nodes' restart", r.scoped(r.reader), "refused unflushed 0")
				r.heal()
				r.flush(away)
				time.Sleep(5 * time.Second) // for it to answer the roll again
				Equal(r.T, "after the cut", r.answer(r.reader), "misapplied on b")
			})
		})
	}
}

// watch returns a function that sweeps the room for a while, and then gives its verdict, and the kind of split that was listed or is a lead.
func (r *rig) watch() func() string {
	sweeper := visit.NewSweeper(r.reader, nil, kv.Reducer{})
	return func() string {
		var named []report.Kind
		for range 4 {
			time.Sleep(6 * time.Second)
			if swept := Must(sweeper.Sweep(r.soon(), "r")); len(swept.Splits) > 0 {
				named = []report.Kind{swept.Splits[0].Kind}
			}
		}
		if lead := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}})).Lead; lead != nil {
			named = append(named, lead.Kind)
		}
		return fmt.Sprint(r.answer(r.reader), " ", named)
	}
}

func TestALateParentMayBeAppliedOnARecorderThatIsCutOff(t *testing.T) {
	for _, fate := range []string{"it stays", "it moves on", "it never went"} {
		t.Run(fate, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				tracking := func(name string) *recorder.Recorder {
					config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
					rec := Must(hook.Open(uplink.Cluster(config, r.dialer(name)), recorder.Options{Spool: r.TempDir(), TrackCuts: true}))
					r.Cleanup(func() { crash(rec) })
					return rec
				}
				home, away := tracking("home"), tracking("away")
				apply := func(log *recorder.Log, n, found int) {
					applyFound(log, n, found, history.ID{Origin: "u", Seq: uint64(n - 1)})
				}
				move := func(log *recorder.Log, state *recorder.State, to *recorder.Recorder) *recorder.Log {
					state.Provenance = Must(log.Snapshot(state))
					Check(log.Close())
					time.Sleep(time.Second)
					next := Must(to.Log("r", "b"))
					Check(next.Restore(state))
					return next
				}
				a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
				addOne(a, 1, 1)
				apply(a, 2, 1)
				apply(a, 3, 2)
				addOne(b, 1, 1)
				apply(b, 3, 1)
				time.Sleep(5 * time.Second)
				r.cut("away", "*")
				holed, want := &recorder.State{Values: counterAt(0, 2).Values}, "agree  []"
				if fate == "it never went" {
					Must(b.Snapshot(holed))
					Check(b.Close())
					want = "skipped on b [skipped]"
				} else {
					b = move(b, holed, away)
					apply(b, 2, 2)
				}
				if fate == "it moves on" {
					move(b, counterAt(3, 3), home)
				}
				r.flush(home)
				answers := r.watch()
				Equal(r.T, "during the cut", answers(), "refused unflushed []")
				bounded := verdict.Query{Room: "r", Reducer: kv.Reducer{}, Until: source.Bound{Replica: "b", Pos: 2}}
				Equal(r.T, "with a bound", Must(verdict.Bisect(r.soon(), r.reader, bounded)).Outcome, report.Refused)
				r.heal()
				r.flush(away)
				Equal(r.T, "after it", answers(), want)
			})
		})
	}
}

func TestWhatAReplicaAppliedOnARecorderThatIsCutOffIsNotCalledSkipped(t *testing.T) {
	for arrives, want := range map[bool]string{true: "agree  []", false: "refused gap []"} {
		withCluster(t, 3, func(r *rig) {
			home, away := r.stayAway(2)
			addOne(Must(home.Log("r", "b")), 3, 3)
			r.flush(home)
			answers := r.watch()
			Equal(r.T, "during the cut", answers(), "refused unflushed []")
			if arrives {
				r.heal()
				r.flush(away)
			} else {
				crash(away)
				Check(r.reader.Excuse(r.soon(), Must(r.reader.Absent(r.soon(), 0))))
			}
			Equal(r.T, "after it", answers(), want)
		})
	}
}

func TestAPageWaitsOnlyForARunThatMayLieBeforeItsStates(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.stayAway(2)
		addOne(Must(home.Log("r", "b")), 3, 3)
		r.flush(home)
		ask := func(a, b history.Pos) report.Outcome {
			states := []history.Place{{Replica: "a", Pos: a}, {Replica: "b", Pos: b}}
			return Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}, States: states})).Outcome
		}
		Equal(r.T, "before that run", ask(1, 1), report.Agree)
		Equal(r.T, "after it", ask(3, 2), report.Refused)
		r.heal()
		r.flush(away)
		time.Sleep(5 * time.Second)
		Equal(r.T, "once it has come", ask(3, 3), report.Agree)
	})
}

func TestARecorderThatIsCutOffLeavesOtherRoomsTheirVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(a, b *recorder.Log)
		want          string
	}{
		"a run that began before the cut": {before: func(_, b *recorder.Log) { Check(b.Restore(counterAt(1, 1))) }, want: "agree "},
		"a room that began after it":      {want: "agree "},
		"a split before the later run": {
			before: func(a, b *recorder.Log) { addOne(a, 2, 2); addOne(b, 2, 99); Check(b.Close()) },
			after:  func(_, b *recorder.Log) { Check(b.Restore(counterAt(2, 2))) },
			want:   "misapplied on b",
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				home := r.recorder("home")
				r.recorder("away")
				logs := func() (a, b *recorder.Log) { return Must(home.Log("r", "a", "a", "b")), Must(home.Log("r", "b")) }
				if c.before != nil {
					r.unload("a", "b")
					c.before(logs())
				}
				time.Sleep(6 * time.Second)
				r.cut("away", "*")
				time.Sleep(time.Minute)
				if c.before == nil {
					a, b := logs()
					addOne(a, 1, 1)
					addOne(b, 1, 1)
				} else if c.after != nil {
					c.after(logs())
				} else {
					a, b := logs()
					addOne(a, 2, 2)
					addOne(b, 2, 2)
				}
				r.flush(home)
				Equal(r.T, "the answer", r.answer(r.reader), c.want)
			})
		})
	}
}

func TestAReplicaWhoseLogHasExpiredMayBeLoadedOnARecorderThatIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		members []string
		cut     bool
		want    string
	}{
		"no list ever had it":            {nil, true, "refused unflushed"},
		"its peers list it":              {[]string{"a", "b", "c"}, true, "refused unflushed"},
		"its server is on no roll":       {[]string{"a", "b", "c"}, false, "refused unflushed"},
		"its peers leave it out":         {[]string{"a", "b"}, true, "agree "},
		"with no lists, and with no cut": {nil, false, "agree "},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.unload("a", "b", "c")
				r.outlive()
				home := r.recorder("home")
				r.recorder("away")
				var logs []*recorder.Log
				for _, replica := range []string{"a", "b"} {
					log := Must(home.Log("r", replica, c.members...))
					Check(log.Restore(counterAt(1, 1)))
					addOne(log, 2, 2)
					logs = append(logs, log)
				}
				if time.Sleep(6 * time.Second); c.cut {
					r.cut("away", "*")
				}
				bounded := verdict.Query{Room: "r", Reducer: kv.Reducer{}, Until: source.Bound{Replica: "a", Pos: 3}}
				Equal(r.T, "with a bound", Must(verdict.Bisect(r.soon(), r.reader, bounded)).Outcome, report.Agree)
				checkOnceAsked(2, logs...)
				Equal(r.T, "the answer", r.answer(r.reader), c.want)
				checkOnceAsked(2, logs...)
				Equal(r.T, "an export", r.answer(r.exported()), c.want)
				addOne(Must(home.Log("r", "a")), 3, 3)
				addOne(Must(home.Log("r", "b")), 3, 99)
				Equal(r.T, "a split", r.answer(r.reader), "misapplied on b")
			})
		})
	}
}

func TestAListedReplicaWhoseLogHasExpiredKeepsNoRoomFromAgreeIfItLacksNothing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b", "c")
		r.outlive()
		home := r.recorder("home")
		for _, replica := range []string{"a", "b"} {
			Check(Must(home.Log("r", replica, "a", "b", "c")).Restore(counterAt(1, 1)))
		}
		r.flush(home)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestAHashMayLieInARunBetweenOthers(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, _ := r.stayAway(99)
		Check(Must(home.Log("r", "b")).Restore(counterAt(3, 3)))
		r.flush(home)
		hash := func(count int) string { return Must(recorder.HashState(maps.All(counterAt(2, count).Values))).String() }
		_, err := inspect.FindHashes(r.soon(), r.reader, inspect.AlertQuery{Room: "r", Hashes: [2]string{"a=" + hash(2), "b=" + hash(99)}})
		if !errors.As(err, new(*source.MissingError)) {
			r.Errorf("a hash of the unheard run gives: %v", err)
		}
	})
}

func TestAReportNamesASealedRunThatAnotherHasFollowed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		home, dead := r.recorder("home"), r.recorder("dead")
		addOne(Must(home.Log("r", "a")), 1, 1)
		addOne(Must(home.Log("r", "a")), 2, 2)
		addOne(Must(dead.Log("r", "b")), 1, 1)
		r.flush(dead)
		crash(dead)
		Check(Must(home.Log("r", "b")).Restore(counterAt(1, 1)))
		addOne(Must(home.Log("r", "b")), 2, 2)
		r.flush(home)
		time.Sleep(15 * time.Second)
		Equal(r.T, "where it is sealed", Must(r.client(r.admin).Seal(r.soon(), protocol.LogID{Room: "r", Replica: "b"})), history.Pos(1))
		for _, src := range []source.Source{r.reader, r.exported()} {
			report := Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
			Equal(r.T, "the JSON", string(Must(json.Marshal(report.Logs))), `[{"replica":"a","from":1,"to":2},{"replica":"b","from":1,"to":3,"sealed_after":[1]}]`)
			var text strings.Builder
			Check((&render.Verdict{Report: report}).Text(&text))
			Equal(r.T, text.String(), strings.Contains(text.String(), "Replica b was sealed after position 1"), true)
		}
	})
}

func TestASpoolThatComesAfterASealUndoesIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		spool := r.TempDir()
		dead := r.recorderOn("dead", spool)
		step(dead, 1, 5, "x")
		r.flush(dead)
		r.cut("dead", "*")
		step(dead, 6, 10, "x")
		crash(dead)
		time.Sleep(15 * time.Second)
		Must(r.client(r.admin).Seal(r.soon(), protocol.LogID{Room: "r", Replica: "a"}))
		r.flush(r.recorderOn("heir", spool))
		time.Sleep(3 * time.Second)
		r.expect("r", "x1-10 live")

		next := r.recorder("next")
		Must(next.Log("r", "a", "a"))
		Check(next.Close(r.soon()))
		r.expect("r", "x1-10 closed")
		last := r.recorder("last")
		step(last, 11, 12, "y")
		r.flush(last)
		Equal(r.T, "seals", len(Must(r.reader.Head(r.soon(), "r")).Logs[0].Seals), 0)
	})
}

func TestAnHeirDoesNotVouchOverARunThatNoNodeHasTaken(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.unload("a", "b")
		spool := r.TempDir()
		dead := r.recorderOn("dead", spool)
		fill := func(full bool) {
			for _, name := range r.names() {
				r.hosts[name].full.Store(full)
			}
			time.Sleep(5 * time.Second)
		}
		fill(true)
		addOne(Must(dead.Log("r", "a")), 2, 99)
		addOne(Must(dead.Log("r", "b")), 2, 2)
		time.Sleep(time.Second)
		crash(dead)
		heir := r.recorderOn("heir", spool)
		time.Sleep(15 * time.Second)
		Equal(r.T, "while the disks are full", r.answer(r.reader), "refused unflushed")
		fill(false)
		r.flush(heir)
		time.Sleep(5 * time.Second)
		Equal(r.T, "once there is room", r.answer(r.reader), "misapplied on a")
	})
}

// reopening has the log opened again during each roll call.
type reopening struct {
	*client.Client
	reopen func()
}

func (c reopening) CallRoll(ctx context.Context, room string) error {
	c.reopen()
	return c.Client.CallRoll(ctx, room)
}

func TestALogThatIsOpenedAgainAndAgainHasItsSplitListed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		home, n := r.recorder("home"), 1
		r.recorder("far")
		r.cut("far", "n0", "n1") // so that those know no vouch of it, though it answers the roll
		r.unload("a", "b")
		Check(Must(home.Log("r", "b")).Restore(counterAt(1, 51))) // a bad load, which is held for a roll call
		reopen := func() {
			n++
			Check(Must(home.Log("r", "b")).Close())
			addOne(Must(home.Log("r", "a")), n, n)
			applyFound(Must(home.Log("r", "b")), n, 49+n)
			r.flush(home)
		}
		reopen()
		sweeper, listed := visit.NewSweeper(reopening{r.reader, reopen}, nil, kv.Reducer{}), 0
		for range 4 {
			time.Sleep(6 * time.Second)
			listed = len(Must(sweeper.Sweep(r.soon(), "r")).Splits)
		}
		Equal(r.T, "the roll was called", n > 2, true)
		Equal(r.T, "a split is listed", listed > 0, true)
	})
}

// The query may overtake the openings, and so find only logs that have expired.
func TestARoomThatIsLoadedDuringACutWaitsForAReplicaThatNoListHas(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.unload("a", "b", "c")
			r.outlive()
			home, away := r.recorder("home"), r.recorder("away")
			r.cut("away", "*")
			Check(Must(away.Log("r", "c")).Restore(counterAt(1, 1)))
			addOne(Must(away.Log("r", "c")), 2, 99)
			r.cut("home", "*")
			time.AfterFunc(time.Second/10, func() { r.mend("home", "*") })
			for _, replica := range []string{"a", "b"} {
				log := Must(home.Log("r", replica))
				Check(log.Restore(counterAt(1, 1)))
				addOne(log, 2, 2)
			}
			if !overtakes {
				r.flush(home)
			}
			Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
			r.heal()
			time.Sleep(15 * time.Second)
			Equal(r.T, "after the cut", r.answer(r.reader), "misapplied on c")
		})
	}
}

func TestASplitThatOneRunShowsIsListedWhileARecorderIsCutOff(t *testing.T) {
	for want, err := range map[report.Kind]func(b *recorder.Log){
		report.Duplicate: func(b *recorder.Log) { addOne(b, 3, 3); applyFound(b, 3, 3) },
		report.Drift:     func(b *recorder.Log) { applyFound(b, 3, 50) },
	} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			home := r.recorder("home")
			r.recorder("away")
			r.unload("a", "b")
			r.cut("away", "*")
			a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
			addOne(a, 2, 2)
			addOne(a, 3, 3)
			addOne(b, 2, 2)
			err(b)
			r.flush(home)
			Equal(r.T, "the answers", r.watch()(), fmt.Sprintf("refused unflushed [%v]", want))
		})
	}
}

// applyFound is addOne, given the count that the event found.
func applyFound(log *recorder.Log, n, found int, parents ...history.ID) {
	Check(log.Append(addition(n, found, parents...)))
}

func addition(n, found int, parents ...history.ID) *recorder.Event {
	return &recorder.Event{
		ID: history.ID{Origin: "u", Seq: uint64(n)}, Parents: parents, Payload: []byte(`{"op":"add","key":"k","n":1}`),
		Changes: []history.Change{{Key: "k", Before: counterAt(0, found).Values["k"], After: counterAt(0, found+1).Values["k"]}},
	}
}

// stalled has a recorder that keeps each roll call waiting in vain.
type stalled struct {
	*client.Client
	calls *atomic.Int64
}

func (s stalled) CallRoll(context.Context, string) error {
	s.calls.Add(1)
	time.Sleep(protocol.MaxLag)
	return source.ErrUnheard
}

func TestFewVisitsWaitForARollCallOnceOneHasBeenSlow(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		const rooms = 40
		r.retain(time.Hour)
		home := r.recorder("home")
		r.recorder("away")
		r.cut("away", "*")
		for i := range rooms {
			room := fmt.Sprint("r", i)
			addOne(Must(home.Log(room, "a")), 1, 1)
			addOne(Must(home.Log(room, "b")), 1, 1)
			Check(Must(home.Log(room, "b")).Close())
			r.flush(home)
			Check(Must(home.Log(room, "b")).Restore(counterAt(1, 50)))
			applyFound(Must(home.Log(room, "b")), 2, 50)
			addOne(Must(home.Log(room, "a")), 2, 2)
		}
		r.flush(home)
		src := stalled{r.reader, new(atomic.Int64)}
		sweeper := visit.NewSweeper(src, nil, kv.Reducer{})
		Must(sweeper.Sweep(r.soon(), "r0"))
		var visits sync.WaitGroup
		for i := 1; i < rooms; i++ {
			visits.Go(func() {
				Equal(r.T, "listed splits", len(Must(sweeper.Sweep(r.Context(), fmt.Sprint("r", i))).Splits), 0)
			})
		}
		visits.Wait()
		if calls := src.calls.Load(); calls < 2 || calls > rooms/2 {
			r.Errorf("the roll was called %d times", calls)
		}
	})
}

func TestALateParentIsNotListedThoughItsLogClosedWithNoCheck(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		home, away := r.recorder("home"), r.recorder("away")
		a, b, second := Must(home.Log("r", "a")), Must(home.Log("r", "b")), history.ID{Origin: "u", Seq: 2}
		addOne(a, 1, 1)
		addOne(a, 2, 2)
		applyFound(a, 3, 2, second)
		addOne(b, 1, 1)
		applyFound(b, 3, 1, second)
		Check(b.Close())
		time.Sleep(5 * time.Second)
		r.cut("away", "*")
		applyFound(Must(away.Log("r", "b")), 2, 2)
		Equal(r.T, "the answers", r.watch()(), "refused unflushed []")
	})
}

func TestARollbackOnARecorderThatIsCutOffIsNotListed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		home, away := r.recorder("home"), r.recorder("away")
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		for n := 1; n <= 3; n++ {
			addOne(a, n, n)
			addOne(b, n, n)
		}
		Check(b.Close())
		time.Sleep(5 * time.Second)
		r.cut("away", "*")
		b = Must(away.Log("r", "b"))
		Check(b.Restore(counterAt(1, 1)))
		addOne(b, 2, 2)
		Check(b.Close())
		time.Sleep(5 * time.Second)
		b = Must(home.Log("r", "b"))
		addOne(b, 3, 3)
		addOne(a, 4, 4)
		addOne(b, 4, 4)
		Equal(r.T, "the answers", r.watch()(), "refused unflushed []")
	})
}
