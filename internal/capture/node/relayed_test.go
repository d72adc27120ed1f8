package node_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/recorder"
)

func TestAnAgreementAsksAWatchedLogForACheck(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("host")
		a, b := Must(rec.Log("r", "a")), Must(rec.Log("r", "b"))
		addOne(a, 1, 1)
		addOne(b, 1, 1)
		var drift atomic.Int64
		Check(b.Watch(time.Hour, func(_ context.Context, report recorder.Report) {
			time.AfterFunc(time.Second/2, func() { // as from its own queue
				Check(report(1, &recorder.State{Values: map[string][]byte{"k": fmt.Appendf(nil, `{"count":%d}`, 1+drift.Load())}}))
			})
		}))
		time.Sleep(time.Second)
		Equal(t, "the answer", r.answer(r.reader), "agree ")
		drift.Store(6)
		time.Sleep(10 * time.Second)
		Equal(t, "the answer after the drift", r.answer(r.reader), "drift on b")
	})
}

func TestALogThatIsBehindItsPeersMayBeInItsWritersBuffer(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		prompt, buffered := r.recorder("prompt"), r.recorder("buffered")
		hook.SetRelay(buffered, pump.Relay{Buffered: func() bool { return true }})
		a, b := Must(prompt.Log("r", "a")), Must(buffered.Log("r", "b"))
		addOne(a, 1, 1)
		addOne(b, 1, 1)
		time.Sleep(time.Second)
		Equal(t, "the answer while it lacks nothing", r.answer(r.reader), "agree ")
		addOne(a, 2, 2)
		Equal(t, "the answer once it is behind", r.answer(r.reader), "refused unflushed")
	})
}

func TestARunThatIsReadLateKeepsItsHostsPlace(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		time.Sleep(time.Minute)
		count(second, false, 2, "y")
		Check(second.Close(r.soon()))
		time.Sleep(time.Second) // calls take no time here, and a run of this very instant may pass for one from the future
		hook.Backdate(first, 30*time.Second)
		for range 2 {
			count(first, false, 2, "x")
			r.flush(first)
		}
		Check(first.Close(r.soon()))
		r.expect("r", "x1-4 y5-6 closed")
	})
}

func TestACheckMakesNoSecondWriter(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		count(first, false, 2, "x")
		r.flush(first)
		count(second, false, 2, "y")
		r.flush(second)
		time.Sleep(time.Second)
		Check(Must(first.Log("r", "a")).Check(new(recorder.State)))
		Check(first.Close(r.soon()))
	})
}

func TestRunsOfRecordersThatShareAFolderKeepTheOrderOfTheirOpenings(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			folder := t.TempDir()
			start := func() *recorder.Recorder {
				defer time.Sleep(2 * time.Second)
				return r.recorderOn("host", folder)
			}
			r.cut("host", "*")
			older := start()
			if restarted {
				dead := start()
				addOne(Must(dead.Log("other", "a")), 1, 1)
				hook.Kill(dead)
			}
			younger := start()
			Check(count(younger, true, 1, "x").Close())
			time.Sleep(2 * time.Second)
			Check(count(older, true, 1, "y").Close())
			time.Sleep(2 * time.Second)
			if hook.Kill(older); !restarted {
				hook.Kill(younger)
				younger = start()
			}
			r.heal()
			Check(younger.Close(r.soon()))
			r.expect("r", "restore1-1 x2-2 restore3-3 y4-4 closed")
		})
	}
}

func TestAnOldServersChecksEndOnceItKnowsOfTheMove(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		old := count(first, false, 2, "x")
		r.flush(first)
		count(second, true, 2, "y")
		r.flush(second)
		for range 5 {
			time.Sleep(time.Second)
			Check(old.Check(new(recorder.State)))
			r.flush(first)
		}
		Equal(t, "its end, at the check by which it learned", int(old.Saved()), 3)
		Equal(t, "the place of its last check", int(old.LastCounted().Number), 0)
	})
}
