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

func TestOpenBugABoundBeforeALateParentThatARestartClaims(t *testing.T) {
	OpenBug(t, "bound-before-a-claimed-late-parent-exits-2")
	newShell(t, newCounters("a: x1-5 \n b: x1 x3 from=b:2 x2 x4-5")).expect("bisect r => 0 \n bisect r --until b:2 => 0")
}

func TestOpenBugANamedReplicaThatMovedWithALateParent(t *testing.T) {
	OpenBug(t, "named-pair-blames-a-replica-that-moved-with-a-late-parent")
	newShell(t, newCounters("a: x1-5 \n b: x1 x3 \n c: from=b:2 x2 x4-5")).expect("bisect r => 0 \n bisect r a b => 0")
}

func TestOpenBugATimeBeforeAMoveWithNoFromAndALateParent(t *testing.T) {
	OpenBug(t, "until-time-blames-a-move-with-no-from")
	newShell(t, newCounters("a: x1-3 x4@20 x5 \n b: x1 x3@4 \n c: at=10 load=b:2 x2 x4-5")).expect("bisect r => 0 \n bisect r --until T5 => 0")
}

func TestOpenBugTwoMovesWithALateParent(t *testing.T) {
	OpenBug(t, "two-moves-with-a-late-parent-blame-the-first-replica")
	newShell(t, newCounters("a: x1-5 members=a,d \n b: x1 x3 \n c: load=b:2/x:2 \n d: load=c:1/x:2 x2 x4-5")).expect("bisect r => 0")
}

func TestOpenBugANamedReplicaThatRestartsAndMovesWithNoFrom(t *testing.T) {
	OpenBug(t, "named-pair-calls-a-split-healed-after-a-restart-and-a-move")
	room := newCounters("a: x1-2 y1 x3@100 members=a,b2,c \n c: x1-2 y1 x3@100 \n b: x1 x2! y1 load=b:3 \n b2: at=90 load=b:4 x3")
	newShell(t, room).expect("bisect r => 1 healed +no \n bisect r a b => 1 healed +no")
}
