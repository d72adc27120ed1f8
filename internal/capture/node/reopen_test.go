package node_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/recorder"
)

// answerBytes is what the nodes have sent of their holdings.
func (r *rig) answerBytes() uint64 {
	return r.bytesServed(protocol.Head.Method, r.names()...) + r.bytesServed(protocol.PutClaims.Method, r.names()...)
}

func TestRunsThatWaitInLineCostNoMoreForTheirNumber(t *testing.T) {
	for _, numbered := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			const runs = 150
			rec := r.recorder("recorder")
			for n := 1; n <= runs; n++ {
				if numbered {
					give(rec, "r", n, n, "x")
				} else {
					step(rec, n, n, "x")
				}
				Check(Must(rec.Log("r", "a")).Close())
			}
			r.flush(rec)
			if each := r.answerBytes() / runs; each > 20_000 {
				r.Errorf("a run takes %d bytes of answers", each)
			}
			r.expectSound(fmt.Sprintf("x1-%d closed", runs))
		})
	}
}

func TestADeadRecordersRunsCostNoMoreForTheirNumber(t *testing.T) {
	for _, write := range []func(*recorder.Recorder, int){
		func(rec *recorder.Recorder, n int) { give(rec, "r", n, n, "x") },
		func(rec *recorder.Recorder, n int) { step(rec, n, n, "x") },
	} {
		withCluster(t, 3, func(r *rig) {
			const runs = 150
			spool := r.TempDir()
			dead := r.recorderOn("dead", spool)
			r.cut("dead", "*")
			for n := 1; n <= runs; n++ {
				write(dead, n)
				Check(Must(dead.Log("r", "a")).Close())
				time.Sleep(time.Millisecond)
			}
			crash(dead)
			r.flush(r.recorderOn("heir", spool))
			if each := r.answerBytes() / runs; each > 20_000 {
				r.Errorf("a run takes %d bytes of answers", each)
			}
			r.expectSound(fmt.Sprintf("x1-%d closed", runs))
		})
	}
}

func TestARunThatWaitsBehindOneThatFillsAGapIsStillCompared(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.record("r", 21, 30, "x")
		rec := r.recorder("recorder")
		give(rec, "r", 11, 20, "x")
		Check(Must(rec.Log("r", "a")).Close())
		give(rec, "r", 21, 25, "y")
		if err := rec.Close(r.soon()); !errors.Is(err, recorder.ErrConflict) {
			r.Errorf("other content gives %v", err)
		}
		Equal(r.T, "what is missing", len(Must(r.reader.Head(r.soon(), "r")).Logs[0].Missing), 0)
	})
}

func TestOpeningsThatTimeOutTogetherAreMadeApart(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		const rooms = 1000
		r.retain(time.Hour)
		r.pace.Store(int64(100 * time.Microsecond))
		defer r.pace.Store(0)
		r.cut("recorder", "*")
		rec := r.recorder("recorder")
		for room := range rooms {
			give(rec, fmt.Sprint(room), 1, 1, "x")
		}
		r.heal()
		ctx, cancel := context.WithTimeout(r.Context(), 5*time.Minute)
		defer cancel()
		if err := rec.Flush(ctx); err != nil {
			r.Error(err)
		}
	})
}
