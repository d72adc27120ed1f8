// Package install_test checks the Helm chart and the Grafana dashboard in deploy/ against real processes.
package install_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/splitpoint"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/reducer/kv"
)

const (
	root = "../../../"
	// With envProgram set, the test binary is the splitpoint program.
	envProgram = "SPLITPOINT_TEST_PROGRAM"
	// patience only turns a hang into a failure.
	patience = 2 * time.Minute
)

var program = Must(os.Executable())

func TestMain(m *testing.M) {
	if os.Getenv(envProgram) != "" {
		splitpoint.Main(kv.Reducer{})
	}
	os.Setenv(envProgram, "1")
	os.Unsetenv(launch.WebhookVariable)
	os.Exit(m.Run())
}

// installed skips a test without a program that .ci/run installs.
func installed(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skip(err)
	}
	return path
}

// output runs a command that must succeed.
func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", cmd, err, stdout, &stderr)
	}
	return string(stdout)
}

// background runs a command until it is killed or the test ends. A test that fails shows its log.
func background(t *testing.T, cmd *exec.Cmd) (kill func()) {
	var log bytes.Buffer
	cmd.Stderr = &log
	Check(cmd.Start())
	kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	t.Cleanup(func() {
		kill()
		if t.Failed() {
			t.Logf("%s:\n%s", cmd, &log)
		}
	})
	return kill
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// get fails at any status but 200. The token is optional.
func get(client *http.Client, url, token string) ([]byte, error) {
	request := Must(http.NewRequest(http.MethodGet, url, nil))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return body, err
}

func record(t *testing.T, clusterFile string, lines io.Reader) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program, "record", "--cluster", clusterFile, "--spool", filepath.Join(t.TempDir(), "spool"))
	cmd.Stdin = lines
	return cmd
}

// recordIncident saves the README's example, in which doc-42 splits at a:4, and doc-44 splits too.
func recordIncident(t *testing.T, clusterFile string) {
	output(t, record(t, clusterFile, bytes.NewReader(Must(os.ReadFile(root+"docs/examples/incident.jsonl")))))
}
