// Package expect keeps tests short. They import it with a dot.
package expect

import (
	"os"
	"reflect"
	"testing"
)

// Check panics at an error. Unlike a call of Fatal, that works on any goroutine.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// Must is Check for a call that also returns a value.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

// Equal ends the test unless two values are deeply equal.
func Equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

// OpenBug marks a test as expected to fail: it asks for the right behaviour where the bug of that
// name in journal/bugs is still open. It runs only with SPLITPOINT_OPEN_BUGS=1 in the environment.
func OpenBug(t *testing.T, name string) {
	t.Helper()
	if !ShowsOpenBugs() {
		t.Skipf("expected to fail: journal/bugs/%s.md", name)
	}
}

// ShowsOpenBugs reports whether tests are to fail on the bugs that are known to be open.
func ShowsOpenBugs() bool { return os.Getenv("SPLITPOINT_OPEN_BUGS") == "1" }

// NotInstalled ends a test that needs a program which isn't installed. It is skipped, but in CI it fails.
func NotInstalled(t *testing.T, program string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("%s isn't installed", program)
	}
	t.Skipf("%s isn't installed", program)
}
