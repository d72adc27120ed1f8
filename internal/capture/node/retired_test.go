package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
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
			Equal(t, "logs while the node lags", r.logsBy(r.reader), r.logsBy(r.client(r.admin)))
			r.heal()
			r.awaitWhole()
			Equal(t, "logs once it is repaired", r.logsBy(r.reader), r.logsBy(r.client(r.admin)))
		}
	})
}

// withClosedPods is withRetiredPods, for logs that still have their records.
func withClosedPods(t *testing.T, pods int, test func(*rig)) {
	withCluster(t, 5, func(r *rig) {
		var replicas []string
		for n := range pods {
			replicas = append(replicas, pod(n))
		}
		r.visitAs(replicas...)
		r.awaitWhole()
		test(r)
	})
}

func TestALaterHeadCostsNoMoreAtTenTimesTheClosedLogs(t *testing.T) {
	cost := func(pods int) (read int64) {
		withClosedPods(t, pods, func(r *rig) {
			Must(r.reader.Head(r.soon(), "r"))
			r.visitAs("pod-new")
			time.Sleep(time.Second) // so that the last answers are in
			before := r.reader.BytesRead()
			Equal(t, "logs in the next head", len(Must(r.reader.Head(r.soon(), "r")).Logs), pods+1)
			time.Sleep(time.Second)
			read = r.reader.BytesRead() - before
		})
		return read
	}
	if few, many := cost(30), cost(300); many > few+few/5 {
		t.Errorf("a head takes %d bytes with 30 closed logs, and %d with 300", few, many)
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
		logs := r.logsBy(r.reader)
		Equal(t, "the logs, and the records of one", []int{len(logs), int(logs[3].End)}, []int{26, 3})
		Equal(t, "logs", logs, r.logsBy(r.client(r.admin)))
	})
}

func TestAReaderThatKnowsTheClosedLogsSeesThemExpire(t *testing.T) {
	withClosedPods(t, 25, func(r *rig) {
		for range 8 {
			known, anew := r.logsBy(r.reader), r.logsBy(r.client(r.admin))
			for i, log := range known { // nodes forget when an idle room's records came
				if anew[i].Idle-time.Second <= log.Idle && log.Idle <= time.Since(log.Time) {
					known[i].Idle = anew[i].Idle
				}
			}
			Equal(t, "logs", known, anew)
			time.Sleep(retention / 5)
		}
		Equal(t, "the first log's expired records", r.logsBy(r.reader)[0].Expired, history.Pos(1))
	})
}

// withLongLog gives replica "a" so many closed runs.
func withLongLog(t *testing.T, runs int, test func(*rig)) {
	withCluster(t, 5, func(r *rig) {
		rec := r.recorder("recorder")
		for n := range runs {
			log := Must(rec.Log("r", "a"))
			Check(log.Restore(recorder.State{}))
			Check(log.Append(&recorder.Event{ID: history.ID{Origin: "o", Seq: uint64(n + 1)}, Payload: []byte("1")}))
			Check(log.Close())
			Check(rec.Flush(r.soon()))
		}
		Check(rec.Close(r.soon()))
		r.awaitWhole()
		test(r)
	})
}

func TestALaterHeadCostsNoMoreAtTenTimesTheClosedRuns(t *testing.T) {
	cost := func(runs int) (read int64) {
		withLongLog(t, runs, func(r *rig) {
			Equal(t, "runs", len(Must(r.reader.Logs(r.soon(), "r"))[0].Runs), runs)
			time.Sleep(time.Second)
			before := r.reader.BytesRead()
			Equal(t, "restores in the next head", len(Must(r.reader.Head(r.soon(), "r")).Logs[0].Restores), runs)
			time.Sleep(time.Second)
			read = r.reader.BytesRead() - before
		})
		return read
	}
	if few, many := cost(20), cost(200); many > few+few/5 {
		t.Errorf("a head takes %d bytes with 20 closed runs, and %d with 200", few, many)
	}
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
			known := r.logsBy(r.reader)
			Equal(t, "the end with the late run", known[0].End, history.Pos(43))
			Equal(t, "logs", known, r.logsBy(r.client(r.admin)))
			time.Sleep(retention / 5)
		}
		Equal(t, "expired records", r.logsBy(r.reader)[0].Expired, history.Pos(43))
	})
}
