package cli

import "testing"

func TestAFileThatMayLackAnOlderSplitDoesNotSayThatAllHasHealed(t *testing.T) {
	newShell(t, newCounters("a: x1-60 \n b: x1-49 x50! from=a:50 x51-60 \n c: x1-4 x5! x6-45 from=a:45 x46-60")).expect(`
		bisect r a b --since a:40 --json => 1 "healed":true
		export r --since a:40 => 0
		bisect r a b --json => 3 "reason":"earlier".*"lead":\{"id":"x:50"`)
}
