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

func TestOpenBugANamedReplicaThatRestartsAndMovesWithNoFrom(t *testing.T) {
	OpenBug(t, "named-pair-calls-a-split-healed-after-a-restart-and-a-move")
	room := newCounters("a: x1-2 y1 x3@100 members=a,b2,c \n c: x1-2 y1 x3@100 \n b: x1 x2! y1 load=b:3 \n b2: at=90 load=b:4 x3")
	newShell(t, room).expect("bisect r => 1 healed +no \n bisect r a b => 1 healed +no")
}
