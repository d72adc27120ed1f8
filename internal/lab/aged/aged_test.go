package aged_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/splitpoint/internal/cli/labcli"
)

// The benchmark starts nodes and debuggers from its own program, so the test binary stands in for it.
const (
	asProgram         = "SPLITPOINT_AGED_TEST_PROGRAM"
	honest, agreeable = "honest", "agreeable"
)

func TestMain(m *testing.M) {
	switch mode := os.Getenv(asProgram); {
	case mode == "":
		os.Exit(m.Run())
	case mode == agreeable && os.Args[1] == "bisect":
		fmt.Printf(`{"room":%q,"outcome":"agree"}`, os.Args[2])
	default:
		labcli.Main()
	}
}

// runSmall neither adds nor drains a node, since a hand-off waits for ten seconds at any size.
func runSmall(t *testing.T, mode, part string) (string, error) {
	t.Helper()
	args := strings.Fields("bench aged --nodes 3 --block-every 30m --quiet-rooms 1 --busy-rooms 1 --periods 1 --moves refill,index --closed-rooms 1000 --deployed-rooms 3 --days 12 --watch 500ms --rest 200ms --patience 3m")
	cmd := exec.CommandContext(t.Context(), os.Args[0], append(args, "--parts", part, "--dir", t.TempDir())...)
	cmd.Env = append(os.Environ(), asProgram+"="+mode)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestEachPartGetsRightAnswersAboutASmallPast(t *testing.T) {
	t.Parallel()
	for part, lastFigure := range map[string]string{"depth": "building a lost index", "width": "the next sweeper lists a split", "churn": "a verdict on a split"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			output, err := runSmall(t, honest, part)
			t.Log(output)
			if err != nil || !strings.Contains(output, lastFigure) {
				t.Errorf("want a run up to %q, got %v", lastFigure, err)
			}
		})
	}
}

func TestAMissedSplitFailsTheRun(t *testing.T) {
	t.Parallel()
	output, err := runSmall(t, agreeable, "depth")
	if err == nil || !strings.Contains(output, "room day-6: want {Outcome:split") {
		t.Errorf("want a failure that names the room, got %v:\n%s", err, output)
	}
}
