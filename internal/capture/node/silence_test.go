package node_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/recorder"
)

// expectSilent wants so many silent logs, each for a time within bounds, in the list and by the nodes' own counts.
func (r *rig) expectSilent(want int, least, most time.Duration) {
	r.Helper()
	logs, copies := Must(r.reader.SilentLogs(r.soon())), 0
	Equal(r.T, "silent logs", len(logs), want)
	for _, log := range logs {
		if log.For < least || log.For > most {
			r.Fatalf("%+v, want %v to %v", log, least, most)
		}
	}
	for _, node := range Must(r.reader.Health(r.soon(), time.Hour)).Nodes {
		copies += node.Status.SilentLogs
	}
	Equal(r.T, "the nodes' counts", copies, 3*want)
}

func TestSilentLogsAreShown(t *testing.T) {
	const rooms = 20
	for _, size := range []int{3, 6} {
		withCluster(t, size, func(r *rig) {
			r.record("closed", 1, 10, "x")
			r.save(r.recorder("idle"), "idle", 1, 10, "x")
			rec := r.recorder("recorder")
			for i := range rooms {
				r.save(rec, fmt.Sprint("room ", i), 1, 10, "x")
			}
			r.cut("idle", "n0") // which the other nodes still hear
			time.Sleep(time.Minute)
			r.expectSilent(0, 0, 0)

			r.cut("recorder", "*")
			time.Sleep(12 * time.Second)
			r.expectSilent(rooms, 10*time.Second, 17*time.Second)
			r.heal()
			time.Sleep(10 * time.Second)
			r.expectSilent(0, 0, 0)

			crash(rec)
			time.Sleep(2 * time.Minute)
			for _, name := range r.names() {
				r.kill(name)
				r.start(name)
				r.awaitWhole()
				time.Sleep(2 * time.Second)
			}
			r.expectSilent(rooms, 2*time.Minute, 3*time.Minute)

			r.kill(r.names()...)
			r.start(r.names()...)
			time.Sleep(15 * time.Second)
			r.expectSilent(rooms, 10*time.Second, 15*time.Second)

			for _, log := range Must(r.reader.SilentLogs(r.soon()))[1:] {
				Must(r.reader.Seal(r.soon(), log.Log))
			}
			time.Sleep(5 * time.Second)
			r.expectSilent(1, 10*time.Second, time.Hour)
		})
	}
}

func TestAnOperatorMayOnlySeal(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, id := r.recorder("recorder"), protocol.LogID{Room: "r", Replica: "a"}
		r.save(rec, "r", 1, 10, "x")
		crash(rec)
		operator := r.client(Must(r.admin.Authority.Issue("operator", cluster.RoleReader|cluster.RoleOperator, r.admin.Map)))
		closing := protocol.Claim{Epoch: Must(operator.Logs(r.soon(), "r"))[0].Runs[0].Epoch, End: 10, Closed: true}
		if _, err := protocol.PutClaims.Call(r.soon(), operator.Wire().Peer("n0"), []protocol.LogClaim{{Log: id, Claim: closing}}); !errors.Is(err, wire.ErrDenied) {
			r.Errorf("closing a log in its recorder's name gave %v", err)
		}
		Must(operator.Seal(r.soon(), id))
		r.expect("r", "x1-10 sealed")
	})
}

// A later recorder doesn't answer for the tail of one that died.
func TestALogThatHasMovedOnIsStillSilent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		dead := r.recorder("dead")
		r.save(dead, "r", 1, 10, "x")
		r.save(dead, "continued", 1, 10, "x")
		crash(dead)
		next := r.recorder("next")
		Check(Must(next.Log("r", "a")).Append(&recorder.Event{ID: history.ID{Origin: "a", Seq: 20}, Payload: []byte("1")}))
		r.save(next, "continued", 11, 20, "x")
		time.Sleep(15 * time.Second)
		r.expectSilent(1, 10*time.Second, 20*time.Second)
	})
}

func TestAnOpenLogFromADeadRecordersSpoolIsSilent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for i, room := range []string{"first", "second"} {
			spool := r.TempDir()
			dead := r.recorderOn("dead", spool)
			r.cut("dead", "*")
			give(dead, room, 1, 10, "x")
			ended, cancel := context.WithCancel(r.Context())
			cancel()
			_ = dead.Stop(ended) // which leaves the log unclosed
			r.heal()
			Check(r.recorderOn("heir", spool).Close(r.soon()))
			time.Sleep(5 * time.Second)
			r.expectSilent(i, time.Minute, 2*time.Minute)
			time.Sleep(time.Minute)
		}
		r.expectSilent(2, time.Minute, 3*time.Minute)
	})
}

func TestASealForOneRecorderSparesTheOthers(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		count(first, false, 5, "x")
		r.flush(first)
		crash(first)
		count(second, true, 5, "y")
		r.flush(second)
		runs := Must(r.reader.Logs(r.soon(), "r"))[0].Runs
		Equal(r.T, "the recorder that is gone", Must(r.reader.LastGone(r.soon(), logA)), runs[0].Session)
		r.cut("second", "*")
		Equal(r.T, "the later of two", Must(r.reader.LastGone(r.soon(), logA)), runs[1].Session)
		Must(r.reader.Seal(r.soon(), logA, runs[0].Session))
		time.Sleep(protocol.MaxLag)
		r.expect("r", "x1-5 restore6-6 y7-11 silent")
	})
}

func TestARecorderThatOneNodeAloneMissesIsNotListedAsSilent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.save(r.recorder("recorder"), "r", 1, 5, "x")
		r.awaitWhole()
		r.cut("n0", "n1", "n2", "recorder")
		time.Sleep(30 * time.Second)
		Equal(r.T, "what that node lists", r.hosts["n0"].node.Status().SilentLogs, 1)
		Equal(r.T, "silent logs", len(Must(r.reader.SilentLogs(r.soon()))), 0)
	})
}
