package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// In each test a closed room stays closed in one past. In the other it splits, in a record that hasn't left its server.

// agreesUpToTheClose demands an agreement that names only the records which unload made.
func (r *rig) agreesUpToTheClose() *report.Report {
	r.Helper()
	answer := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
	Equal(r.T, "the outcome", answer.Outcome, report.Agree)
	Equal(r.T, "what it covers", answer.Logs, []report.Log{{Replica: "a", From: 1, To: 1}, {Replica: "b", From: 1, To: 1}})
	r.says(answer, "no split in the records read of replicas a and b", "As read, the logs hold positions a 1-1 and b 1-1.")
	return answer
}

// says demands some words of a report's text.
func (r *rig) says(report *report.Report, phrases ...string) {
	r.Helper()
	var text strings.Builder
	Check((&render.Verdict{Report: report}).Text(&text))
	for _, phrase := range phrases {
		Equal(r.T, text.String()+" says "+phrase, strings.Contains(text.String(), phrase), true)
	}
}

// Limit: While `record` waits for the rest of a line, it counts as silent, since the line may load any room. What to do: write
// whole lines.
func TestNoNodeCanTellWhichRoomHalfALineIsOf(t *testing.T) {
	var known []string
	for room, afterwards := range map[string]string{"other": "agree ", "r": "misapplied on a"} {
		withCluster(t, 3, func(r *rig) {
			waiting, finishLine := r.queueing(pump.Live)
			r.unload("a", "b")
			time.Sleep(time.Minute)
			known = append(known, r.allKnown())
			Equal(r.T, "the logs that may have gone on", r.doubted(r.reader), "a b")

			addOne(Must(waiting.Log(room, "a")), 2, 99)
			addOne(Must(waiting.Log(room, "b")), 2, 2)
			finishLine()
			time.Sleep(5 * time.Second)
			Equal(r.T, "once the rest has come", r.answer(r.reader), afterwards)
		})
	}
	Equal(t, "what the nodes know", known[0], known[1])
}

func TestASpoolThatAPowerCutMayHaveShortenedDoesNotAnswerForItsRecorder(t *testing.T) {
	var known []string
	for _, loaded := range []string{"other", "r"} {
		withCluster(t, 3, func(r *rig) {
			r.unload("a", "b")
			spool := r.TempDir()
			next := r.recorderOn("next", spool)
			time.Sleep(time.Second)
			path := Must(filepath.Glob(filepath.Join(spool, "*.spool")))[0]
			onDisk := Must(os.ReadFile(path))
			r.cut("next", "*")
			log := Must(next.Log(loaded, "a"))
			addOne(log, 2, 99)
			Equal(r.T, "acknowledged", log.Saved(), history.Pos(0))
			crash(next)
			Check(os.WriteFile(path, onDisk, 0o600))

			Check(r.recorderOn("rebooted", spool).Close(r.soon()))
			time.Sleep(time.Minute)
			known = append(known, r.allKnown())
			Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
			Check(r.recorderOn("later", spool).Close(r.soon()))
			time.Sleep(time.Minute)
			Equal(r.T, "the answer after another restart", r.answer(r.reader), "refused unflushed")
			r.sealGone(r.reader)
			r.agreesUpToTheClose()
		})
	}
	Equal(t, "what the nodes know", known[0], known[1])
}

func TestASpoolWhoseHostDiedWithMoreDoesNotAnswerForItOnceItIsSent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		spool := r.TempDir()
		next := r.recorderOn("next", spool)
		time.Sleep(time.Second)
		r.cut("next", "*")
		addOne(Must(next.Log("other", "a")), 1, 1)
		hook.Bereave(next)
		crash(next)
		heir := r.recorderOn("heir", spool)
		time.Sleep(time.Minute)
		Check(heir.Close(r.soon()))
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestARunThatFindsNoRoomLeavesItsRecorderSilent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		rec := r.recorder("crowded")
		time.Sleep(time.Second)
		hook.LimitEndedRuns(rec, 10)
		r.cut("crowded", "*")
		for i := range 10 {
			log := Must(rec.Log(fmt.Sprint("other", i), "a"))
			addOne(log, 1, 1)
			Check(log.Close())
		}
		_, err := rec.Log("r", "a")
		Equal(r.T, "the next opening finds the spool full", errors.Is(err, recorder.ErrSpoolFull), true)
		r.heal()
		time.Sleep(time.Minute)
		addOne(Must(rec.Log("later", "a")), 1, 1)
		time.Sleep(time.Minute)
		Equal(r.T, "a later log's tail", Must(r.reader.Head(r.soon(), "later")).Logs[0].Tail, source.Live)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
		Check(rec.Close(r.soon()))
		time.Sleep(time.Minute)
		Equal(r.T, "the answer once it has closed", r.answer(r.reader), "refused unflushed")
		r.sealGone(r.reader)
		r.agreesUpToTheClose()
	})
}
