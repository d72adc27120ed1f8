package upgrade

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
)

func TestNewVolumesRefillFromTheFirstNodeFilesUnderALaterMap(t *testing.T) {
	f, nodes := startZones(t)
	folder := func(name string) string { return filepath.Join(f.dir, "c", name) }
	for _, name := range nodes {
		Check(os.WriteFile(filepath.Join(f.dir, name+".json"), Must(os.ReadFile(filepath.Join(folder(name), clusterdir.NodeFile))), 0o600))
	}
	loseVolumes := func(names ...string) {
		for _, name := range names {
			f.nodes[name].stop(syscall.SIGKILL)
			Check(os.RemoveAll(folder(name)))
		}
		f.awaitSaving()
		for _, name := range names {
			f.nodes[name] = f.spawn(f.command(f.now, "splitpoint", "node", "--dir", folder(name), "--from", name+".json"))
		}
		for _, name := range names {
			f.nodes[name].awaitReady()
		}
		f.awaitWhole()
		for _, name := range names {
			kept := Must(cluster.Load(filepath.Join(folder(name), clusterdir.NodeFile))).Map
			Equal(t, "the map that "+name+" keeps", kept.Version, f.connectAdmin().Map().Version)
		}
	}
	f.writers = []*writer{f.startWriter(f.old, "a"), f.startWriter(f.now, "b")}
	f.recordWhole(f.old, foundersRoom)
	f.awaitSaving()

	f.admin(f.now, 0, "at level 4", "upgrade")
	loseVolumes("a1", "a2")
	f.admin(f.now, 0, "", "drain", "c2")
	f.admin(f.now, 0, "", "remove", "c2")
	loseVolumes("b1", "b2")
	f.readBack()
}
