package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
)

func TestALostZoneIsReplacedAfterAPowerCut(t *testing.T) {
	t.Parallel()
	dir, addrs := t.TempDir(), Must(launch.FreeAddrs(8))
	args := []string{"init", "--dir", dir}
	for i, addr := range addrs[:6] {
		args = append(args, fmt.Sprintf("n%d=%s@zone-%d", i, addr, i/2))
	}
	run(t, 0, "", args...)
	c, admin := start(t, launch.Options{Dir: dir}), filepath.Join(dir, clusterdir.AdminFile)
	run(t, 0, events("r", "a", 10), "record", "--complete", "--cluster", c.File)
	for _, node := range c.Nodes {
		node.Kill()
		memory := Must(clusterdir.OpenMemory(node.Dir, Must(cluster.Load(filepath.Join(node.Dir, clusterdir.NodeFile)))))
		Check(os.Remove(memory.Name()))
		Check(memory.Close())
		Check(os.Remove(filepath.Join(node.Dir, clusterdir.MetricsFile)))
	}
	for _, node := range c.Nodes[2:] {
		Check(node.Start())
	}
	for _, node := range c.Nodes[2:] {
		eventually(t, "the node listens", func() bool { _, err := os.Stat(filepath.Join(node.Dir, clusterdir.MetricsFile)); return err == nil })
	}
	for _, node := range c.Nodes[:2] {
		Check(os.RemoveAll(node.Dir))
	}
	wantText(t, run(t, 2, "", "admin", "replace", "n0="+addrs[6], "n0="+addrs[7], "--cluster", admin), "named twice")
	run(t, 0, "", "admin", "replace", "n0="+addrs[6], "n1="+addrs[7], "--cluster", admin)
	for _, node := range c.Nodes[:2] {
		Check(node.Start())
	}
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	wantSaved(t, c.File, "r", 10)
}
