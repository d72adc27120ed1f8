package clusterdir_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
)

func TestASeedFillsOnlyAFolderWithNoCredential(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, dir := range []string{"ours", "theirs"} {
		Check(clusterdir.Create(dir, &cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: "a.example:1"}, {Name: "b", Addr: "b.example:1"}}}))
	}
	const folder, seed = "volume/node", "ours/a/node.json"
	file := filepath.Join(folder, clusterdir.NodeFile)
	Check(clusterdir.SeedNode(folder, seed))
	Equal(t, "the new file", Must(os.ReadFile(file)), Must(os.ReadFile(seed)))

	changed := append(Must(os.ReadFile(file)), '\n')
	Check(os.WriteFile(file, changed, 0o600))
	Check(clusterdir.SeedNode(folder, seed))
	for other, want := range map[string]string{
		"theirs/a/node.json": "another cluster",
		"ours/b/node.json":   "belongs to node a",
		"ours/admin.json":    "no node's credential",
		"missing.json":       "missing.json",
	} {
		err := clusterdir.SeedNode(folder, other)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("from %s: got %v, want %q", other, err, want)
		}
	}
	Equal(t, "the node's own file", Must(os.ReadFile(file)), changed)
}
