package launch_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

func TestNodesHealWithNoAuthorityAndUndoThatOnAReturn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c, adminFile := start(t, launch.Options{Dir: dir, Nodes: 4}), filepath.Join(dir, "admin.json")
	wantText(t, run(t, 0, "", "status", "--wait", "--json", "--cluster", c.File), `"healings_left"`)
	run(t, 0, events("r", "a", 10), "record", "--cluster", c.File)
	wantText(t, run(t, 0, "", "admin", "set", "--heal-after", "10s", "--cluster", adminFile), "silent for 10s")
	Check(os.Remove(adminFile))

	c.Node("node-1").Kill()
	eventually(t, "status says that its rooms are taken over", func() bool {
		out, _ := command(t, "status", "--cluster", c.File).Output() // it exits 3
		return strings.Contains(string(out), "node-1: fell silent")
	})
	Check(c.Node("node-1").Restart(t.Context()))
	status := run(t, 0, "", "status", "--wait", "--cluster", c.File)
	Equal(t, "active nodes in\n"+status, strings.Count(status, " active "), 4)
	wantSaved(t, c.File, "r", 10)
}
