package acceptance

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

var fence = regexp.MustCompile("(?ms)^```(\\w*)(?: file=(\\S+))?\n(.*?)^```$")

// TestDocuments follows each document in one shell, in a folder that has
// docs/examples. A fence with file=NAME is written there. In a console fence,
// "$ " starts a command and the rest is its output, where ... stands for any text.
func TestDocuments(t *testing.T) {
	t.Parallel()
	for name, needs := range map[string][]string{
		"runbook.md":   {"bash", "python3"},
		"../README.md": {"bash"},
		"commands.md":  {"bash"},
		"mending.md":   {"bash", "python3"},
		"recipes.md":   {"bash", "python3"},
		"../internal/lab/acceptance/recipes_test.md": {"bash", "python3"},
		"integration.md": {"bash", "python3", "go"},
	} {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			for _, program := range needs {
				if _, err := exec.LookPath(program); err != nil {
					t.Skip(err)
				}
			}
			dir := t.TempDir()
			Check(os.CopyFS(filepath.Join(dir, "docs", "examples"), os.DirFS("../../../docs/examples")))
			exchanges := prepare(t, name, dir)
			for i, got := range converse(t, dir, exchanges) {
				pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(exchanges[i].output)), `\.\.\.`, ".*")
				if !regexp.MustCompile(`(?s)^` + pattern + `$`).MatchString(strings.TrimSpace(got)) {
					t.Errorf("$ %s\n%s\nbut the document has\n%s", exchanges[i].command, got, exchanges[i].output)
				}
			}
		})
	}
}

type exchange struct{ command, output string }

// prepare writes a document's files, and returns its commands.
func prepare(t *testing.T, name, dir string) (exchanges []exchange) {
	text, err := os.ReadFile(filepath.Join("../../../docs", name))
	Check(err)
	for _, block := range fence.FindAllStringSubmatch(string(text), -1) {
		language, file, body := block[1], block[2], block[3]
		if file != "" {
			Check(os.MkdirAll(filepath.Dir(filepath.Join(dir, file)), 0o700))
			Check(os.WriteFile(filepath.Join(dir, file), []byte(body), 0o600))
		}
		if language != "console" {
			continue
		}
		for _, part := range strings.Split("\n"+body, "\n$ ")[1:] {
			command, output, _ := strings.Cut(part, "\n")
			exchanges = append(exchanges, exchange{command, output})
		}
	}
	if len(exchanges) == 0 {
		t.Fatal("the document has no commands")
	}
	return exchanges
}

// glimpse is what only a busy machine brings out: bisect's first sight once it has waited a tenth of a second,
// and the advice for a reducer command that is so slow to start that it seems not to flush.
var glimpse = regexp.MustCompile(`(?m)^(so far, unless what is on its way clears it: |note: ".*" answers only when its input ends).*\n`)

// converse runs the commands, and returns what each printed on either stream.
func converse(t *testing.T, dir string, exchanges []exchange) []string {
	const separator = "\036"
	script := "trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT\n"
	for _, e := range exchanges {
		script += e.command + "\nstatus=$?; printf '" + separator + "'; (exit $status)\n"
	}
	var output bytes.Buffer
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	shell.Dir, shell.Stdout, shell.Stderr = dir, &output, &output
	shell.Cancel = func() error { return shell.Process.Signal(syscall.SIGTERM) }
	shell.Env = append(os.Environ(), "SPLITPOINT_CLUSTER=", "SPLITPOINT_LOCAL=", "SPLITPOINT_REDUCER=", "SPLITPOINT_WEBHOOK=", "XDG_STATE_HOME="+filepath.Join(dir, "state"),
		"CHECKOUT="+Must(filepath.Abs("../../..")), "GOWORK=off")
	_ = shell.Run() // the document shows the exit codes that matter
	outputs := strings.Split(output.String(), separator)
	for i := range outputs {
		outputs[i] = glimpse.ReplaceAllString(outputs[i], "")
	}
	if len(outputs) <= len(exchanges) {
		t.Fatalf("the shell ended early:\n%s", &output)
	}
	return outputs[:len(exchanges)]
}
