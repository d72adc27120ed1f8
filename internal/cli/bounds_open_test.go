package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugABrieflySlowClockFarPastUntil(t *testing.T) {
	OpenBug(t, "clock-step-hides-split-from-until")
	newShell(t, newCounters("a: x1-5000 x5001@5 x5002-9000@5002")).expect(`cat r a --since T5 --until T5 => 0 5001\]`)
}

// It leaves the same records as the room of TestRecordKeepsWhatCameBeforeABadLine, which has to agree.
func TestOpenBugARepeatInASilentTailAtTheCutOfUntil(t *testing.T) {
	OpenBug(t, "until-passes-over-a-gap-at-its-cut")
	newShell(t, newCounters("a: x1-10 silent \n b: x1-10 x5~ silent")).expect(`bisect r --until a:10 => 3 \(unflushed\)`)
}
