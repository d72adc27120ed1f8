package node_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/audit"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// count gives replica a's log so many records with automatic positions. Their
// payload is the writer's letter. A restore, if it is wanted, is the first.
func count(rec *recorder.Recorder, restore bool, records int, letter string) *recorder.Log {
	log := Must(rec.Log("r", "a"))
	if restore {
		Check(log.Restore(&recorder.State{Cut: map[string]uint64{letter: 1}, Values: map[string][]byte{"k": []byte("0")}}))
	}
	for n := range records {
		Check(log.Append(&recorder.Event{
			ID: history.ID{Origin: letter, Seq: uint64(n + 1)}, Payload: fmt.Appendf(nil, "%q", letter),
			Changes: []history.Change{{Key: "k", Before: fmt.Append(nil, n), After: fmt.Append(nil, n+1)}},
		}))
	}
	return log
}

func (r *rig) flush(recorders ...*recorder.Recorder) {
	r.Helper()
	for _, rec := range recorders {
		if err := rec.Flush(r.soon()); err != nil {
			r.Fatal(err)
		}
	}
}

// expectSound is expect for a log whose chain and checkpoints must bear out its records, also in an export.
func (r *rig) expectSound(want string) {
	r.Helper()
	r.expect("r", want)
	path := filepath.Join(r.TempDir(), "export")
	Must(archive.Write(r.soon(), path, r.reader, archive.Plan{Room: "r", Head: Must(r.reader.Head(r.soon(), "r"))}))
	file := Must(archive.Open(r.soon(), path, nil))
	defer file.Close()
	for _, src := range []source.Source{r.reader, file} {
		log := Must(src.Head(r.soon(), "r")).Logs[0]
		_, flaws, err := audit.Records(r.soon(), src, "r")
		Check(err)
		Equal(r.T, "the flaws", fmt.Sprint(flaws), fmt.Sprint(Must(r.reader.Head(r.soon(), "r")).Logs[0].Missing))
		progress := Must(history.Resume(new(history.Origins), history.Checkpoint{}))
		for pos := history.Pos(1); pos <= log.End; pos++ {
			spans, _ := src.Read(r.soon(), "r", []source.Range{{Replica: "a", From: pos, To: pos}})
			for _, s := range spans {
				if s.First() <= pos && pos <= s.Last() && progress.Pos < pos {
					Must(progress.Advance(&s.Records[pos-s.First()]))
					if got := Must(src.Checkpoint(r.soon(), "r", "a", pos)); got.Pos == pos {
						Equal(r.T, "a checkpoint", got, progress.Checkpoint(s.ChainAt(pos)))
					}
				}
			}
		}
	}
}

// strand leaves a server with 10 records saved and 5 more that it can't send.
func (r *rig) strand(spool string) (*recorder.Recorder, *recorder.Log) {
	old := r.recorderOn("old", spool)
	count(old, false, 10, "x")
	r.flush(old)
	r.cut("old", "*")
	return old, count(old, false, 5, "x")
}

func TestAMoveKeepsTheOldServersTail(t *testing.T) {
	for restore, want := range map[bool][2]string{
		true:  {"x1-10 gap11-11 restore12-12 y13-42 live", "x1-15 restore16-16 y17-66 "},
		false: {"x1-10 gap11-11 y12-41 live", "x1-15 y16-65 "},
	} {
		withCluster(t, 3, func(r *rig) {
			old, log := r.strand(r.TempDir())
			Check(log.Close())
			next := r.recorder("next")
			count(next, restore, 30, "y")
			r.flush(next)
			time.Sleep(time.Minute)
			r.expectSound(want[0])

			r.heal()
			count(next, false, 20, "y")
			r.flush(old, next)
			r.expectSound(want[1] + "live")
			Check(next.Close(r.soon()))
			r.expectSound(want[1] + "closed")

			last := r.recorder("last")
			count(last, false, 40, "z")
			Check(last.Close(r.soon()))
			end := 65 + len(map[bool]string{true: "r"}[restore])
			r.expectSound(fmt.Sprintf("%sz%d-%d closed", want[1], end+1, end+40))
		})
	}
}

func TestMovedRunsExpireAndKeepTheirPositions(t *testing.T) {
	for _, restore := range []bool{true, false} {
		withCluster(t, 3, func(r *rig) {
			old, log := r.strand(r.TempDir())
			Check(log.Close())
			next := r.recorder("next")
			count(next, restore, 5, "y")
			Check(next.Close(r.soon()))
			r.heal()
			Check(old.Close(r.soon()))
			end := Must(r.reader.Head(r.soon(), "r")).Logs[0].End
			for range 4 {
				time.Sleep(retention * 3 / 2)
				rec := r.recorder("recorder")
				count(rec, false, 3, "z")
				Check(rec.Close(r.soon()))
				r.awaitWhole()
				r.expect("r", fmt.Sprintf("expired1-%d z%d-%d closed", end, end+1, end+3))
				floor := Must(r.reader.Checkpoint(r.soon(), "r", "a", end))
				first := Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: end + 1, To: end + 1}}))[0]
				Equal(r.T, "where retention begins", []any{floor.Pos, floor.Chain, floor.Blind}, []any{end, first.Prev, false})
				end += 3
			}
			if runs := Must(r.reader.Logs(r.soon(), "r"))[0].Runs; len(runs) > 3 {
				r.Errorf("%d runs are kept", len(runs))
			}
		})
	}
}

func TestTwoMovesWhileTheNodesPauseKeepTheirOrder(t *testing.T) {
	for i := range 3 * 3 * 2 {
		late, wrong, fresh := []string{"old", "second", "third"}[i%3], time.Duration(i/3%3-1)*time.Hour, i >= 9
		withCluster(t, 3, func(r *rig) {
			r.wrongClocks = map[string]time.Duration{"old": -wrong / 2, "second": wrong, "third": -wrong}
			if fresh { // they have never heard a node's time
				r.cut("second", "*")
				r.cut("third", "*")
			}
			second, third := r.recorder("second"), r.recorder("third")
			old, log := r.strand(r.TempDir())
			r.cut("second", "*")
			r.cut("third", "*")
			Check(log.Close())
			time.Sleep(time.Second)
			Check(count(second, true, 4, "y").Close())
			time.Sleep(time.Second)
			count(third, true, 4, "z")
			time.Sleep(time.Second)
			r.healAllBut(late)
			time.Sleep(2 * time.Second)
			r.heal()
			r.flush(old, second, third)
			count(third, false, 5, "z")
			r.flush(third)
			time.Sleep(5 * time.Second)
			r.expectSound("x1-15 restore16-16 y17-20 restore21-21 z22-30 live")
		})
	}
}

func TestALostTailIsNotForgotten(t *testing.T) {
	type attempt struct {
		do            func(*recorder.Recorder)
		before, after string // the old server's spool is sent
		sealed        string
	}
	for name, a := range map[string]attempt{
		"an opening": {func(rec *recorder.Recorder) { Must(rec.Log("r", "a")) }, "x1-10 silent", "x1-15 closed", "x1-10 sealed"},
		"members":    {func(rec *recorder.Recorder) { Must(rec.Log("r", "a", "a", "b")) }, "x1-10 silent", "x1-15 closed", "x1-10 sealed"},
		"a restore": {
			func(rec *recorder.Recorder) { count(rec, true, 20, "y") },
			"x1-10 gap11-11 restore12-12 y13-32 closed", "x1-15 restore16-16 y17-36 closed", "x1-10 restore11-11 y12-31 closed",
		},
	} {
		for _, sealed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " sealed ", sealed), func(t *testing.T) {
				withCluster(t, 3, func(r *rig) {
					spool := r.TempDir()
					old, _ := r.strand(spool)
					crash(old)
					r.heal()
					time.Sleep(protocol.MaxLag + time.Second)
					next := r.recorder("next")
					a.do(next)
					r.flush(next)
					if tail := Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0]; tail.Tail != source.Silent && len(tail.Missing) == 0 {
						r.Errorf("while the next run is open the log is %+v", tail)
					}
					Check(next.Close(r.soon()))
					r.expectSound(a.before)
					if sealed {
						Must(r.reader.Seal(r.soon(), logA))
						r.expectSound(a.sealed)
					}
					Check(r.recorderOn("old", spool).Close(r.soon()))
					r.expectSound(a.after)
				})
			})
		}
	}
}

func TestARunThatSavedNothingHasAnUnknownEndToo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		lost := r.recorder("lost")
		Must(lost.Log("r", "a"))
		r.flush(lost)
		r.cut("lost", "*")
		count(lost, false, 5, "x")
		crash(lost)
		next := r.recorder("next")
		count(next, true, 1, "y")
		Check(next.Close(r.soon()))
		r.expectSound("x1-10 gap11-11 restore12-12 y13-13 closed")
	})
}

func TestALateTailByNumber(t *testing.T) {
	for name, c := range map[string]struct {
		from, to      int
		letter        string
		before, after string
	}{
		"fills the gap that the next run left": {16, 50, "y", "x1-10 gap11-15 y16-50 closed", "x1-15 y16-50 closed"},
		"fills part of it":                     {18, 50, "y", "x1-10 gap11-17 y18-50 closed", "x1-15 gap16-17 y18-50 closed"},
		"is sent again by the next run":        {11, 50, "x", "x1-50 closed", "x1-50 closed"},
		"is partly sent again":                 {13, 50, "x", "x1-10 gap11-12 x13-50 closed", "x1-50 closed"},
		"outlasts the next run":                {11, 12, "x", "x1-12 closed", "x1-15 closed"},
		"meets other content":                  {11, 50, "y", "x1-10 y11-50 closed", "x1-10 chain11-15 y16-50 closed"},
		"meets other content after a gap":      {14, 50, "y", "x1-10 gap11-13 y14-50 closed", "x1-13 chain14-15 y16-50 closed"},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				old := r.recorder("old")
				r.save(old, "r", 1, 10, "x")
				r.cut("old", "*")
				give(old, "r", 11, 15, "x")
				Check(Must(old.Log("r", "a")).Close())
				r.record("r", c.from, c.to, c.letter)
				r.expectSound(c.before)
				r.heal()
				r.flush(old)
				r.expectSound(c.after)
			})
		})
	}
}

func TestARunByNumberThatSeemsToBeTheLaterIsStillSaved(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.record("r", 21, 50, "z")
		r.record("r", 11, 20, "y")
		r.expectSound("x1-10 y11-20 z21-50 closed")
	})
}

func TestALogThatItsRecorderHasOpenedAgainNeverReadsAsClosed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		old, _ := r.strand(spool)
		crash(old)
		r.cut("next", "*")
		next := r.recorderOn("next", spool)
		Check(count(next, false, 1, "y").Close())
		count(next, false, 1, "z")
		r.heal()
		var flushed error
		done := make(chan struct{})
		go func() { flushed = next.Flush(r.soon()); close(done) }()
		for range 1000 {
			if log := Must(r.reader.Head(r.soon(), "r")).Logs[0]; log.Tail == source.Closed {
				r.Fatalf("the log is %+v", log)
			}
			time.Sleep(time.Millisecond)
		}
		<-done
		Check(flushed)
		r.expectSound("x1-15 y16-16 z17-17 live")
	})
}

func TestGoingOnByNumberEndsTheRunBefore(t *testing.T) {
	for from, want := range map[[2]int]string{{11, 12}: "x1-12 closed", {1, 10}: "x1-10 closed", {1, 9}: "x1-10 silent"} {
		withCluster(t, 3, func(r *rig) {
			old := r.recorder("old")
			r.save(old, "r", 1, 10, "x")
			crash(old)
			time.Sleep(protocol.MaxLag + time.Second)
			r.record("r", from[0], from[1], "x")
			r.expectSound(want)
		})
	}
}

func TestATakeoverDuringACut(t *testing.T) {
	for _, sharesSpool := range []bool{false, true} {
		withCluster(t, 5, func(r *rig) {
			order, spool := r.order("r"), r.TempDir()
			old := r.recorderOn("old", spool)
			count(old, false, 10, "x")
			r.flush(old)
			r.awaitWhole()
			for _, party := range append([]string{"old"}, order[2:]...) {
				r.cut(party, order[0], order[1], "next", "reader")
			}
			count(old, false, 5, "x")
			r.flush(old)
			crash(old)
			next := r.recorderOn("next", map[bool]string{true: spool, false: r.TempDir()}[sharesSpool])
			Must(next.Log("r", "a", "a", "b"))
			Check(next.Close(r.soon()))
			during := map[bool]string{true: "x1-10 unavailable11-15 closed", false: "x1-10 unreachable"}[sharesSpool]
			Equal(r.T, "during the cut", r.describe(r.client(r.admin), "r"), during)
			r.heal()
			time.Sleep(protocol.MaxLag)
			r.expectSound(map[bool]string{true: "x1-15 closed", false: "x1-15 silent"}[sharesSpool])
		})
	}
}

func TestARestoreNamesItsSourceWhereverThatHasMoved(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old, log := r.strand(r.TempDir())
		state := recorder.State{Cut: map[string]uint64{"x": 15}}
		state.Provenance = Must(log.Snapshot(&state))
		Check(log.Close())
		next := r.recorder("next")
		log = Must(next.Log("r", "a"))
		Check(log.Restore(&state))
		state.Provenance = Must(log.Snapshot(&state))
		Check(Must(next.Log("r", "b")).Restore(&state))
		r.flush(next)
		sources := func() (text string) {
			head := Must(r.reader.Head(r.soon(), "r"))
			path := filepath.Join(r.TempDir(), "export")
			Must(archive.Write(r.soon(), path, r.reader, archive.Plan{Room: "r", Head: head}))
			file := Must(archive.Open(r.soon(), path, nil))
			defer file.Close()
			for _, l := range head.Logs {
				for _, s := range Must(file.Read(r.soon(), "r", []source.Range{{Replica: l.Replica, From: l.Restores[0], To: l.Restores[0]}})) {
					if s.Replica == l.Replica && s.First() == l.Restores[0] {
						text += fmt.Sprintf("%s:%d from %v, ", l.Replica, s.First(), s.Records[0].Extra.From)
					}
				}
			}
			return text
		}
		Equal(r.T, "while the tail is missing", sources(), "a:12 from {a 11}, b:1 from {a 13}, ")
		r.heal()
		r.flush(old)
		Equal(r.T, "once it has come", sources(), "a:17 from {a 16}, b:1 from {a 18}, ")
	})
}

func TestTwoLiveWritersWithAutomaticPositionsForkTheLog(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		var told error
		for range 3 {
			count(first, false, 2, "x")
			told = errors.Join(told, first.Flush(r.soon()))
			count(second, false, 2, "y")
			r.flush(second)
		}
		if Check(errors.Join(first.Close(r.soon()), second.Close(r.soon()))); !errors.Is(told, recorder.ErrFenced) {
			r.Errorf("the first writer was told %v", told)
		}
		r.expect("r", "x1-2 chain3-6 y7-12 closed")
	})
}

// healAllBut leaves one party cut off.
func (r *rig) healAllBut(party string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.blocked)
	r.blocked[[2]string{party, "*"}] = true
	close(r.mended)
	r.mended = make(chan struct{})
}

func TestAnOldWriterThatGivesOneMoreBatchAndClosesForksTheLog(t *testing.T) {
	for _, idle := range []time.Duration{time.Second, 3 * time.Minute} { // the nodes have let the room out of memory by then
		for _, cutOff := range []bool{false, true} {
			withCluster(t, 3, func(r *rig) {
				first, second := r.recorder("first"), r.recorder("second")
				count(first, false, 2, "x")
				r.flush(first)
				count(second, false, 2, "y")
				Check(second.Close(r.soon()))
				if time.Sleep(idle); cutOff {
					r.cut("first", "*")
					time.AfterFunc(5*time.Second, r.heal)
				}
				count(first, false, 2, "x")
				if err := first.Close(r.soon()); !errors.Is(err, recorder.ErrFenced) {
					r.Errorf("the first writer was told %v", err)
				}
				r.expect("r", "x1-2 chain3-4 y5-6 closed")
			})
		}
	}
}

// No node can tell the first writer of the second in these, so only the times at which they wrote show it.
func TestTwoLiveWritersThatNoNodeHearsTogetherForkTheLog(t *testing.T) {
	overlap := func(first, second *recorder.Recorder) {
		count(second, false, 2, "y")
		time.Sleep(3 * time.Second)
		count(first, false, 2, "x")
		time.Sleep(time.Second)
	}
	for name, c := range map[string]struct {
		play func(r *rig, first, second *recorder.Recorder, spool string)
		want string
	}{
		"the second is cut off": {func(r *rig, first, second *recorder.Recorder, _ string) {
			count(first, false, 2, "x")
			r.flush(first)
			r.cut("second", "*")
			overlap(first, second)
			Check(first.Close(r.soon()))
			r.heal()
		}, "x1-3 chain4-4 y5-6 closed"},
		"the second began earlier, and goes on": {func(r *rig, first, second *recorder.Recorder, _ string) {
			r.cut("second", "*")
			overlap(first, second)
			Check(first.Close(r.soon()))
			r.heal()
			r.flush(second)
		}, "x1-1 chain2-2 y3-4 closed"},
		"the first is killed before it is told": {func(r *rig, first, second *recorder.Recorder, spool string) {
			count(first, false, 2, "x")
			r.flush(first)
			r.cut("first", "*")
			overlap(first, second)
			crash(first)
			r.heal()
			Check(r.recorderOn("heir", spool).Close(r.soon()))
		}, "x1-2 chain3-4 y5-6 closed"},
		"the nodes restart": {func(r *rig, first, second *recorder.Recorder, _ string) {
			count(first, false, 2, "x")
			r.flush(first)
			r.cut("first", "*")
			overlap(first, second)
			r.kill(r.names()...)
			time.Sleep(time.Second)
			r.start(r.names()...)
			r.awaitReady(r.names()...)
			r.heal()
			Check(first.Close(r.soon()))
		}, "x1-2 chain3-4 y5-6 closed"},
		"but not one after the other": {func(r *rig, first, second *recorder.Recorder, spool string) {
			r.cut("first", "*")
			step(first, 1, 2, "x")
			time.Sleep(3 * time.Second)
			step(first, 3, 4, "x")
			crash(first)
			step(second, 5, 6, "y")
			time.Sleep(3 * time.Second)
			r.heal()
			Check(r.recorderOn("heir", spool).Close(r.soon()))
		}, "x1-4 y5-6 closed"},
	} {
		for _, wrong := range []time.Duration{0, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " ", wrong), func(t *testing.T) {
				withCluster(t, 3, func(r *rig) {
					r.wrongClocks = map[string]time.Duration{"first": wrong, "heir": wrong, "second": -wrong}
					spool := r.TempDir()
					first, second := r.recorderOn("first", spool), r.recorder("second")
					c.play(r, first, second, spool)
					Check(second.Close(r.soon()))
					r.expect("r", c.want)
				})
			})
		}
	}
}

// Replica a moves twice. Its middle server misapplies an event, and is cut off from before its opening.
func TestARunThatNoNodeKnowsMakesNoDrift(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, middle := r.recorder("first"), r.recorder("middle")
		addOne(Must(first.Log("r", "a")), 1, 1)
		addOne(Must(first.Log("r", "b")), 1, 1)
		addOne(Must(first.Log("r", "b")), 2, 2)
		Check(first.Close(r.soon()))

		r.cut("middle", "*")
		time.Sleep(time.Second)
		log := Must(middle.Log("r", "a"))
		Check(log.Restore(counterAt(1, 1)))
		addOne(log, 2, 9)
		Check(log.Close())

		time.Sleep(time.Second)
		last := r.recorder("last")
		Check(Must(last.Log("r", "a")).Restore(counterAt(2, 9)))
		Check(last.Close(r.soon()))
		Equal(r.T, "without the middle run", r.answer(r.reader), "refused unflushed")
		path := filepath.Join(r.TempDir(), "export")
		Must(archive.Write(r.soon(), path, r.reader, archive.Plan{Room: "r", Head: Must(r.reader.Head(r.soon(), "r"))}))
		file := Must(archive.Open(r.soon(), path, nil))
		defer file.Close()
		Equal(r.T, "in an export", r.answer(file), "refused earlier")
		r.heal()
		r.flush(middle)
		Equal(r.T, "with it", r.answer(r.reader), "misapplied on a")

		// A bad load after a plain restart is still named.
		again := r.recorder("again")
		for replica, count := range map[string]int{"a": 9, "b": 5} {
			Check(Must(again.Log("r", replica)).Restore(counterAt(2, count)))
		}
		Check(Must(again.Log("r", "a")).Check(counterAt(2, 9))) // or b may have copied its drift
		Check(again.Close(r.soon()))
		report := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Since: verdict.Bound{Replica: "b", Pos: 3}}))
		Equal(r.T, "a bad load", fmt.Sprint(report.Culprit.Kind, " on ", report.Culprit.Replica), "drift on b")
	})
}
