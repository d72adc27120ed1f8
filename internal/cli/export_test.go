package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// exportFixture writes a room of 400 events in which b misapplies the 200th, and c's recorder went silent.
func exportFixture(t *testing.T) string {
	logs, truth, err := sim.Generate(sim.Config{Events: 400, Rate: 1, Faults: []sim.Fault{{Kind: sim.Misapplied, Event: 200, Replicas: []int{1}, Key: "own"}}})
	if err != nil {
		t.Fatal(err)
	}
	src := &memory.Source{Interval: 16}
	for i, log := range logs {
		if err := src.Append("r", truth.Replicas[i], log...); err != nil {
			t.Fatal(err)
		}
	}
	src.SetTail("r", "c", source.Silent)
	head, _ := src.Head(t.Context(), "r")
	path := filepath.Join(t.TempDir(), "room")
	if _, err := archive.Write(t.Context(), path, src, archive.Plan{Room: "r", Head: head}); err != nil {
		t.Fatal(err)
	}
	return path
}

func runForExport(t *testing.T, args ...string) (code int, output string) {
	var out bytes.Buffer
	code = (&App{Stdout: &out, Stderr: &out, Reducer: kv.Reducer{}}).Run(t.Context(), args)
	return code, out.String()
}

func TestExportKeepsItsBounds(t *testing.T) {
	from := exportFixture(t)
	for _, c := range []struct {
		bounds       string
		expired, end history.Pos // of replica c
		tail         source.Tail
		verdict      int
	}{
		{"", 0, 400, source.Silent, 3},
		{"--until c:400", 0, 400, source.Silent, 1},
		{"--until c:150", 0, 151, source.Excerpt, 0},
		{"--since c:100 --until c:300", 96, 301, source.Excerpt, 1},
		{"--since c:250 --until c:300", 240, 301, source.Excerpt, 3},
		{"--until 2030-01-01T00:00:00Z", 0, 400, source.Silent, 3},
	} {
		out := filepath.Join(t.TempDir(), "out")
		if code, output := runForExport(t, append([]string{"export", "r", "--local", from, "--out", out}, strings.Fields(c.bounds)...)...); code != 0 {
			t.Fatalf("%q: exit %d: %s", c.bounds, code, output)
		}
		file, err := archive.Open(t.Context(), out, nil)
		if err != nil {
			t.Fatal(err)
		}
		head, _ := file.Head(t.Context(), "r")
		file.Close()
		if log := head.Logs[2]; log.Expired != c.expired || log.End != c.end || log.Tail != c.tail {
			t.Errorf("%q: the log is %+v", c.bounds, log)
		}
		if code, output := runForExport(t, "bisect", "r", "--local", out); code != c.verdict {
			t.Errorf("%q: bisect exits %d, want %d: %s", c.bounds, code, c.verdict, output)
		}
	}
}

func TestExportRejectsWrongCalls(t *testing.T) {
	from, out := exportFixture(t), filepath.Join(t.TempDir(), "out")
	for _, args := range [][]string{
		{"r"}, {"r", "--out", from}, {"r", "--out", t.TempDir()}, {"other", "--out", out},
		{"r", "--out", out, "--since", "z:1"}, {"r", "--out", out, "--since", "a:9", "--until", "a:8"},
	} {
		if code, output := runForExport(t, append([]string{"export", "--local", from}, args...)...); code != 2 {
			t.Errorf("%q: exit %d: %s", args, code, output)
		}
	}
	for _, flag := range []string{"--since", "--until"} {
		if code, output := runForExport(t, "export", "r", "--local", from, "--out", out, flag, "c:405"); code != 3 || !strings.Contains(output, "401-405") {
			t.Errorf("%s past the end: exit %d: %s", flag, code, output)
		}
	}
	if _, err := os.Stat(out); err == nil {
		t.Error("a wrong call wrote a file")
	}
}

func TestDamagedExportGivesNoVerdict(t *testing.T) {
	path := exportFixture(t)
	whole, _ := os.ReadFile(path)
	flipped := bytes.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for reason, content := range map[string][]byte{"chain": flipped, "gap": whole[:len(whole)/2]} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		code, output := runForExport(t, "bisect", "r", "a", "b", "--until", "a:5", "--json", "--local", path)
		if code != 3 || !strings.Contains(output, `"reason":"`+reason+`"`) {
			t.Errorf("want a refusal for %s, got exit %d: %s", reason, code, output)
		}
	}
}
