package launch_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

// These tests run real processes: with this set, the test binary is the splitpoint program.
const envProgram = "SPLITPOINT_TEST_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(envProgram) != "" {
		splitpoint.Main(touchyReducer{})
	}
	os.Setenv(envProgram, "1")
	os.Unsetenv(launch.WebhookVariable)
	os.Exit(m.Run())
}

// patience only turns a hang into a failure.
const patience = 2 * time.Minute

func command(t *testing.T, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, os.Args[0], args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 15 * time.Second
	return cmd
}

// run returns standard output, or standard error where it wants a failure.
func run(t *testing.T, wantExit int, input string, args ...string) string {
	t.Helper()
	cmd := command(t, args...)
	var stdout, stderr bytes.Buffer
	file := filepath.Join(t.TempDir(), "input") // which record takes as complete
	Check(os.WriteFile(file, []byte(input), 0o600))
	stdin := Must(os.Open(file))
	defer stdin.Close()
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != wantExit {
		t.Fatalf("%q: %v, want exit status %d\n%s", args, err, wantExit, &stderr)
	}
	if wantExit != 0 {
		return stderr.String()
	}
	return stdout.String()
}

// serve starts a command, and waits for its "ready".
func serve(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	cmd := command(t, args...)
	cmd.Stderr = t.Output()
	stdout := Must(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("%q printed %q: %v", args, line, err)
	}
	return cmd
}

func start(t *testing.T, options launch.Options) *launch.Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := launch.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return c
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for begun := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(begun) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func wantText(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Fatalf("got %q, want it to say %q", got, want)
	}
}

// writeEvent writes the pos'th "add 1" of a replica, which got count for it.
func writeEvent(w io.Writer, room, replica string, pos, count int) {
	before := "null"
	if pos > 1 {
		before = fmt.Sprintf(`{"count":%d}`, pos-1)
	}
	fmt.Fprintf(w, `{"room":%q,"replica":%q,"pos":%d,"id":"a:%[3]d","parents":[],"payload":{"op":"add","key":"k","n":1},"before":{"k":%s},"after":{"k":{"count":%d}}}`+"\n",
		room, replica, pos, before, count)
}

func events(room, replica string, count int) string {
	var lines strings.Builder
	for pos := 1; pos <= count; pos++ {
		writeEvent(&lines, room, replica, pos, pos)
	}
	return lines.String()
}

func wantSaved(t *testing.T, file, room string, count int) {
	t.Helper()
	if got := strings.Count(run(t, 0, "", "cat", room, "a", "--cluster", file), "\n"); got != count {
		t.Fatalf("room %s has %d events, want %d", room, got, count)
	}
}
