package node_test

import (
	"os"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// A healthy replica's run may be lost, overlap another or lie in the wrong place, with nothing on the nodes to show that.

func TestARunThatARestoreOfAllNodesHasLostBlamesNobody(t *testing.T) {
	for _, restores := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			run := func(replica string, from, to int) {
				rec := r.recorder("recorder")
				if restores && from > 1 {
					Check(Must(rec.Log("r", replica)).Restore(counterAt(from-1, from-1)))
				}
				for n := from; n <= to; n++ {
					addOne(Must(rec.Log("r", replica)), n, n)
				}
				Check(rec.Close(r.soon()))
			}
			run("a", 1, 30)
			run("b", 1, 10)
			r.awaitWhole()
			putBack := r.putAllBack(true)
			run("b", 11, 20)
			putBack()
			run("b", 21, 30)
			Equal(r.T, "while the nodes know of the restore", []string{r.watch()(), r.answer(r.exported())}, []string{"refused gap []", "refused gap"})
			r.confirm(protocol.Confirmation{NothingLost: true}) // which is wrong
			Equal(r.T, "the answers", r.watch()(), map[bool]string{false: "refused gap []", true: "agree  []"}[restores])
			Equal(r.T, "an export", r.answer(r.exported()), map[bool]string{false: "refused gap", true: "agree "}[restores])
		})
	}
}

// Limit: A restore of all nodes loses the runs of recorders that have ended since the backup. Every answer that one could change is
// refused as `gap`, though there may have been none. What to do: restore only the nodes that are lost.
func TestNoNodeCanTellARunThatARestoreOfAllHasLostFromNone(t *testing.T) {
	var known [2]string
	for i := range known {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.unload("a", "b")
			r.awaitWhole()
			putBack := r.putAllBack(true)
			if i == 1 {
				rec := r.recorder("next")
				loadAndSplit(rec)
				Check(rec.Close(r.soon()))
				Equal(r.T, "before the restore", r.answer(r.reader), "misapplied on a")
			}
			putBack()
			known[i] = r.allKnown()
			Equal(r.T, "after the restore", r.answer(r.reader), "refused gap")
			for _, name := range r.names() { // each learns of it again from its peers
				r.wipe(name)
				r.awaitWhole()
			}
			Equal(r.T, "on new disks", r.answer(r.reader), "refused gap")
			if i == 0 {
				r.confirm(protocol.Confirmation{NothingLost: true})
				r.agreesUpToTheClose()
			}
		})
	}
	Equal(t, "what the nodes know", known[1], known[0])
}

func TestWritersThatOverlapByLessThanClocksMayDifferBlameNobody(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.farRecorder("second", -40*time.Millisecond)
		a, b := Must(first.Log("r", "a")), Must(first.Log("r", "b"))
		for n := 1; n <= 2; n++ {
			addOne(a, n, n)
			addOne(b, n, n)
		}
		addOne(a, 3, 3)
		Check(first.Close(r.soon()))
		time.Sleep(80 * time.Millisecond)
		for n := 2; n <= 3; n++ { // from a state that it took before the first had ended
			addOne(Must(second.Log("r", "b")), n, n)
		}
		Check(second.Close(r.soon()))
		Equal(r.T, "the answers", r.watch()(), "refused gap []")
	})
}

// A server with a fast clock dies unheard, and its spool is sent after a reboot, as a copy stands for.
func TestAnUndatedRunInTheWrongPlaceBlamesNobodyAndIsNoted(t *testing.T) {
	for restores, want := range map[bool]string{false: "refused chain []", true: "agree  []"} {
		withCluster(t, 3, func(r *rig) {
			r.wrongClocks = map[string]time.Duration{"old": 5 * time.Second}
			r.cut("old", "*")
			spool, copied := r.TempDir(), r.TempDir()
			old, next := r.recorderOn("old", spool), r.recorder("next")
			run := func(rec *recorder.Recorder, replica string, from, to int) {
				log := Must(rec.Log("r", replica))
				if restores && from > 1 {
					Check(log.Restore(counterAt(from-1, from-1)))
				}
				for n := from; n <= to; n++ {
					addOne(log, n, n)
				}
				Check(log.Close())
				time.Sleep(time.Second)
			}
			run(next, "a", 1, 9)
			run(next, "b", 1, 3)
			run(old, "b", 4, 6)
			crash(old)
			run(next, "b", 7, 9)
			Check(os.CopyFS(copied, os.DirFS(spool)))
			Check(r.recorderOn("heir", copied).Close(r.soon()))
			Equal(r.T, "the answers", r.watch()(), want)
			if !restores {
				return
			}
			const note = `replica "b" was restarted, and only a clock that no node could check says which records came first`
			for _, src := range []source.Source{r.reader, r.exported()} {
				report := Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
				Equal(r.T, "the report notes it", strings.Contains(strings.Join(report.Notes, "; "), note), true)
				Equal(r.T, "the readers' notes", r.notesOn(src, source.Bound{}), [2]string{note, note})
			}
		})
	}
}
