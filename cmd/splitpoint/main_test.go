package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestMain lets the test binary stand in for the program, also when it starts itself again.
func TestMain(m *testing.M) {
	if os.Getenv("SPLITPOINT_TEST_MAIN") != "" {
		main()
	}
	os.Exit(m.Run())
}

func TestDemoNamesItsCulpritAndCleansUp(t *testing.T) {
	temp := t.TempDir()
	demo := exec.CommandContext(t.Context(), os.Args[0], "demo", "--seed", "1")
	demo.Env = append(os.Environ(), "SPLITPOINT_TEST_MAIN=1", "TMPDIR="+temp)
	out, err := demo.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "Killing node-1") || !strings.Contains(string(out), "found:   misapplied event") {
		t.Errorf("%v:\n%s", err, out)
	}
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("it leaves %v behind", left)
	}
}
