package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/launch"
)

func TestANodeThatCannotStoreAMapServesReadsAndThenMendsItself(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := start(t, launch.Options{Dir: dir})
	run(t, 0, events("r", "a", 10), "record", "--cluster", c.File)
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	file := filepath.Join(c.Nodes[0].Dir, "node.json")
	Check(os.Rename(file, file+".away"))
	Check(os.Mkdir(file, 0o700))
	run(t, 0, "", "admin", "issue", filepath.Join(dir, "alice.json"), "--role", "reader", "--cluster", filepath.Join(dir, "admin.json"))
	eventually(t, "the node says why it takes no writes", func() bool {
		out, _ := command(t, "status", "--cluster", c.File).Output()
		return strings.Contains(string(out), fmt.Sprint("storing map ", Must(cluster.Load(filepath.Join(dir, "admin.json"))).Map.Version, ":"))
	})
	c.Nodes[1].Kill()
	wantSaved(t, c.File, "r", 10)

	Check(os.Remove(file))
	Check(os.Rename(file+".away", file))
	run(t, 0, events("later", "a", 10), "record", "--cluster", c.File)
}

func TestAChangeSucceedsThoughAFileCannotBeRefreshed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start(t, launch.Options{Dir: dir, Nodes: 1})
	// The longest name that a file can have leaves none for its draft.
	admin, recorder := filepath.Join(dir, strings.Repeat("a", 255)), filepath.Join(dir, "recorder.json")
	Check(os.Rename(filepath.Join(dir, "admin.json"), admin))
	_ = os.Chown(recorder, 12345, 12345) // which only root can
	owner := func() uint32 { return Must(os.Stat(recorder)).Sys().(*syscall.Stat_t).Uid }
	before := owner()
	wantText(t, run(t, 0, "", "admin", "set", "--retention", "30d", "--cluster", admin), "720h")
	Equal(t, "the owner and the map of a refreshed file", []any{owner(), Must(cluster.Load(recorder)).Map.Retention}, []any{before, 720 * time.Hour})
}
