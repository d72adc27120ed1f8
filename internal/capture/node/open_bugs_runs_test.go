package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

func TestOpenBugAMoveToAServerThatNoNodeHasHeard(t *testing.T) {
	OpenBug(t, "agree-over-unheard-move")
	withCluster(t, 3, func(r *rig) {
		r.cut("next", "*")
		r.leaveBehind()
		addOne(Must(r.recorder("next").Log("r", "a")), 2, 99)
		time.Sleep(12 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestOpenBugARepeatOnAServerThatNoNodeHasHeard(t *testing.T) {
	OpenBug(t, "unheard-repeat-is-called-drift")
	withCluster(t, 3, func(r *rig) {
		r.cut("middle", "*")
		r.repeatUnheard(r.recorder("middle"))
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestOpenBugWritersThatOverlapByLessThanClocksMayDiffer(t *testing.T) {
	OpenBug(t, "short-overlap-of-two-writers-is-a-false-split")
	withCluster(t, 3, func(r *rig) {
		r.overlapOnOtherKeys(20*time.Millisecond, false)
		r.expect("r", "x1-10 chain11-13 y14-14 closed")
	})
}

func TestOpenBugAnUndatedRunLiesInTheWrongPlace(t *testing.T) {
	OpenBug(t, "clock-set-right-between-restarts-misorders-runs")
	withCluster(t, 3, func(r *rig) {
		r.sendUndated(0, true)
		r.expect("r", "x1-10 y11-15 closed")
	})
}

func TestOpenBugAnOpeningReadsAllOfARunThatAnUnheardOneMoved(t *testing.T) {
	OpenBug(t, "long-moved-run-delays-the-next-opening")
	withCluster(t, 3, func(r *rig) {
		old, next := r.recorder("old"), r.recorder("next")
		r.cut("old", "*")
		step(old, 1, 15, "x")
		Check(Must(old.Log("r", "a")).Close())
		time.Sleep(time.Second)
		step(next, 16, 60_000, "y")
		Check(next.Close(r.soon()))
		r.heal()
		r.flush(old)
		r.expectLittleRead()
	})
}

func TestOpenBugAnOpeningCostsByTheLogsRuns(t *testing.T) {
	OpenBug(t, "reopening-a-log-often-lags-for-minutes")
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		var costs []uint64
		for n := 1; n <= 100; n++ {
			before := r.answerBytes()
			step(rec, n, n, "x")
			Check(Must(rec.Log("r", "a")).Close())
			r.flush(rec)
			costs = append(costs, r.answerBytes()-before)
		}
		if costs[99] > 2*costs[9] {
			r.Errorf("the tenth run takes %d bytes of answers, and the hundredth %d", costs[9], costs[99])
		}
	})
}

func TestOpenBugAForkThatHasExpiredOnSomeNodesComesAndGoes(t *testing.T) {
	OpenBug(t, "expired-fork-depends-on-who-answers")
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		Must(first.Log("r", "a"))
		r.flush(first)
		r.save(second, "r", 1, 10, "y")
		r.save(first, "r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		r.outlive()
		without := r.describe(r.reader, "r")
		r.start("n2")
		r.awaitWhole()
		r.cut("reader", "n1")
		r.expect("r", without)
	})
}

func TestOpenBugAClosedRoomOnAServerWhoseConnectionsWereClosed(t *testing.T) {
	OpenBug(t, "agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server")
	withCluster(t, 3, func(r *rig) {
		r.loadBehindClosedConnections(r.names()...)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestOpenBugAClosedRoomInAHalfWrittenLine(t *testing.T) {
	OpenBug(t, "agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server")
	withCluster(t, 3, func(r *rig) {
		r.queueing(hook.Live) // which holds the room's next load
		r.unload("a", "b")
		time.Sleep(time.Minute)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestOpenBugARecorderThatEndsWhileAllNodesAreDown(t *testing.T) {
	OpenBug(t, "recorder-that-ends-in-an-outage-refuses-every-closed-room")
	withCluster(t, 3, func(r *rig) {
		idle := r.recorder("idle")
		r.unload("a", "b")
		time.Sleep(time.Second)
		r.kill(r.names()...)
		Check(idle.Close(r.soon()))
		r.start(r.names()...)
		time.Sleep(20 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestOpenBugARunOfARecorderThatEndedSinceTheBackup(t *testing.T) {
	OpenBug(t, "restore-of-all-nodes-blames-a-reloaded-replica")
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		restore := r.putAllBack(true)
		r.record("r", 11, 20, "y")
		restore()
		r.expect("r", "x1-10 gap11-20 closed")
	})
}

func TestOpenBugRunsThatNeverClosedAreKeptForGood(t *testing.T) {
	OpenBug(t, "reopening-a-log-often-lags-for-minutes")
	withCluster(t, 3, func(r *rig) {
		for n := 1; n <= 10; n++ {
			config := Must(r.admin.Authority.Issue("record", cluster.RoleRecorder, r.admin.Map))
			rec := Must(recorder.Open(recorder.Options{Destination: uplink.Cluster(config, r.dialer("record")), Spool: r.TempDir(), Input: hook.Live}))
			r.save(rec, "r", n, n, "x")
			Check(rec.Stop(r.soon())) // as when its input ends with no end line
		}
		r.outlive()
		r.record("r", 11, 11, "y")
		r.record("r", 12, 12, "y")
		r.expect("r", "expired1-10 y11-12 closed")
		if runs := len(Must(r.reader.Logs(r.soon(), "r"))[0].Runs); runs > 3 {
			r.Errorf("the log has %d runs", runs)
		}
	})
}
