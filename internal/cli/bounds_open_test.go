package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugABrieflySlowClockFarPastUntil(t *testing.T) {
	OpenBug(t, "clock-step-hides-split-from-until")
	newShell(t, newCounters("a: x1-5000 x5001@5 x5002-9000@5002")).expect(`cat r a --since T5 --until T5 => 0 5001\]`)
}
