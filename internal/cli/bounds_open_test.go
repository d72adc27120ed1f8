package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// It leaves the same records as the room of TestRecordKeepsWhatCameBeforeABadLine, which has to agree.
func TestOpenBugARepeatInASilentTailAtTheCutOfUntil(t *testing.T) {
	OpenBug(t, "until-passes-over-a-gap-at-its-cut")
	newShell(t, newCounters("a: x1-10 silent \n b: x1-10 x5~ silent")).expect(`bisect r --until a:10 => 3 \(unflushed\)`)
}
