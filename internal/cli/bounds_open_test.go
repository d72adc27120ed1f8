package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugABrieflySlowClockFarPastUntil(t *testing.T) {
	OpenBug(t, "clock-step-hides-split-from-until")
	newShell(t, newCounters("a: x1-5000 x5001@5 x5002-9000@5002")).expect(`cat r a --since T5 --until T5 => 0 5001\]`)
}

func TestOpenBugAGapAtTheCutOfUntil(t *testing.T) {
	OpenBug(t, "until-passes-over-a-gap-at-its-cut")
	newShell(t, newCounters("a: x1-12 \n b: x1-10 x5~ x11-12")).expect(`bisect r --until a:10 => 3 \(gap\)`)
}
