package launch_test

import (
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
)

func pidIn(dir string) int {
	return Must(strconv.Atoi(strings.TrimSpace(string(Must(os.ReadFile(filepath.Join(dir, "pid")))))))
}

func terminate(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	_ = cmd.Process.Signal(syscall.SIGTERM)
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%q: %v", cmd.Args, err)
	}
}

func TestUpAndNodeKeepTheirPromises(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a [cluster]")
	file := filepath.Join(dir, "cluster.json")
	node := func(i int) string { return filepath.Join(dir, "node-"+strconv.Itoa(i)) }
	wantText(t, run(t, 2, "", "up", "--dir", dir, "--build-cmd", "nope"), "want BUILD=COMMAND")
	up := serve(t, "up", "--dir", dir, "--nodes", "3")
	run(t, 0, events("r", "a", 20), "record", "--cluster", file)

	if err := syscall.Kill(pidIn(node(2)), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	eventually(t, "node 2 is gone", func() bool { return !clusterdir.InUse(node(2)) })
	if err := os.RemoveAll(filepath.Join(node(2), "data")); err != nil {
		t.Fatal(err)
	}
	second := serve(t, "node", "--dir", node(2))
	if pidIn(node(2)) != second.Process.Pid {
		t.Fatal("node didn't rewrite its pid")
	}

	// SIGTERM stops what up started, paused or not, and nothing else.
	_ = syscall.Kill(pidIn(node(1)), syscall.SIGSTOP)
	terminate(t, up)
	for _, stopped := range []string{node(1), node(3), filepath.Join(dir, "sweeper-1")} {
		if clusterdir.InUse(stopped) {
			t.Fatalf("%s still runs", stopped)
		}
	}
	wantText(t, run(t, 2, "", "up", "--dir", dir, "--retention", "30d"), "retention of 168h")

	// Node 2 already runs, and node 3 can't start.
	squatter := Must(net.Listen("tcp", Must(cluster.Load(file)).Map.Nodes[2].Addr))
	defer squatter.Close()
	up = serve(t, "up", "--dir", dir, "--nodes", "3", "--no-sweeper")
	squatter.Close()
	wantSaved(t, file, "r", 20)
	wantText(t, run(t, 3, "", "splits", "--cluster", file), "No sweeper")
	terminate(t, up)
	if pidIn(node(2)) != second.Process.Pid || !clusterdir.InUse(node(2)) {
		t.Fatal("up disturbed a node that it didn't start")
	}
	terminate(t, second)

	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if info := Must(entry.Info()); info.Mode().Perm()&0o077 != 0 && info.Size() > 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return nil
	})
}

func TestInitAndCredentials(t *testing.T) {
	t.Parallel()
	dir, addrs := t.TempDir(), Must(launch.FreeAddrs(2))
	in := func(name string) string { return filepath.Join(dir, name) }
	setUp := []string{"init", "--dir", dir, "a=" + addrs[0] + "@east", "b=" + addrs[1] + "@west"}
	run(t, 0, "", setUp...)
	wantText(t, run(t, 2, "", setUp...), "already holds a cluster")
	wantText(t, run(t, 2, "", "node", "--dir", dir), "no node's folder")
	start(t, launch.Options{Dir: dir})

	run(t, 0, events("r", "a", 3), "record", "--cluster", in("recorder.json"))
	wantSaved(t, in("reader.json"), "r", 3)
	wantText(t, run(t, 2, "", "cat", "r", "a", "--cluster", in("recorder.json")), "permission denied")
	wantText(t, run(t, 2, events("s", "a", 1), "record", "--cluster", in("reader.json")), "record")
	wantText(t, run(t, 2, "", "sweeper", "--cluster", in("cluster.json")), "sweeper.json")
	wantText(t, run(t, 2, "", "admin", "set", "--retention", "1h", "--cluster", in("cluster.json")), "admin.json")
	wantText(t, run(t, 2, "", "admin", "set", "--retention", "3m", "--cluster", in("admin.json")), "--delete-older")
	wantText(t, run(t, 0, "", "admin", "set", "--retention", "3d", "--delete-older", "--cluster", in("admin.json")), "72h")

	run(t, 0, "", "admin", "issue", in("alice.json"), "--role", "reader", "--cluster", in("admin.json"))
	wantSaved(t, in("alice.json"), "r", 3)
	run(t, 0, "", "admin", "revoke", in("alice.json"), "--cluster", in("admin.json"))
	wantText(t, run(t, 2, "", "splits", "--cluster", in("alice.json")), "revoked")
	wantSaved(t, in("reader.json"), "r", 3)
}

func TestAnAddressIsPickedOnceThoughNothingListensThere(t *testing.T) {
	addrs := append(Must(launch.FreeAddrs(400)), Must(launch.FreeAddrs(400))...) // by chance, eight would repeat
	slices.Sort(addrs)
	Equal(t, "different addresses", len(slices.Compact(addrs)), 800)
}
