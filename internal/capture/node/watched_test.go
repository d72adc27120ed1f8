package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

func TestAWatchedLogThatIsKnownToHaveMovedIsNotForkedByACheck(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		give := func(rec *recorder.Recorder, seq uint64) *recorder.Log {
			log := Must(rec.Log("r", "a"))
			Check(log.Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: seq}}))
			return log
		}
		log := give(first, 1)
		Check(first.Flush(r.soon()))
		r.cut("first", r.names()...)
		give(first, 2)
		time.Sleep(3 * time.Second)
		give(second, 3)
		Check(second.Close(r.soon()))
		r.heal()
		Check(first.Flush(r.soon())) // by which it learns of the other

		reported := make(chan error)
		Check(log.Watch(time.Hour, func(_ context.Context, report recorder.Report) { reported <- report(2, new(recorder.State)) }))
		Equal(r.T, "it is out of step", errors.Is(<-reported, recorder.ErrOutOfStep), true)
		Check(first.Close(r.soon()))
	})
}

// A server that is frozen or cut off can't close its log before the replica moves.
func TestTheChecksOfAServerThatHasLostItsReplicaForkNothing(t *testing.T) {
	for name, test := range map[string]struct{ cutOff, killed bool }{
		"it wakes": {}, "it is cut off": {cutOff: true}, "it is cut off and killed": {cutOff: true, killed: true},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				spool := r.TempDir()
				first, second := r.recorderOn("first", spool), r.recorder("second")
				log := count(first, false, 2, "x")
				r.flush(first)
				if test.cutOff {
					r.cut("first", "*")
				}
				count(second, true, 2, "y")
				Check(second.Close(r.soon()))
				time.Sleep(5 * time.Second)

				reported, state := make(chan error), &recorder.State{Values: map[string][]byte{"k": []byte("2")}}
				Check(log.Watch(time.Hour, func(_ context.Context, report recorder.Report) { reported <- report(2, state) }))
				Check(<-reported)
				if test.killed {
					crash(first)
					first = r.recorderOn("heir", spool)
				}
				r.heal()
				Check(first.Close(r.soon()))
				r.expect("r", "x1-2 restore3-4 y5-6 closed") // the check, which has no payload either, and the restore
			})
		})
	}
}
