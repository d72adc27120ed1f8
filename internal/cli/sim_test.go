package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func runWithKV(t *testing.T, stdin string, args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	app := &cli.App{Stdin: strings.NewReader(stdin), Stdout: &out, Stderr: &errs, Reducer: kv.Reducer{}}
	code = app.Run(t.Context(), args)
	return code, out.String(), errs.String()
}

func TestSimPlantsWhatBisectFinds(t *testing.T) {
	for i, kind := range sim.Kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			folder, truthFile := filepath.Join(t.TempDir(), "capture"), filepath.Join(t.TempDir(), "truth.json")
			args := []string{"sim", "--events", "600", "--truth", truthFile, "--plant", string(kind) + "@300,on=c,key=k4,add",
				"--plant", "partition@100,on=a,for=1s", "--plant", "restart@50"}
			if kind == sim.Order {
				args[6] = "order@300"
			}
			direct := i%2 == 0
			if direct {
				args = append(args, "--local", folder)
			}
			code, lines, stderr := runWithKV(t, "", args...)
			if code == 0 && !direct {
				code, _, stderr = runWithKV(t, lines, "record", "--complete", "--local", folder)
			}
			if code != 0 {
				t.Fatalf("exit %d: %s", code, stderr)
			}
			var truth sim.Truth
			var report report.Report
			text, _ := os.ReadFile(truthFile)
			code, stdout, stderr := runWithKV(t, "", "bisect", "room", "--json", "--local", folder)
			if code != 1 || json.Unmarshal(text, &truth) != nil || json.Unmarshal([]byte(stdout), &report) != nil {
				t.Fatalf("exit %d: %s%s", code, stdout, stderr)
			}
			planted, found := truth.Splits[0], report.Culprit
			if at := found.Positions["c"]; string(found.Kind) != string(kind) || at != planted.Positions[2] && (kind != sim.Order || at != planted.WithPositions[2]) {
				t.Errorf("planted %+v, found %+v", planted, found)
			}
		})
	}
}

func TestSimRefusesWrongCalls(t *testing.T) {
	for call, want := range map[string]string{
		"--plant skipped":                   "WHAT@EVENT",
		"--plant typo@5":                    "not a kind of fault",
		"--plant skipped@5000":              "no event 5000",
		"--plant skipped@5,on=z":            "no such replica",
		"--plant skipped@5,colour=red":      `no option "colour"`,
		"--plant skipped@5,heal=soon":       "not a number",
		"--plant partition@5,for=ever":      "invalid duration",
		"--replicas 6":                      "1 to 5 replicas",
		"--rooms 0":                         "--rooms from 1",
		"--rate -1":                         "positive",
		"--cluster= --events 1":             "no source",
		"--rooms 50 --plant misapplied@999": "no event 999",
	} {
		if code, stdout, stderr := runWithKV(t, "", append([]string{"sim"}, strings.Fields(call)...)...); code != 2 || stdout != "" || !strings.Contains(stderr, want) {
			t.Errorf("sim %s: exit %d, %q; want %q", call, code, stderr, want)
		}
	}
}
