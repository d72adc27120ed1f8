package bench_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/lab/bench"
)

func startCluster(t *testing.T, sweepers int) (file string) {
	t.Helper()
	running := expect.Must(launch.Start(t.Context(), launch.Options{Dir: t.TempDir(), Nodes: 3, Sweepers: sweepers}))
	t.Cleanup(func() { running.Stop() })
	return running.File
}

func recordRoom(t *testing.T, cluster, room string, flags ...string) (truth string) {
	t.Helper()
	truth = filepath.Join(t.TempDir(), "truth.json")
	program(t, append([]string{"bench", "room", room, "--cluster", cluster, "--events", "10000", "--truth", truth}, flags...)...)
	return truth
}

// failingProgram returns what a run printed that has to fail.
func failingProgram(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), os.Args[0], args...).CombinedOutput()
	if err == nil {
		t.Fatalf("it passed:\n%s", output)
	}
	return string(output)
}

func surveyArgs(cluster, truth string, flags ...string) []string {
	return append([]string{"bench", "verdicts", "--cluster", cluster, "--truth", truth, "--queries", "1", "--each", "1", "--max-time", "0"}, flags...)
}

// awaitListing waits until a sweeper is at work, and lists the room's first split.
func awaitListing(t *testing.T, cluster, room string) {
	t.Helper()
	for {
		output, err := exec.CommandContext(t.Context(), os.Args[0], "splits", room, "--json", "--cluster", cluster).Output()
		if err == nil && bytes.Contains(output, []byte(`"planted-0"`)) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestEveryKindIsAskedAndAnswered(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	truth := recordRoom(t, cluster, "big")
	awaitListing(t, cluster, "big")
	output := program(t, surveyArgs(cluster, truth, "--reducers", "go")...)
	for _, kind := range bench.Kinds()[1:] {
		if !strings.Contains(output, " "+kind+" (1)") {
			t.Errorf("%s wasn't asked:\n%s", kind, output)
		}
	}
	throughCommand := surveyArgs(cluster, truth, "--reducers", "command", "--kinds", "hash-around")
	program(t, throughCommand...)
	failingProgram(t, append(throughCommand, "--reducer-cmd", "false")...)
}

func TestWrongAndLateAnswersAreMisses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 0)
	truth := recordRoom(t, cluster, "big")
	late := failingProgram(t, surveyArgs(cluster, truth, "--kinds", "state", "--each", "5", "--max-time", "1ns")...)
	if !strings.Contains(late, "state: 3 stopped at 1ns, and 2 more not asked") {
		t.Error(late)
	}

	// Another room's answers are put to this one's truth.
	recordRoom(t, cluster, "other", "--seed", "2", "--shape", "healthy", "--replicas", "4")
	text := bytes.Replace(expect.Must(os.ReadFile(truth)), []byte(`"big"`), []byte(`"other"`), 1)
	expect.Check(os.WriteFile(truth, text, 0o600))
	output := failingProgram(t, surveyArgs(cluster, truth, "--reducers", "go")...)
	output += failingProgram(t, surveyArgs(cluster, truth, "--reducers", "go", "--kinds", "diff*", "--each", "6")...) // some pairs are equal in both
	for _, kind := range bench.Kinds()[1:] {
		alikeInAnyRoom := slices.Contains([]string{"hash-nowhere", "state-absent"}, kind)
		if !alikeInAnyRoom && !strings.Contains(output, "\n"+kind+": 0 late, ") {
			t.Errorf("%s passed", kind)
		}
	}
	if t.Failed() {
		t.Log(output)
	}
}

func TestARoomWithEveryFeatureIsRecordedAndAnswered(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 0)
	truth := recordRoom(t, cluster, "big", "--with", "all", "--replicas", "5", "--shape", "long-partition")
	if output := program(t, surveyArgs(cluster, truth, "--kinds", "state,diff-key,replay,cat-all,replicas")...); strings.Contains(output, "(0)") {
		t.Error(output)
	}
}

func TestARoomThatIsWrittenStraightToAFileIsSoundAndAnswered(t *testing.T) {
	t.Parallel()
	file, truth := filepath.Join(t.TempDir(), "big.split"), filepath.Join(t.TempDir(), "truth.json")
	program(t, "bench", "room", "big", "--out", file, "--events", "10000", "--with", "moves,checks", "--truth", truth)
	program(t, "verify", "big", "--local", file)
	output := program(t, "bench", "verdicts", "--local", file, "--truth", truth, "--kinds", "whole,state", "--each", "1", "--reducers", "go", "--max-time", "0")
	if strings.Contains(output, "(0)") {
		t.Error(output)
	}
}
