package node_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func retainAWeek(m *cluster.Map) { m.Retention = cluster.DefaultRetention }

// server returns a recorder that goes by its name, tracks cuts, and has vouched.
func (r *rig) server(name, spool string) *recorder.Recorder {
	config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
	rec := Must(hook.Open(uplink.Cluster(config, r.dialer(name)), recorder.Options{Name: name, Spool: spool, TrackCuts: true}))
	r.Cleanup(func() { crash(rec) })
	time.Sleep(time.Second)
	return rec
}

// coverage spells a report's answer, and the places that it lists as unheard.
func (r *rig) coverage(src source.Source) string {
	answer := Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
	text := strings.TrimSpace(fmt.Sprint(answer.Outcome, " ", answer.Reason))
	for i, c := range []*report.Culprit{answer.Culprit, answer.Lead, answer.Suspect} {
		if c != nil {
			text += fmt.Sprintf(", %s %s on %s", []string{"culprit", "lead", "suspect"}[i], c.Kind, c.Replica)
		}
	}
	for _, m := range answer.Unheard {
		text += fmt.Sprintf(", %s:%d on %v", m.Replica, m.From, m.Recorders)
	}
	return text
}

// savedContent spells all that is saved of the room's records, but for their times and their runs' random tags.
func (r *rig) savedContent() (text string) {
	for _, log := range Must(timeline.Open(r.soon(), r.reader, "r")).Logs {
		text += fmt.Sprintln(log.Replica, log.Tail, log.WrittenOff)
		for e, err := range log.Scan(1, log.End) {
			Check(err)
			text += fmt.Sprintln(e.Kind, e.ID, e.Parents, string(e.Payload), e.Changes)
		}
	}
	return text
}

// closeInAHole has b apply u:3 without its parent, and close its log a second later. Replica a has all three, and runs on.
func (r *rig) closeInAHole(home *recorder.Recorder) {
	a, b, parent := Must(home.Log("r", "a")), Must(home.Log("r", "b")), history.ID{Origin: "u", Seq: 2}
	addOne(a, 1, 1)
	addOne(a, 2, 2)
	applyFound(a, 3, 2, parent)
	addOne(b, 1, 1)
	applyFound(b, 3, 1, parent)
	time.Sleep(time.Second)
	Must(b.Snapshot(&recorder.State{Values: counterAt(0, 2).Values}))
	Check(b.Close())
	r.flush(home)
	time.Sleep(5 * time.Second)
}

// loseWhileCutOff cuts the server "away" off, lets it work, and has it die and be sealed.
func (r *rig) loseWhileCutOff(away *recorder.Recorder, work func()) {
	r.cut("away", "*")
	work()
	time.Sleep(time.Minute)
	crash(away)
	r.excuseAbsent(1)
}

func TestASealLeavesATraceOfTheRunsThatNoNodeHeard(t *testing.T) {
	for name, c := range map[string]struct {
		// play has the lost server hold a run, or not. The nodes get the same either way.
		play func(r *rig, home, away *recorder.Recorder, went bool)
		want string
	}{
		"a parent came late there, or was skipped": {
			func(r *rig, home, away *recorder.Recorder, went bool) {
				r.closeInAHole(home)
				r.loseWhileCutOff(away, func() {
					if went {
						applyFound(Must(away.Log("r", "b")), 2, 2)
					}
				})
			}, "refused undecided, suspect skipped on b",
		},
		"a parent came late there before a move back, or a resync healed its skip": {
			func(r *rig, home, away *recorder.Recorder, went bool) {
				r.closeInAHole(home)
				r.loseWhileCutOff(away, func() {
					if went {
						applyFound(Must(away.Log("r", "b")), 2, 2)
					}
				})
				Check(Must(home.Log("r", "b")).Restore(counterAt(3, 3)))
			}, "refused undecided, suspect skipped on b",
		},
		"a parent came late there to a joiner, or the joiner skipped it": {
			func(r *rig, home, away *recorder.Recorder, went bool) {
				a, holed := Must(home.Log("r", "a")), &recorder.State{Values: counterAt(0, 2).Values}
				addOne(a, 1, 1)
				applyFound(a, 3, 1, history.ID{Origin: "u", Seq: 2})
				time.Sleep(time.Second)
				holed.Provenance = Must(a.Snapshot(holed))
				applyFound(a, 2, 2)
				b := Must(home.Log("r", "b"))
				Check(b.Restore(holed))
				applyFound(a, 4, 3)
				applyFound(b, 4, 2)
				Check(b.Close())
				time.Sleep(5 * time.Second)
				r.loseWhileCutOff(away, func() {
					if went {
						applyFound(Must(away.Log("r", "b")), 2, 3)
					}
				})
			}, "refused undecided, suspect skipped on b",
		},
		"an event was repeated there, or a snapshot loaded wrongly": {
			func(r *rig, home, away *recorder.Recorder, went bool) {
				a, b, c := Must(home.Log("r", "a")), Must(home.Log("r", "b")), Must(home.Log("r", "c"))
				for _, log := range []*recorder.Log{a, b, c} {
					addOne(log, 1, 1)
					Check(log.Check(counterAt(1, 1))) // or b may have copied a peer's drift
				}
				Check(b.Close())
				time.Sleep(5 * time.Second)
				r.loseWhileCutOff(away, func() {
					if went {
						applyFound(Must(away.Log("r", "b")), 1, 1)
					}
				})
				Check(Must(home.Log("r", "b")).Restore(counterAt(1, 2)))
			}, "refused undecided, suspect drift on b",
		},
		"a closed room split there, or was never loaded": {
			func(r *rig, _, away *recorder.Recorder, went bool) {
				r.unload("a", "b")
				time.Sleep(5 * time.Second)
				r.loseWhileCutOff(away, func() {
					if went {
						addOne(Must(away.Log("r", "a")), 2, 2)
						addOne(Must(away.Log("r", "b")), 2, 99)
					}
				})
			}, "agree, a:2 on [away], b:2 on [away]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			saved := map[bool]string{}
			for _, went := range []bool{false, true} {
				withClusterAs(t, 3, retainAWeek, func(r *rig) {
					home := r.server("home", r.TempDir())
					c.play(r, home, r.server("away", r.TempDir()), went)
					r.flush(home)
					Equal(r.T, "the sweeper lists no split", strings.HasSuffix(r.watch()(), "[]"), true)
					Equal(r.T, "the answer", r.coverage(r.reader), c.want)
					Equal(r.T, "an export's", r.coverage(r.exported()), c.want)
					saved[went] = r.savedContent()
				})
			}
			Equal(t, "the records of the two pasts", saved[true], saved[false])
		})
	}
}

func TestASealCastsNoDoubtOnWhatItsRecorderCannotHaveHeld(t *testing.T) {
	for name, c := range map[string]struct {
		play func(r *rig, home, away *recorder.Recorder)
		want string
	}{
		"a room from after the seal": {func(r *rig, home, away *recorder.Recorder) {
			r.loseWhileCutOff(away, func() {})
			time.Sleep(time.Millisecond)
			r.closeInAHole(home)
		}, "split, culprit skipped on b"},
		"logs that had their writer throughout": {func(r *rig, home, away *recorder.Recorder) {
			a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
			addOne(a, 1, 1)
			addOne(b, 1, 1)
			time.Sleep(5 * time.Second)
			r.loseWhileCutOff(away, func() {})
			time.Sleep(time.Second)
			addOne(a, 2, 2)
			addOne(b, 2, 2)
			Check(home.Close(r.soon()))
		}, "agree"},
	} {
		t.Run(name, func(t *testing.T) {
			withClusterAs(t, 3, retainAWeek, func(r *rig) {
				c.play(r, r.server("home", r.TempDir()), r.server("away", r.TempDir()))
				Equal(r.T, "the answer", r.coverage(r.reader), c.want)
			})
		})
	}
}

const unheardOnAway = "agree, a:2 on [away], b:2 on [away]"

func TestTheTraceOfASealOutlastsRestartsAndEndsOnceTheSpoolIsSent(t *testing.T) {
	withClusterAs(t, 3, retainAWeek, func(r *rig) {
		spool := r.TempDir()
		away := r.server("away", spool)
		r.unload("a", "b")
		time.Sleep(5 * time.Second)
		r.kill("n2")
		r.loseWhileCutOff(away, func() {})
		r.start("n2")
		time.Sleep(12 * time.Minute) // past the time for which other excuses are kept
		r.kill("n0")
		time.Sleep(5 * time.Second) // or only n0 could confirm the restarts
		r.kill("n1", "n2")
		r.start("n1", "n2")
		r.awaitReady("n1", "n2")
		Equal(r.T, "after the restarts", r.coverage(r.reader), unheardOnAway)
		Equal(r.T, "the other readers' notes", r.notesOn(r.reader, source.Bound{}), unheardFrom(2))
		heir := r.server("heir", spool)
		r.flush(heir)
		r.start("n0")
		time.Sleep(20 * time.Second)
		Equal(r.T, "once the spool is sent", r.coverage(r.reader), "agree")
	})
}

func TestEachWayOfLosingASpoolLeavesATrace(t *testing.T) {
	for name, lose := range map[string]func(r *rig, spool string){
		"one of its logs is sealed": func(r *rig, _ string) { Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "other", Replica: "a"})) },
		"its successor finds no spool": func(r *rig, spool string) {
			Check(os.RemoveAll(spool))
			r.server("heir", spool)
			time.Sleep(20 * time.Second)
			Equal(r.T, "those that are waited for until the seal", len(Must(r.reader.Absent(r.soon(), 0))), 1)
			Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "other", Replica: "a"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withClusterAs(t, 3, retainAWeek, func(r *rig) {
				spool := r.TempDir()
				away := r.server("away", spool)
				r.save(away, "other", 1, 1, "x")
				r.unload("a", "b")
				time.Sleep(5 * time.Second)
				crash(away)
				time.Sleep(5 * time.Second)
				lose(r, spool)
				time.Sleep(20 * time.Second)
				Equal(r.T, "those that are waited for", len(Must(r.reader.Absent(r.soon(), 0))), 0)
				Equal(r.T, "the answer", r.coverage(r.reader), unheardOnAway)
			})
		})
	}
}

func TestARecorderThatComesBackEndsTheTraceOfItsSeal(t *testing.T) {
	withClusterAs(t, 3, retainAWeek, func(r *rig) {
		r.server("away", r.TempDir())
		r.closeInAHole(r.server("home", r.TempDir()))
		r.cut("away", "*")
		time.Sleep(time.Minute)
		r.excuseAbsent(1)
		answers := r.watch()
		Equal(r.T, "after the seal", answers(), "refused undecided []")
		r.heal()
		Equal(r.T, "once it is back", answers(), "skipped on b [skipped]")
	})
}

func TestAHashThatMayLieInALostRunIsNoWrongCall(t *testing.T) {
	withClusterAs(t, 3, retainAWeek, func(r *rig) {
		away := r.server("away", r.TempDir())
		r.unload("a", "b")
		r.loseWhileCutOff(away, func() {})
		page := inspect.AlertQuery{Room: "r", Hashes: [2]string{"a=lost", "b=lost too"}}
		Equal(r.T, "the reason", Must(inspect.AnswerPage(r.soon(), r.reader, page, verdict.Query{Reducer: kv.Reducer{}})).Report.Reason, source.Gap)
	})
}
