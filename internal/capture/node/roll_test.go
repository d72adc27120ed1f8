package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// leaveBehind has a close its log after one event, while b goes on to the next.
func (r *rig) leaveBehind() {
	rec := r.recorder("first")
	a, b := Must(rec.Log("r", "a", "a", "b")), Must(rec.Log("r", "b", "a", "b"))
	addOne(a, 1, 1)
	Check(a.Close())
	addOne(b, 1, 1)
	addOne(b, 2, 2)
	r.flush(rec)
}

func TestAReplicaMayHaveMovedToARecorderThatIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		r.leaveBehind()
		Equal(r.T, "while all are heard", r.answer(r.reader), "agree ")
		r.cut("next", "n0")
		Equal(r.T, "while two nodes hear it", r.answer(r.reader), "agree ")
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		time.Sleep(5 * time.Minute)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		r.heal()
		r.flush(next)
		Equal(r.T, "after it", r.answer(r.reader), "misapplied on a")
	})
}

func TestARecorderThatHasNothingMoreToBringIsNotWaitedFor(t *testing.T) {
	for name, end := range map[string]func(r *rig, rec *recorder.Recorder, spool string){
		"it has closed": func(r *rig, rec *recorder.Recorder, _ string) { Check(rec.Close(r.soon())) },
		"its spool is sent": func(r *rig, rec *recorder.Recorder, spool string) {
			crash(rec)
			Equal(r.T, "after the kill", r.answer(r.reader), "refused unflushed")
			r.flush(r.recorderOn("heir", spool))
			time.Sleep(5 * time.Second)
		},
		"it is sealed": func(r *rig, rec *recorder.Recorder, _ string) {
			r.save(rec, "other", 1, 1, "x")
			crash(rec)
			Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "other", Replica: "a"}))
		},
		"it has long been gone": func(_ *rig, rec *recorder.Recorder, _ string) {
			crash(rec)
			time.Sleep(11 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				spool := r.TempDir()
				rec := r.recorderOn("other", spool)
				r.leaveBehind()
				end(r, rec, spool)
				Equal(r.T, "the answer", r.answer(r.reader), "agree ")
			})
		})
	}
}

func TestARoomThatIsOnItsWayIsNoWrongCall(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		if _, err := r.reader.Head(r.soon(), "r"); !errors.Is(err, source.ErrNoRoom) || errors.Is(err, source.ErrUnheard) {
			r.Errorf("a room that no recorder has gives %v", err)
		}
		give(rec, "young", 1, 1, "x")
		Equal(r.T, "a room of this very moment", Must(r.reader.Head(r.soon(), "young")).Logs[0].Replica, "a")
		r.cut("recorder", "*")
		give(rec, "r", 1, 1, "x")
		Equal(r.T, "a room behind a cut", r.answer(r.reader), "refused unflushed")
	})
}

func TestARepeatOnARecorderThatIsCutOffIsNoDrift(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		middle := r.recorder("middle")
		r.cut("middle", "*")
		r.repeatUnheard(middle)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		r.heal()
		r.flush(middle)
		Equal(r.T, "after it", r.answer(r.reader), "duplicate on a")
	})
}

func TestAReplicaMayHaveFailedOverToARecorderThatIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		dead, next, peer := r.recorderOn("dead", spool), r.recorder("next"), r.recorder("peer")
		addOne(Must(dead.Log("r", "a")), 1, 1)
		addOne(Must(peer.Log("r", "b")), 1, 1)
		addOne(Must(peer.Log("r", "b")), 2, 2)
		r.flush(dead, peer)
		crash(dead)
		r.flush(r.recorderOn("heir", spool))
		time.Sleep(5 * time.Second)
		Equal(r.T, "while all are heard", r.answer(r.reader), "agree ")
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
	})
}

func TestARecorderThatWaitsForItsHostKeepsNoOtherRoomFromItsVerdict(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		config := Must(r.admin.Authority.Issue("stuck", cluster.RoleRecorder, r.admin.Map))
		stuck := Must(recorder.Open(recorder.Options{
			Destination: uplink.Cluster(config, r.dialer("stuck")), Spool: r.TempDir(),
			CatchUp: func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		}))
		defer crash(stuck)
		r.leaveBehind()
		time.Sleep(time.Minute)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

// repeatUnheard has a move to a server that is cut off, apply an event again there, and come back with that state.
func (r *rig) repeatUnheard(middle *recorder.Recorder) {
	first := r.recorder("first")
	addOne(Must(first.Log("r", "b")), 1, 1)
	log := Must(first.Log("r", "a"))
	addOne(log, 1, 1)
	Check(log.Close())
	r.flush(first)
	log = Must(middle.Log("r", "a"))
	Check(log.Append(&recorder.Event{
		ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(`{"op":"add","key":"k","n":1}`),
		Changes: []history.Change{{Key: "k", Before: counterAt(1, 1).Values["k"], After: counterAt(1, 2).Values["k"]}},
	}))
	Check(log.Close())
	time.Sleep(time.Second)
	Check(Must(first.Log("r", "a")).Restore(counterAt(1, 2)))
	Check(first.Close(r.soon()))
}

func TestARangeThatEndsInsideALogWaitsForNoRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, dead := r.recorder("recorder"), r.recorder("dead")
		addOne(Must(rec.Log("r", "a")), 1, 1)
		addOne(Must(rec.Log("r", "b")), 1, 1)
		addOne(Must(rec.Log("r", "b")), 2, 2)
		time.Sleep(time.Second)
		until := verdict.Bound{Time: time.Now()}
		time.Sleep(time.Second)
		addOne(Must(rec.Log("r", "a")), 2, 2)
		Check(rec.Close(r.soon()))
		crash(dead)
		report := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Until: until}))
		Equal(r.T, "the outcome", report.Outcome, verdict.Agree)
	})
}
