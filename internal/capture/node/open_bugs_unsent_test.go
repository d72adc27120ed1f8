package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
)

func TestAListedMembersMissingRunStaysInDoubtOnceItsPeersClose(t *testing.T) {
	OpenBug(t, "members-trace-ends-when-the-peers-close")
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
		r.heal()
		r.flush(away)
		Equal(r.T, "once the run is sent", r.answer(r.reader), "misapplied on b")
		Equal(r.T, "before that, once a had closed", closed, "refused unflushed")
	})
}

func TestALivePairDoesNotAgreeWhileAResyncsSourceIsUnsent(t *testing.T) {
	OpenBug(t, "live-pair-agrees-while-a-resyncs-source-is-unsent")
	value := func(n, set int) []byte {
		if n == 0 {
			return nil
		}
		return fmt.Appendf(nil, `{"id":"o:%d","ts":%[1]d,"value":%d}`, n, set)
	}
	set := func(log *recorder.Log, n, before, after int) {
		Check(log.Append(&recorder.Event{ID: history.ID{Origin: "o", Seq: uint64(n)}, Payload: fmt.Appendf(nil, `{"op":"set","key":"k","value":%d,"ts":%[1]d}`, n),
			Changes: []history.Change{{Key: "k", Before: value(n-1, before), After: value(n, after)}}}))
	}
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		x, y, z := Must(home.Log("r", "x")), Must(home.Log("r", "y")), Must(away.Log("r", "z"))
		for _, log := range []*recorder.Log{x, y, z} {
			set(log, 1, 0, 1)
		}
		time.Sleep(15 * time.Second)
		r.cut("away", "*")
		set(z, 2, 1, 99)
		set(z, 3, 99, 3)
		applyOwnKey(x, history.ID{Origin: "w", Seq: 1}) // so that x never stands at the snapshot's cut
		set(x, 2, 1, 2)
		set(x, 3, 2, 3)
		Check(y.Restore(&recorder.State{Cut: map[string]uint64{"o": 3}, Values: map[string][]byte{"k": value(3, 3)}}))
		applyOwnKey(y, history.ID{Origin: "w", Seq: 1})
		time.Sleep(15 * time.Second)
		during := r.reportOf(r.reader, "x", "y").Outcome
		r.heal()
		r.flush(away)
		Equal(r.T, "once the source is sent", r.reportOf(r.reader, "x", "y").Outcome, verdict.Split)
		Equal(r.T, "before that", during, verdict.Refused)
	})
}

func TestASplitIsNotNamedAcrossAPauseThatMayHoldAnUnheardRun(t *testing.T) {
	OpenBug(t, "split-is-named-across-a-pause-in-a-silence")
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.server("away", r.TempDir())
		logs := loadNew(home, "a", "b")
		time.Sleep(15 * time.Second)
		Check(logs[1].Close())
		r.cut("away", "*")
		time.Sleep(time.Second)
		stay := Must(away.Log("r", "b"))
		Check(stay.Restore(counterAt(1, 1)))
		Check(stay.Check(counterAt(1, 50)))
		Check(stay.Close())
		time.Sleep(15 * time.Second)
		b := Must(home.Log("r", "b"))
		Check(b.Restore(counterAt(1, 1)))
		addOne(logs[0], 2, 2)
		addOne(b, 2, 99)
		time.Sleep(time.Second)
		during := r.answer(r.reader)
		r.heal()
		r.flush(away)
		Equal(r.T, "once the run is sent", r.answer(r.reader), "drift on b")
		Equal(r.T, "before that", during, "refused unflushed")
	})
}

func TestAnEndClosesALogWhoseLastRecordsAPartitionHid(t *testing.T) {
	OpenBug(t, "end-line-behind-a-partition-leaves-its-log-open")
	withCluster(t, 5, func(r *rig) {
		nodes, killed := r.order("r"), r.recorder("killed")
		r.save(killed, "r", 1, 10, "x")
		r.awaitWhole()
		for _, near := range []string{nodes[0], nodes[3], "killed"} {
			r.cut(near, nodes[1], nodes[2], nodes[4], "next")
		}
		r.save(killed, "r", 11, 20, "x")
		crash(killed)
		time.Sleep(30 * time.Second)
		next := r.recorder("next")
		Check(Must(next.Log("r", "a")).End())
		Check(next.Close(r.soon()))
		r.heal()
		r.awaitWhole()
		time.Sleep(15 * time.Second)
		r.expect("r", "x1-20 closed")
	})
}
