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
