package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOpenBugAnExpiredClaimMakesALateParentADuplicate(t *testing.T) {
	OpenBug(t, "expired-claim-makes-a-late-parent-a-duplicate")
	newShell(t, newCounters("a: x1-8 expire=2 \n b: x1 x3 from=b:2 x4 x2 x5-8 expire=4")).expect("bisect r => 0")
}
