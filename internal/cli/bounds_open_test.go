package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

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
