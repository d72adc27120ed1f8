package launch_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

// One recorder runs throughout, on the file from set-up, while every first node is retired.
func TestMembershipChangesUnderLoad(t *testing.T) {
	t.Parallel()
	const rooms = 12
	dir, addrs := t.TempDir(), Must(launch.FreeAddrs(3))
	c := start(t, launch.Options{Dir: dir})
	stale := filepath.Join(t.TempDir(), "stale.json")
	if err := os.WriteFile(stale, Must(os.ReadFile(c.File)), 0o600); err != nil {
		t.Fatal(err)
	}
	admin := func(wantExit int, args ...string) string {
		t.Helper()
		return run(t, wantExit, "", append([]string{"admin", "--cluster", filepath.Join(dir, "admin.json")}, args...)...)
	}
	startNode := func(name string, isNew bool) {
		t.Helper()
		if isNew {
			c.Nodes = append(c.Nodes, c.Node(name))
		}
		if err := c.Node(name).Restart(t.Context()); err != nil {
			t.Fatal(err)
		}
	}

	recorder := command(t, "record", "--complete", "--cluster", stale)
	var complaints bytes.Buffer
	recorder.Stderr = &complaints
	input := Must(recorder.StdinPipe())
	if err := recorder.Start(); err != nil {
		t.Fatal(err)
	}
	enough, written := make(chan struct{}), make(chan int, 1)
	go func() {
		defer input.Close()
		for pos := 1; ; pos++ {
			for room := range rooms {
				writeEvent(input, fmt.Sprint(room), "a", pos, pos)
			}
			select {
			case <-time.After(20 * time.Millisecond):
			case <-t.Context().Done():
				return
			case <-enough:
				written <- pos
				return
			}
		}
	}()

	wantText(t, admin(2, "add", "node-1="+addrs[0]), "already has")
	admin(0, "add", "node-4="+addrs[0])
	startNode("node-4", true)
	admin(0, "remove", "node-1")
	wantText(t, c.Node("node-1").Wait().Error(), "exit status 0")

	wantText(t, admin(2, "replace", "node-2="+addrs[1]), "isn't lost")
	c.Node("node-2").Kill()
	if err := os.RemoveAll(c.Node("node-2").Dir); err != nil {
		t.Fatal(err)
	}
	admin(0, "replace", "node-2="+addrs[1])
	startNode("node-2", false)
	admin(0, "add", "node-5="+addrs[2])
	startNode("node-5", true)
	run(t, 0, "", "status", "--wait", "--cluster", stale)

	c.Node("node-3").Kill()
	wantText(t, admin(2, "remove", "node-3"), "--lost")
	admin(0, "remove", "node-3", "--lost")

	close(enough)
	if err := recorder.Wait(); err != nil {
		t.Fatalf("%v: %s", err, &complaints)
	}
	count := <-written
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	c.Node("node-4").Kill()
	for room := range rooms {
		wantSaved(t, c.File, fmt.Sprint(room), count)
	}
}
