package acceptance

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/splitpoint"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/reducer/kv"
)

// TestMain puts this binary on the PATH as splitpoint, with cmd/splitpoint's main.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"splitpoint": func() { splitpoint.Main(kv.Reducer{}) }})
}

func TestScripts(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("EXAMPLES", Must(filepath.Abs("../../../docs/examples")))
			env.Setenv("TESTDATA", Must(filepath.Abs("testdata")))
			env.Setenv("HOME", env.WorkDir)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
	})
}

// The credentials in these files are of clusters that were deleted as soon as the fixtures were written.
func TestAClusterFileOfEachVersion(t *testing.T) {
	for _, version := range []string{"v1", "v2", "v3", "v4", "v5", "v6", "v7", "v8", "v9", "v10", "v11"} {
		config := Must(cluster.Load("testdata/" + version + "/reader.json"))
		Equal(t, "role", config.Role, cluster.RoleReader)
		Equal(t, "node", config.Map.Nodes[0].Name, "node-1")
		Equal(t, "retention", config.Map.Retention, 7*24*time.Hour)
	}
}

// The file is that of the first among 4,097 credentials that were revoked, and its map lists none of them.
func TestAMapThatHasForgottenItsRevocations(t *testing.T) {
	config := Must(cluster.Load("testdata/v5/forgotten.json"))
	Equal(t, "listed and revoked", []any{len(config.Map.Revoked), config.Map.Revokes(config.ID)}, []any{0, true})
}

// exits runs a program and wants an exact exit code: exits CODE PROGRAM ARGS...
func exits(ts *testscript.TestScript, negated bool, args []string) {
	if negated || len(args) < 2 {
		ts.Fatalf("usage: exits CODE PROGRAM ARGS...")
	}
	code := 0
	var exit *exec.ExitError
	if err := ts.Exec(args[1], args[2:]...); errors.As(err, &exit) {
		code = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}
