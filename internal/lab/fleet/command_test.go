package fleet_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cli/labcli"
	"example.com/splitpoint/internal/lab/fleet"
)

// The benchmark starts nodes and debuggers from its own program, so the test binary stands in for it.
const (
	asProgram         = "SPLITPOINT_FLEET_TEST_PROGRAM"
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

const pages, healthy = 28, 20

// liveASmallDay returns how often each grade was given, the wrong answers, the exit code and the text.
func liveASmallDay(t *testing.T, mode string, flags ...string) (grades map[fleet.Grade]int, wrongs []fleet.WrongAnswer, exit int, text string) {
	t.Helper()
	dir := t.TempDir()
	args := strings.Fields("bench fleet --json --rooms 60 --servers 12 --rate 100 --sick 2 --sick-for 6s --deploy 1m --session 8s --warm-up 2s --duration 10s")
	args = append(args, "--pages", fmt.Sprint(pages), "--healthy", fmt.Sprint(healthy), "--dir", dir, "--spools", dir)
	cmd := exec.CommandContext(t.Context(), os.Args[0], append(args, flags...)...)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stderr = append(os.Environ(), asProgram+"="+mode, "TMPDIR="+t.TempDir()), &stderr
	stdout, err := cmd.Output()
	var figures fleet.Figures
	if json.Unmarshal(stdout, &figures) != nil {
		t.Fatalf("no figures: %v\n%s", err, &stderr)
	}
	Equal(t, "left behind", len(Must(filepath.Glob(filepath.Join(dir, "*")))), 0)
	grades = map[fleet.Grade]int{}
	for _, row := range figures.Rows {
		for grade, count := range row.Grades {
			grades[grade] += count
		}
	}
	return grades, figures.Wrongs, cmd.ProcessState.ExitCode(), stderr.String()
}

// How many are refused depends on the machine's speed, so this asks only that not all are.
func TestADayHasNoWrongAnswer(t *testing.T) {
	t.Parallel()
	missed := Must(os.MkdirTemp("", "splitpoint-missed-")) // a day's timing never repeats, so a failure keeps it
	if grades, _, exit, text := liveASmallDay(t, honest, "--export-missed", missed); exit != 0 || grades[fleet.Right] == 0 {
		t.Fatalf("exit code %d; the misses are in %s\n%s", exit, missed, text)
	}
	Check(os.RemoveAll(missed))
}

func TestAProgramThatAlwaysAgreesFailsTheDay(t *testing.T) {
	t.Parallel()
	grades, wrongs, exit, text := liveASmallDay(t, agreeable, "--program", os.Args[0], "--sick", "0")
	const questionsOfAPage = 4                                              // in three forms, and once afterwards
	if exit != 2 || grades[fleet.Wrong] != questionsOfAPage*pages+healthy { // it compares no log either
		t.Errorf("exit code %d\n%s", exit, text)
	}
	Equal(t, "listed as wrong", len(wrongs), grades[fleet.Wrong])
	wrongs = slices.DeleteFunc(wrongs, func(a fleet.WrongAnswer) bool { return a.KeptIn == "" })
	if len(wrongs) == 0 {
		t.Fatalf("no wrong answer was kept\n%s", text)
	}
	for _, a := range wrongs {
		var kept struct {
			Args        []string
			Said, Truth struct{ Room string }
			NoExport    string `json:"no_export"`
		}
		Check(json.Unmarshal(Must(os.ReadFile(a.KeptIn)), &kept))
		_, unexported := os.Stat(strings.TrimSuffix(a.KeptIn, ".json") + ".split")
		if !slices.Equal(kept.Args, a.Args) || kept.Said.Room != a.Room || kept.Truth.Room != a.Room || unexported != nil && kept.NoExport == "" {
			t.Errorf("%s has %+v, and of its export: %v", a.KeptIn, kept, unexported)
		}
	}
}
