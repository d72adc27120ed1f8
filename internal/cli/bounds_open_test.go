package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// A bound answers for what a dead recorder had saved, so the healthy room has to agree.
func TestASilentTailAtTheCutOfUntilLeavesTwoPasts(t *testing.T) {
	var twins []string
	for _, unsent := range []string{"", "x5~"} {
		s := newShell(t, newCounters("a: x1-10 silent \n b: x1-10 "+unsent+" silent"))
		s.expect(`bisect r --until a:10 => 0 "b" is compared through position 10.*silent`)
		_, a := s.run("cat r a")
		_, b := s.run("cat r b")
		twins = append(twins, a+b)
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

func TestOpenBugARepeatInASilentTailAtTheCutOfUntil(t *testing.T) {
	OpenBug(t, "until-passes-over-a-gap-at-its-cut")
	newShell(t, newCounters("a: x1-10 silent \n b: x1-10 x5~ silent")).expect(`bisect r --until a:10 => 3 \(unflushed\)`)
}

func TestOpenBugAnExportAnswersWhereItsSourceRefuses(t *testing.T) {
	OpenBug(t, "export-answers-where-its-source-refuses")
	newBoundedRoom(t, 250560, 2).checkExportsWithNoReducer()
	for _, seed := range []uint64{250215, 250568, 250635} {
		newBoundedRoom(t, seed, 3).checkExports()
	}
}

func TestOpenBugASuggestedDiffAtATimeShowsNoKey(t *testing.T) {
	OpenBug(t, "suggested-diff-at-a-time-shows-no-key")
	newBoundedRoom(t, 250476, 2).checkSuggestions()
}
