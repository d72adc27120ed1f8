package launch_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
)

func TestADeniedCredentialIsNoOutage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start(t, launch.Options{Dir: dir, Nodes: 1})
	for _, args := range [][]string{{"status"}, {"status", "--wait"}, {"verify"}, {"seal", "--silent-for", "1h", "--dry-run"}} {
		wantText(t, run(t, 2, "", append(args, "--cluster", filepath.Join(dir, "recorder.json"))...), "permission denied")
	}
}

func TestVerifyPassesNoNodeThatHasYetToRefill(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir()})
	run(t, 0, events("r", "a", 3), "record", "--cluster", c.File)
	c.Nodes[0].Stop()
	c.Nodes[1].Stop()
	Check(os.RemoveAll(filepath.Join(c.Nodes[0].Dir, clusterdir.DataDir)))
	Check(c.Nodes[0].Start())
	eventually(t, "verify names what it lacks", func() bool {
		out, _ := command(t, "verify", "--cluster", c.File).Output()
		return bytes.Contains(out, []byte("the copies that it has yet to fetch"))
	})
}

func TestVerifyPassesNoNodeThatCannotCompareItself(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir()})
	c.Nodes[2].Stop()
	out, _ := command(t, "verify", "--cluster", c.File).Output()
	wantText(t, string(out), "whether it lacks copies from")
}

func TestANodeWhoseModesHaveChangedDoesWithoutAPeer(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir()})
	run(t, 0, events("r", "a", 3), "record", "--cluster", c.File)
	node := c.Nodes[0]
	c.Nodes[2].Stop()
	node.Stop()
	for took := time.Hour; took > time.Second/2; { // on a busy machine, until the files are changed together
		began := time.Now()
		Check(exec.Command("chmod", "-R", "g+rwX", node.Dir).Run())
		took = time.Since(began)
	}
	time.Sleep(2 * time.Second)
	Check(node.Start())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	Equal(t, "the wait for the node", node.WaitReady(ctx), nil)
	mode := func(name string) os.FileMode { return Must(os.Stat(filepath.Join(node.Dir, name))).Mode() }
	Equal(t, "the mode that a second run finds", mode("data/owner"), mode("data.wear"))
	wantSaved(t, c.File, "r", 3)
}

func TestANodeWhoseFileGoesBackKeepsItsNewestMap(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	node := start(t, launch.Options{Dir: dir, Nodes: 1}).Nodes[0]
	file := filepath.Join(node.Dir, clusterdir.NodeFile)
	first := Must(os.ReadFile(file))
	run(t, 0, "", "admin", "set", "--retention", "30d", "--cluster", filepath.Join(dir, "admin.json"))
	node.Stop()
	Check(os.WriteFile(file, first, 0o600))
	Check(node.Start())
	Check(node.WaitReady(t.Context()))
	Equal(t, "its retention", Must(cluster.Load(file)).Map.Retention, 30*24*time.Hour)
}

func TestVerifyChecksANodeThatIsNewerThanItsFile(t *testing.T) {
	t.Parallel()
	dir, stale := t.TempDir(), filepath.Join(t.TempDir(), "stale.json")
	c := start(t, launch.Options{Dir: dir})
	first := Must(os.ReadFile(c.File))
	run(t, 0, "", "admin", "add", "node-4="+Must(launch.FreeAddrs(1))[0], "--cluster", filepath.Join(dir, "admin.json"))
	c.Nodes = append(c.Nodes, c.Node("node-4"))
	Check(c.Nodes[3].Restart(t.Context()))
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	Check(os.WriteFile(stale, first, 0o600))
	wantText(t, run(t, 0, "", "verify", "--cluster", stale), "node-4: ")
	c.Nodes[3].Stop()
	run(t, 3, "", "verify", "--cluster", stale)
}
