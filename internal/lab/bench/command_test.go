package bench_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cli/labcli"
	"example.com/splitpoint/internal/lab/bench"
)

// The benchmarks start nodes and debuggers from their own program, so the test binary stands in for it.
const asProgram = "SPLITPOINT_BENCH_TEST_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		labcli.Main()
	}
	expect.Check(os.Setenv(asProgram, "1")) // for its children
	os.Exit(m.Run())
}

func program(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), os.Args[0], args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return string(output)
}

// runBench runs a benchmark on a temporary cluster, and expects it to pass, print some phrases and leave nothing behind.
func runBench(t *testing.T, args []string, phrases ...string) {
	t.Helper()
	dir := t.TempDir()
	small := []string{"--rooms", "20", "--senders", "4", "--rate", "2000", "--warm-up", "0s", "--duration", "300ms", "--dir", dir, "--spools", dir}
	output := program(t, slices.Concat([]string{"bench"}, args, small)...)
	for _, phrase := range phrases {
		if !strings.Contains(output, phrase) {
			t.Errorf("%q is missing from\n%s", phrase, output)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); len(left) > 0 {
		t.Errorf("left behind %v", left)
	}
}

func TestSuite(t *testing.T) {
	t.Parallel()
	runBench(t, []string{"--events", "20000", "--queries", "10"}, "10 cold queries, 0 wrong", "all as sent")
}

func TestLimits(t *testing.T) {
	t.Parallel()
	output := program(t, "bench", "limits", "--scale", "0.005", "--max-time", "10m")
	if got := strings.Count(output, "bisect "); got != 2*len(bench.HardRooms()) {
		t.Errorf("%d verdicts in\n%s", got, output)
	}
}

// It plays against the clock, and so runs alone.
func TestWeek(t *testing.T) {
	dir := t.TempDir()
	output := program(t, "bench", "week", "--registry=false", "--days", "2", "--boards", "8", "--hour", "50ms", "--dir", dir, "--spools", dir)
	if strings.Count(output, " right, 0 wrong") != 2 {
		t.Error(output)
	}
}

// With a registry no brief skip is excused, so each refusal counts against the week's 99%.
func TestWeekWithARegistry(t *testing.T) {
	dir := t.TempDir()
	output := program(t, "bench", "week", "--names", "stable", "--days", "2", "--boards", "8", "--hour", "50ms", "--dir", dir, "--spools", dir)
	if !strings.Contains(output, " right, 0 wrong") || !strings.Contains(output, " 0 refused for a brief skip") {
		t.Error(output)
	}
}

func TestFailures(t *testing.T) {
	t.Parallel()
	runBench(t, []string{"failures"}, "paused", "refill when idle", "all as sent")
}
