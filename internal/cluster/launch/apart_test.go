package launch_test

import (
	"path/filepath"
	"testing"

	"example.com/splitpoint/internal/cluster/launch"
)

func TestARoomThatEndsAGoReducerEndsNoSweeper(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1})
	run(t, 0, noted(splitRoom("deep"), "overflow"), "record", "--complete", "--cluster", c.File)
	eventually(t, "splits names the room", func() bool { return len(survey(t, c).Failing) == 1 })
	run(t, 0, splitRoom("other"), "record", "--complete", "--cluster", c.File)
	eventually(t, "the other room is listed", func() bool { return len(survey(t, c, "other").Splits) == 1 })
}

func TestAGoReducersSweeperTakesFlagsBeforeItsCommand(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1})
	serve(t, "--cluster", filepath.Join(filepath.Dir(c.File), "sweeper.json"), "sweeper")
	run(t, 0, splitRoom("r"), "record", "--complete", "--cluster", c.File)
	eventually(t, "the room is listed", func() bool { return len(survey(t, c).Splits) == 1 })
	if summary := survey(t, c); summary.Splits[0].Replica != "b" {
		t.Errorf("got %+v", summary)
	}
}
