package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func TestALogIsContinuedAndCompared(t *testing.T) {
	for _, size := range []int{1, 2, 3, 7} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			withCluster(t, size, func(r *rig) {
				r.expect("r", source.ErrNoRoom.Error())
				r.record("r", 1, 40, "x")
				r.record("r", 30, 50, "x")
				r.record("r", 60, 70, "y")
				r.expect("r", "x1-50 gap51-59 y60-70 closed")

				wantRefusal := func(rec *recorder.Recorder, room string, pos int, want error) {
					give(rec, room, pos, pos, "y")
					if err := rec.Close(r.soon()); !errors.Is(err, want) {
						r.Errorf("position %d again: got %v, want %v", pos, err, want)
					}
				}
				wantRefusal(r.recorder("recorder"), "r", 45, recorder.ErrConflict)
				jumper := r.recorder("recorder")
				give(jumper, "jumps", 1, 50, "x")
				give(jumper, "jumps", 60, 70, "y")
				wantRefusal(jumper, "jumps", 55, recorder.ErrInGap)
				for pos, want := range map[history.Pos]history.Pos{15: 0, 16: 16, 40: 32, 47: 41, 49: 48, 59: 48, 63: 60, 70: 64} { // a later run begins with one
					if got := Must(r.reader.Checkpoint(r.soon(), "r", "a", pos)).Pos; got != want {
						r.Errorf("the checkpoint before %d is at %d, want %d", pos, got, want)
					}
				}
				first := Must(r.reader.SeekTime(r.soon(), "r", "a", time.Time{}))
				past := Must(r.reader.SeekTime(r.soon(), "r", "a", time.Now().AddDate(5000, 0, 0)))
				if first != 1 || past != 71 {
					r.Errorf("seeking found %d and %d, want 1 and 71", first, past)
				}
			})
		})
	}
}

func TestOneFaultyNodeCostsAReaderNoWait(t *testing.T) {
	for _, size := range []int{3, 6} {
		withCluster(t, size, func(r *rig) {
			rec := r.recorder("recorder")
			for i, faulty := range r.order("r")[:3] {
				r.cut(faulty, "*")
				r.save(rec, "r", 10*i+1, 10*i+10, "x")
				began := time.Now()
				head := Must(r.client(r.admin).FreshHead(r.soon(), "r", []string{"a"}))
				if log := head.Logs[0]; int(log.End) != 10*i+10 || log.Tail != source.Live || time.Since(began) > 200*time.Millisecond {
					r.Errorf("with %s paused: %+v after %v", faulty, log, time.Since(began))
				}
				r.expect("r", fmt.Sprintf("x1-%d live", 10*i+10))
				r.heal()
			}
		})
	}
}

func TestTooFewNodesAreARefusal(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.kill("n0", "n1")
		r.expect("r", "unavailable")
		r.expect("never recorded", "unavailable")
		for _, err := range r.reader.Rooms(r.soon()) {
			if !errors.Is(err, source.ErrUnavailable) {
				r.Errorf("listing rooms gave %v", err)
			}
		}
	})
}

func TestRecordsThatSpilledAreReadAndGoHome(t *testing.T) {
	withCluster(t, 6, func(r *rig) {
		order, rec := r.order("r"), r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		for _, spare := range append([]string{"recorder"}, order[3:]...) {
			r.cut(spare, order[:3]...)
		}
		r.save(rec, "r", 11, 20, "x")
		r.expect("r", "x1-20 live")

		r.cut("reader", order[3], order[4])
		r.expect("r", "x1-10 unreachable")

		r.heal()
		time.Sleep(30 * time.Second)
		for i, want := range []int{20, 20, 20, 0, 0, 0} {
			if got := r.holds(order[i], "r"); got != want {
				r.Errorf("node %d in the room's order holds %d records, want %d", i, got, want)
			}
		}
	})
}

func TestAClosedLogThatWasContinuedIsNotComplete(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.cut("n0", "n1", "n2", "second")
		second := r.recorder("second")
		r.save(second, "r", 11, 20, "y")
		crash(second)
		r.kill("n1")
		time.Sleep(protocol.MaxLag + time.Second)
		r.expect("r", "x1-10 y11-20 silent")
		r.kill("n2")
		r.expect("r", "unavailable")
	})
}

func TestVouches(t *testing.T) {
	fresh := func(r *rig) source.Tail { return Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Tail }
	t.Run("an idle log stays live, and a dead recorder's doesn't", func(t *testing.T) {
		withCluster(t, 3, func(r *rig) {
			rec := r.recorder("recorder")
			r.save(rec, "r", 1, 10, "x")
			time.Sleep(time.Minute)
			r.expect("r", "x1-10 live")
			crash(rec)
			began := time.Now()
			if tail := fresh(r); tail != source.Silent || time.Since(began) > 2*time.Second {
				r.Errorf("a dead recorder is %s after %v", tails[tail], time.Since(began))
			}
			time.Sleep(protocol.MaxLag)
			r.expect("r", "x1-10 silent")
		})
	})
	t.Run("a recorder that reaches one node can't save, and isn't live", func(t *testing.T) {
		withCluster(t, 3, func(r *rig) {
			rec := r.recorder("recorder")
			r.save(rec, "r", 1, 10, "x")
			r.cut("recorder", "n0", "n1")
			give(rec, "r", 11, 20, "x")
			time.Sleep(protocol.MaxLag + 100*time.Millisecond)
			if head := Must(r.reader.Head(r.soon(), "r")); head.Logs[0].Tail != source.Silent || fresh(r) != source.Silent {
				r.Errorf("the log is %+v", head.Logs[0])
			}
			r.heal()
			Check(rec.Flush(r.soon()))
			if tail := fresh(r); tail != source.Live {
				r.Errorf("the log is %s once saved", tails[tail])
			}
		})
	})
	t.Run("a recorder that lags by less than is promised is waited for", func(t *testing.T) {
		withCluster(t, 3, func(r *rig) {
			rec := r.recorder("recorder")
			r.save(rec, "r", 1, 10, "x")
			r.cut("recorder", "n0", "n1")
			give(rec, "r", 11, 20, "x")
			time.AfterFunc(6500*time.Millisecond, r.heal)
			if log := Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0]; log.Tail != source.Live || log.End != 20 {
				r.Errorf("the log is %+v", log)
			}
		})
	})
	t.Run("a vouch that was held up is as old as its token", func(t *testing.T) {
		withCluster(t, 1, func(r *rig) {
			peer, session := r.reader.Wire().Peer("n0"), protocol.Session{1}
			opening := protocol.Opening{Log: protocol.LogID{Room: "r", Replica: "a"}, Epoch: protocol.NextEpoch(0)}
			Must(protocol.Open.Call(r.soon(), peer, protocol.OpenRequest{Session: session, Logs: []protocol.Opening{opening}}))
			old := Must(protocol.Vouch.Call(r.soon(), peer, protocol.VouchRequest{Session: session}))
			time.Sleep(protocol.MaxLag + time.Second)
			next := Must(protocol.Vouch.Call(r.soon(), peer, protocol.VouchRequest{Session: session, Echo: old.Token}))
			r.expect("r", "silent")
			Must(protocol.Vouch.Call(r.soon(), peer, protocol.VouchRequest{Session: session, Echo: next.Token}))
			r.expect("r", "live")
		})
	})
}

// leaveUnacknowledgedTail crashes a writer whose last records reached only n0,
// and keeps that node from the next writer until the rig heals.
func (r *rig) leaveUnacknowledgedTail(room string, saved, sent int) {
	first := r.recorder("first")
	r.save(first, room, 1, saved, "x")
	r.cut("n0", "n1", "n2", "recorder")
	r.cut("first", "n1", "n2")
	give(first, room, saved+1, sent, "x")
	time.Sleep(time.Second)
	crash(first)
}

func TestAnUnacknowledgedTailThatDiffersForksTheLogAndBothAreKept(t *testing.T) {
	for last, want := range map[int]string{20: "x1-10 chain11-15 y16-20 closed", 12: "x1-10 chain11-12 x13-15 silent"} {
		withCluster(t, 3, func(r *rig) {
			r.leaveUnacknowledgedTail("r", 10, 15)
			r.record("r", 11, last, "y")
			r.heal()
			r.awaitWhole()
			time.Sleep(protocol.MaxLag)
			r.expect("r", want)

			var kept, sent []string
			for i, run := range Must(r.reader.Logs(r.soon(), "r"))[0].Runs {
				Check(r.reader.EachRecord(r.soon(), logA, run, func(record *history.Record) error {
					kept = append(kept, fmt.Sprint(record.Pos, string(record.Payload)))
					return nil
				}))
				for pos := []int{1, 11}[i]; pos <= []int{15, last}[i]; pos++ {
					sent = append(sent, fmt.Sprint(pos, []string{`"x"`, `"y"`}[i]))
				}
			}
			Equal(r.T, "the runs' records", kept, sent)
		})
	}
}

func TestANewRunBuildsOnlyOnRecordsThatTwoNodesHold(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first := r.recorder("first")
		r.save(first, "r", 1, 10, "x")
		r.kill("n2")
		r.cut("first", "n1")
		give(first, "r", 11, 15, "x")
		for r.holds("n0", "r") < 15 {
			time.Sleep(time.Millisecond)
		}
		crash(first)
		opening := protocol.Opening{Log: protocol.LogID{Room: "r", Replica: "a"}, Epoch: protocol.EpochAt(time.Now().Add(time.Second)), Tag: 1}
		opened := Must(r.reader.Open(r.soon(), protocol.OpenRequest{Logs: []protocol.Opening{opening}})).Logs[0]
		if !opened.Outcome.Done() || opened.Tail.Pos != 15 || r.holds("n1", "r") != 15 {
			r.Errorf("opened %+v, with %d records on the second node", opened, r.holds("n1", "r"))
		}
	})
}

func TestASecondWriterForksTheLogAndStopsNobody(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		r.save(first, "r", 1, 10, "x")
		r.save(second, "r", 11, 12, "y")
		r.save(first, "r", 11, 20, "x")
		Check(second.Close(r.soon()))
		r.expect("r", "x1-10 chain11-12 x13-20 live")
	})
}

func TestWritersOnBothSidesOfAPartition(t *testing.T) {
	for letter, want := range map[string]string{"y": "x1-10 chain11-15 y16-20 closed", "x": "x1-20 closed"} {
		withCluster(t, 5, func(r *rig) {
			order, first := r.order("r"), r.recorder("first")
			r.save(first, "r", 1, 10, "x")
			for _, party := range []string{"first", order[3], order[4]} {
				r.cut(party, "recorder", order[0], order[1], order[2])
			}
			r.save(first, "r", 11, 15, "x")
			crash(first)
			r.record("r", 11, 20, letter)
			r.cut("reader", order[3], order[4])
			// This reader's handshakes time out just as the cut heals, and it then backs off for a moment.
			Equal(r.T, "during the cut", r.describe(r.client(r.admin), "r"), "x1-10 unavailable11-20 closed")
			r.heal()
			r.expect("r", want)
			if runs := Must(r.reader.Logs(r.soon(), "r"))[0].Runs; !slices.Equal(runs[0].Held, succession.Between(1, 15)) {
				r.Errorf("the first writer's side holds %v", runs[0].Held)
			}
		})
	}
}

func TestSealing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, id := r.recorder("recorder"), protocol.LogID{Room: "r", Replica: "a"}
		r.save(rec, "r", 1, 10, "x")
		if _, err := r.reader.Seal(r.soon(), id); !errors.Is(err, client.ErrAlive) {
			r.Errorf("sealing a live log gave %v", err)
		}
		crash(rec)
		r.kill("n1")
		Must(r.reader.Seal(r.soon(), id))
		r.expect("r", "x1-10 sealed")
		r.record("r", 11, 20, "y")
		r.expect("r", "x1-10 y11-20 closed")
	})
}

func TestCredentialsKeepToTheirRoles(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		writer := r.client(Must(r.admin.Authority.Issue("w", cluster.RoleRecorder, r.admin.Map)))
		reader := r.client(Must(r.admin.Authority.Issue("r", cluster.RoleReader, r.admin.Map)))
		_, headErr := writer.Head(r.soon(), "r")
		_, readErr := protocol.Read.Call(r.soon(), writer.Wire().Peer("n0"), nil)
		_, claimErr := protocol.PutClaims.Call(r.soon(), reader.Wire().Peer("n0"), nil)
		_, openErr := protocol.Open.Call(r.soon(), reader.Wire().Peer("n0"), protocol.OpenRequest{})
		for i, err := range []error{headErr, readErr, claimErr, openErr, reader.PutMarks(r.soon(), "r", nil)} {
			if !errors.Is(err, wire.ErrDenied) {
				r.Errorf("call %d gave %v", i, err)
			}
		}
	})
}
