package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugABrieflySlowClockFarPastUntil(t *testing.T) {
	OpenBug(t, "clock-step-hides-split-from-until")
	newShell(t, newCounters("a: x1-5000 x5001@5 x5002-9000@5002")).expect(`cat r a --since T5 --until T5 => 0 5001\]`)
}

func TestOpenBugEventsOfAGapThatARestoreDropped(t *testing.T) {
	OpenBug(t, "since-position-passes-over-gap-in-range")
	newShell(t, newCounters("a: x1-15 y1 \n b: x1-5 y1!~ from=a:5 x6-15 y1")).expect(`bisect r --since a:10 => 3 \(gap\)`)
}
