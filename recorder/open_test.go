package recorder_test

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugAKilledRecorderOfTheFirstReleaseLeavesWholeLogs(t *testing.T) {
	OpenBug(t, "killed-recorder-of-the-first-release-leaves-a-gap")
	inWorld(t, 3, func(w *world) {
		w.must(os.WriteFile(w.spool+"/v1.spool", Must(os.ReadFile("testdata/v1.spool")), 0o600))
		w.sendSpool()
		w.expect("counted", "1-2 end 3 closed")
	})
}
