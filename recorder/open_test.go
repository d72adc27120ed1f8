package recorder_test

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

func TestOpenBugAKilledRecorderOfTheFirstReleaseLeavesWholeLogs(t *testing.T) {
	OpenBug(t, "killed-recorder-of-the-first-release-leaves-a-gap")
	inWorld(t, 3, func(w *world) {
		w.must(os.WriteFile(w.spool+"/v1.spool", Must(os.ReadFile("testdata/v1.spool")), 0o600))
		w.sendSpool()
		w.expect("counted", "1-2 end 3 closed")
	})
}

func TestOpenBugARunThatBeginsJustBeforeAPowerCut(t *testing.T) {
	OpenBug(t, "power-cut-wipes-an-unheard-run")
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.must(w.write(rec, "r", 1, 5).Close())
		path, onDisk := w.spoolFile()
		w.set(down, w.Map().Nodes...)
		w.write(rec, "r", 6, 10)
		crash(rec)
		w.must(os.WriteFile(path, onDisk, 0o600))
		w.sendSpool()
		w.expect("r", "1-5 silent")
	})
}
