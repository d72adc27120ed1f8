package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// madeByB applies an event of b's origin.
func madeByB(seq uint64, logs ...*recorder.Log) {
	for _, log := range logs {
		applyOwnKey(log, history.ID{Origin: "b", Seq: seq})
	}
}

// stateOfB is the state after b's first events.
func stateOfB(events uint64) *recorder.State {
	state := &recorder.State{Cut: map[string]uint64{"b": events}, Values: map[string][]byte{}}
	for n := range events {
		state.Values[fmt.Sprint("b:", n+1)] = []byte(`{"count":1}`)
	}
	return state
}

// Replica b goes on at a server that has reached no node.
func TestARoomsRecordsPointToARunOnNoRoll(t *testing.T) {
	for name, play := range map[string]func(r *rig, home *recorder.Recorder, a, b *recorder.Log){
		"its events, once it is back": func(_ *rig, home *recorder.Recorder, a, b *recorder.Log) {
			Check(b.Close())
			madeByB(2, a)
			time.Sleep(time.Second)
			Check(Must(home.Log("r", "b")).Restore(stateOfB(2)))
		},
		"its events, which a viewer has loaded": func(_ *rig, home *recorder.Recorder, a, b *recorder.Log) {
			Check(b.Close())
			madeByB(2, a)
			Check(Must(home.Log("r", "viewer")).Restore(stateOfB(2)))
		},
		"its events, while its old log is open": func(_ *rig, _ *recorder.Recorder, a, _ *recorder.Log) { madeByB(2, a) },
		"the provenance of its snapshot": func(r *rig, home *recorder.Recorder, a, b *recorder.Log) {
			Check(b.Close())
			r.cut("new", "*")
			away, state := Must(r.server("new", r.TempDir()).Log("r", "b")), stateOfB(1)
			Check(away.Restore(state))
			applyOwnKey(away, history.ID{Origin: "u", Seq: 1})
			applyOwnKey(a, history.ID{Origin: "u", Seq: 1})
			state.Cut["u"], state.Values["u:1"] = 1, []byte(`{"count":1}`)
			state.Provenance = Must(away.Snapshot(state))
			Check(Must(home.Log("r", "b")).Restore(state))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				home := r.recorder("home")
				a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
				madeByB(1, a, b)
				play(r, home, a, b)
				time.Sleep(15 * time.Second)
				Equal(r.T, "the logs in doubt", r.doubted(r.reader), "b")
			})
		})
	}
}

func TestARoomsFirstSessionMayHaveRunOnASilentRecorder(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for _, log := range loadAt(r.amongStrangers(), 1, "a", "b") {
			addOne(log, 2, 2)
		}
		time.Sleep(time.Second)
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "a b")
	})
}

func TestAReplicaStandsStillThoughItsOldServerChecksIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recorder("away")
		logs := loadNew(r.recorder("home"), "a", "b")
		time.Sleep(15 * time.Second)
		r.cut("away", "*")
		addOne(logs[0], 2, 2)
		time.Sleep(15 * time.Second)
		Check(logs[1].Check(counterAt(1, 1)))
		time.Sleep(time.Second)
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "b")
	})
}

func TestAListedMembersMissingRunStaysInDoubtOnceItsPeersClose(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		logs := loadNew(r.recorder("home"), "a", "b")
		Check(logs[1].Close())
		r.cut("new", "*")
		away := r.server("new", r.TempDir())
		a, b := logs[0], Must(away.Log("r", "b"))
		Check(b.Restore(counterAt(1, 1)))
		addOne(b, 2, 99)
		for n := 2; n <= 17; n++ {
			addOne(a, n, n)
			time.Sleep(time.Second)
		}
		Equal(r.T, "while a runs", r.answer(r.reader), "refused unflushed")
		Check(a.Close())
		time.Sleep(2 * time.Second)
		closed := r.answer(r.reader)
		Equal(r.T, "in an export", r.answer(r.exported()), closed)
		r.heal()
		r.flush(away)
		Equal(r.T, "once the run is sent", r.answer(r.reader), "misapplied on b")
		Equal(r.T, "before that, once a had closed", closed, "refused unflushed")
	})
}

// applyAt is applyOwnKey for a host that gives positions and times.
func applyAt(log *recorder.Log, seq uint64, at time.Time) {
	id := history.ID{Origin: "b", Seq: seq}
	Check(log.Append(&recorder.Event{
		Pos: history.Pos(seq), Time: at, ID: id, Payload: fmt.Appendf(nil, `{"op":"add","key":"%v","n":1}`, id),
		Changes: []history.Change{{Key: id.String(), After: []byte(`{"count":1}`)}},
	}))
}

func TestAPeersSlowClockMakesNoEchoOfALaterEvent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		applyAt(a, 1, time.Now().Add(-time.Hour))
		applyAt(b, 1, time.Now())
		time.Sleep(3 * time.Second)
		Check(b.Close())
		time.Sleep(15 * time.Second)
		applyAt(a, 2, time.Now().Add(-time.Hour))
		r.flush(home)
		Equal(r.T, "the logs in doubt", r.doubted(r.reader), "b")
	})
}

func TestAPeersFastClockOutlastsNoMember(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		a, c := Must(home.Log("r", "a", "a", "c")), Must(home.Log("r", "c", "a", "c"))
		applyAt(a, 1, time.Now().Add(time.Hour))
		applyAt(c, 1, time.Now())
		applyAt(a, 2, time.Now().Add(time.Hour))
		time.Sleep(time.Second)
		Check(home.Close(r.soon()))
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}
