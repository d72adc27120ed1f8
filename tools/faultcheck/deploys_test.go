package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// It needs what namespaces.sh does, and minutes of a whole machine.
func TestSplitsAreListedInTimeThroughDeploys(t *testing.T) {
	OpenBug(t, "skips-are-listed-late-through-deploys")
	bin := t.TempDir()
	Check(exec.CommandContext(t.Context(), "go", "build", "-o", bin, "../../cmd/splitpoint-lab", ".").Run())
	run := exec.CommandContext(t.Context(), "./namespaces.sh", filepath.Join(t.TempDir(), "results"),
		"--rooms=3000", "--servers=24", "--rate=3000", "--pages=100", "--healthy=100", "--seed=3801")
	run.Env, run.Stdout, run.Stderr = append(run.Environ(), "BIN="+bin, "SCHEDULE=deploys"), t.Output(), t.Output()
	Equal(t, "its outcome", run.Run(), nil)
}
