package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func pod(n int) string { return fmt.Sprintf("pod-%03d", n) }

// visitAs gives each of some replicas of room r a run of one event, and closes it.
func (r *rig) visitAs(replicas ...string) {
	rec := r.recorder("recorder")
	for _, replica := range replicas {
		id := history.ID{Origin: fmt.Sprint(time.Now().UnixNano()), Seq: 1}
		Check(Must(rec.Log("r", replica)).Append(&recorder.Event{ID: id, Payload: []byte("1")}))
	}
	Check(rec.Close(r.soon()))
}

func withRetiredPods(t *testing.T, pods int, test func(*rig)) {
	withCluster(t, 5, func(r *rig) {
		r.retain(shortRetention)
		r.kill(r.names()...) // a node sizes its batches by the retention that it starts with
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		var replicas []string
		for n := range pods {
			replicas = append(replicas, pod(n))
		}
		r.visitAs(replicas...)
		time.Sleep(2 * shortRetention)
		test(r)
	})
}

// sequelsOf returns where each of a head's logs goes on.
func sequelsOf(head source.Head) (sequels []source.Sequel) {
	for _, log := range head.Logs {
		sequels = append(sequels, source.Sequel{Replica: log.Replica, Epoch: log.Epoch, From: log.End + 1})
	}
	return sequels
}

func TestAReaderIsToldOfRetiredLogsOnlyOnce(t *testing.T) {
	const pods = 200
	withRetiredPods(t, pods, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 5, "x")
		sequels := sequelsOf(Must(r.reader.Head(r.soon(), "r")))
		r.save(rec, "r", 6, 7, "x")
		time.Sleep(time.Second)

		before := r.reader.BytesRead()
		Equal(t, "logs in the next head", len(Must(r.reader.Head(r.soon(), "r")).Logs), pods+1)
		defer Must(source.Follow(r.soon(), r.reader, "r", sequels))()
		Equal(t, "records followed", len(sequels[0].Records), 2)
		if read := r.reader.BytesRead() - before; read > 15*pods {
			t.Errorf("a head and a follow took %d bytes", read)
		}
		Check(rec.Close(r.soon()))
	})
}

// logsBy leaves out what depends on when the nodes were asked.
func (r *rig) logsBy(reader *client.Client) []source.Log {
	logs := Must(reader.Head(r.soon(), "r")).Logs
	for i := range logs {
		logs[i].Unproved, logs[i].Unvouched = nil, nil
	}
	return logs
}

// requireLogsAsANewReaderHasThem returns the rig's reader's. How long a log has been idle depends on which nodes answer, since
// each got its records at another time, or has forgotten when. So that must only be true.
func (r *rig) requireLogsAsANewReaderHasThem() []source.Log {
	r.Helper()
	known, anew := r.logsBy(r.reader), r.logsBy(r.client(r.admin))
	for i := range min(len(known), len(anew)) {
		if known[i].Idle <= time.Since(known[i].Time) {
			known[i].Idle = anew[i].Idle
		}
	}
	Equal(r.T, "logs", known, anew)
	return known
}

func TestAReaderThatKnowsTheRetiredLogsSeesWhatANewOneDoes(t *testing.T) {
	withRetiredPods(t, 25, func(r *rig) {
		r.retain(time.Hour) // so that nothing expires between two heads
		for step := range 10 {
			known := sequelsOf(Must(r.reader.Head(r.soon(), "r")))
			// A node misses that a retired log goes on, or that a new one begins.
			absent, replica := r.order("r")[step%5], pod(5*step)
			r.cut(absent, append(r.names(), "recorder")...)
			r.visitAs(replica)

			_, err := source.Follow(r.soon(), r.reader, "r", slices.Clone(known))
			Equal(t, "following tells of the change", errors.Is(err, source.ErrNotPlain), true)
			r.requireLogsAsANewReaderHasThem() // while the node lags
			r.heal()
			r.awaitWhole()
			r.requireLogsAsANewReaderHasThem()
		}
		wasIdle := r.logsBy(r.reader)[0].Idle
		time.Sleep(10 * time.Second)
		Equal(t, "the first log that went on grows more idle", r.logsBy(r.reader)[0].Idle-wasIdle > 9*time.Second, true)
	})
}

func retainForAMinute(m *cluster.Map) { m.Retention = time.Minute }

// withClosedPods is withRetiredPods, for logs that still have their records.
func withClosedPods(t *testing.T, pods int, test func(*rig)) {
	withClusterAs(t, 5, retainForAMinute, func(r *rig) {
		var replicas []string
		for n := range pods {
			replicas = append(replicas, pod(n))
		}
		r.visitAs(replicas...)
		r.awaitWhole()
		test(r)
	})
}

// requireShortHead holds the next head to what all five nodes would say of a room with two runs. How many answer in time varies.
func (r *rig) requireShortHead() source.Head {
	time.Sleep(time.Second) // so that the last answers are in
	before := r.reader.BytesRead()
	head := Must(r.reader.Head(r.soon(), "r"))
	time.Sleep(time.Second)
	if read := r.reader.BytesRead() - before; read > 5*800 {
		r.Errorf("a later head takes %d bytes", read)
	}
	return head
}

func TestALaterHeadCostsNoMoreAtTenTimesTheClosedLogs(t *testing.T) {
	for _, pods := range []int{30, 300} {
		withClosedPods(t, pods, func(r *rig) {
			Must(r.reader.Head(r.soon(), "r"))
			r.visitAs("pod-new")
			Equal(t, "logs", len(r.requireShortHead().Logs), pods+1)
		})
	}
}

func TestAReaderThatKnowsTheClosedLogsSeesALateRunOfOne(t *testing.T) {
	withClosedPods(t, 25, func(r *rig) {
		// This run is older than all that follow, and reaches no node until the reader knows those.
		late := r.recorder("late")
		r.cut("late", r.names()...)
		for _, replica := range []string{pod(3), "pod-unheard"} {
			Check(Must(late.Log("r", replica)).Append(&recorder.Event{ID: history.ID{Origin: "late", Seq: 1}, Payload: []byte("1")}))
		}
		time.Sleep(5 * time.Second)
		r.visitAs(pod(3), pod(4))
		known := sequelsOf(Must(r.reader.Head(r.soon(), "r")))
		r.heal()
		Check(late.Close(r.soon()))

		_, err := source.Follow(r.soon(), r.reader, "r", known)
		Equal(t, "following tells of the change", errors.Is(err, source.ErrNotPlain), true)
		logs := r.requireLogsAsANewReaderHasThem()
		Equal(t, "the logs, and the records of one", []int{len(logs), int(logs[3].End)}, []int{26, 3})
	})
}

func TestAReaderThatKnowsTheClosedLogsSeesThemExpire(t *testing.T) {
	withClosedPods(t, 25, func(r *rig) {
		Must(r.reader.Head(r.soon(), "r"))
		time.Sleep(10 * time.Second)
		Equal(t, "a log is known to be idle", r.logsBy(r.reader)[0].Idle >= 10*time.Second, true)
		for range 8 {
			r.requireLogsAsANewReaderHasThem()
			time.Sleep(12 * time.Second)
		}
		Equal(t, "the first log's expired records", r.logsBy(r.reader)[0].Expired, history.Pos(1))
	})
}

// withLongLog gives replica "a" so many closed runs.
func withLongLog(t *testing.T, runs int, test func(*rig)) {
	withClusterAs(t, 5, retainForAMinute, func(r *rig) {
		rec := r.recorder("recorder")
		for n := range runs {
			log := Must(rec.Log("r", "a"))
			Check(log.Restore(new(recorder.State)))
			Check(log.Append(&recorder.Event{ID: history.ID{Origin: "o", Seq: uint64(n + 1)}, Payload: []byte("1")}))
			Check(log.Close())
			Check(rec.Flush(r.soon()))
		}
		Check(rec.Close(r.soon()))
		r.awaitWhole()
		test(r)
	})
}

func TestALaterHeadCostsNoMoreWithManyClosedRuns(t *testing.T) {
	const runs = 60
	withLongLog(t, runs, func(r *rig) {
		Equal(t, "runs", len(Must(r.reader.Logs(r.soon(), "r"))[0].Runs), runs)
		Equal(t, "restores", len(r.requireShortHead().Logs[0].Restores), runs)
	})
}

func TestAReaderThatKnowsTheClosedRunsSeesOneComeBetweenThemAndAllExpire(t *testing.T) {
	withLongLog(t, 20, func(r *rig) {
		late := r.recorder("late")
		r.cut("late", r.names()...)
		Check(Must(late.Log("r", "a")).Append(&recorder.Event{ID: history.ID{Origin: "late", Seq: 1}, Payload: []byte("1")}))
		time.Sleep(5 * time.Second)
		r.visitAs("a")
		r.visitAs("a")
		Equal(t, "the end", r.logsBy(r.reader)[0].End, history.Pos(42))
		r.heal()
		Check(late.Close(r.soon()))
		for range 8 {
			known := r.requireLogsAsANewReaderHasThem()
			Equal(t, "the end with the late run", known[0].End, history.Pos(43))
			time.Sleep(12 * time.Second)
		}
		Equal(t, "expired records", r.logsBy(r.reader)[0].Expired, history.Pos(43))
	})
}

func TestASearchPastALogsEndAsksForNoOldRunAgain(t *testing.T) {
	withLongLog(t, 60, func(r *rig) {
		head := Must(r.reader.Head(r.soon(), "r"))
		time.Sleep(time.Second)
		before := r.reader.BytesRead()
		for _, ctx := range []context.Context{source.Under(r.soon(), head), r.soon()} {
			Equal(t, "the position", Must(r.reader.SeekTime(ctx, "r", "a", time.Now())), head.Logs[0].End+1)
		}
		if read := r.reader.BytesRead() - before; read > 6*800 {
			t.Errorf("two searches take %d bytes", read)
		}
	})
}

func TestASearchOfMovedRunsFindsATimeThatALaterRecordPrecedes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		soon := time.Now().Add(time.Hour)
		write := func(rec *recorder.Recorder, origin string, times ...time.Time) {
			log := Must(rec.Log("r", "a"))
			Check(log.Restore(new(recorder.State)))
			for i, at := range times {
				Check(log.Append(&recorder.Event{ID: history.ID{Origin: origin, Seq: uint64(i + 1)}, Payload: []byte("1"), Time: at}))
			}
			Check(log.Close())
			time.Sleep(3 * time.Second)
		}
		prompt, late := r.recorder("prompt"), []*recorder.Recorder(nil)
		for n := range 4 { // each comes after all that follow it, and so moves them
			name := fmt.Sprint("late-", n)
			late = append(late, r.recorder(name))
			r.cut(name, r.names()...)
			write(late[n], name, soon.Add(time.Duration(n)*time.Minute), time.Now())
			write(prompt, "prompt"+name, time.Now())
		}
		r.heal()
		for _, rec := range append(late, prompt) {
			Check(rec.Close(r.soon()))
		}
		Equal(t, "the end", Must(r.reader.Head(r.soon(), "r")).Logs[0].End, history.Pos(20))
		for n, want := range []history.Pos{2, 7, 12, 17, 21} {
			at := soon.Add(time.Duration(n) * time.Minute)
			Equal(t, "the position", Must(r.reader.SeekTime(r.soon(), "r", "a", at)), want)
		}
	})
}
