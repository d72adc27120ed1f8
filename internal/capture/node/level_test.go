package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire/wiretest"
)

func TestTheFolderHasALevelOnItsDiskBeforeTheNodeSeesIt(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		m, fs := r.admin.Map, vfs.NewCrashableMem()
		mapAt := func(level cluster.Level) *cluster.Map {
			m = m.Next()
			m.Level = level
			Check(r.admin.Authority.Sign(m))
			return m
		}
		versionAfterAPowerCut := func() int {
			index := Must(pebble.Open("data/index", &pebble.Options{FS: fs.CrashClone(vfs.CrashCloneCfg{}), ReadOnly: true}))
			defer index.Close()
			version, closer, err := index.Get([]byte("v"))
			Check(err)
			defer closer.Close()
			return int(version[0])
		}
		open := func(view *cluster.View) *node.Node {
			return Must(node.Open(node.Options{View: view, Dir: "data", FS: fs, Dial: new(wiretest.Network).Dial, Memory: 8 << 20}))
		}
		config := r.hosts[name(0)].config.WithMap(mapAt(0))
		view := cluster.NewView(config)
		n := open(view)
		Equal(r.T, "the version at level 0, which v0.5 must read and v0.4 refuse", versionAfterAPowerCut(), 5)

		var whenStored int
		view.Persist(func(*cluster.Map) error { whenStored = versionAfterAPowerCut(); return nil })
		Check(view.Adopt(mapAt(3).Signed()))
		Equal(r.T, "when the map of level 3 is stored", whenStored, 6)

		Check(n.Close())
		Check(open(cluster.NewView(config)).Close())
		Equal(r.T, "after a start with the older map", versionAfterAPowerCut(), 6)
	})
}
