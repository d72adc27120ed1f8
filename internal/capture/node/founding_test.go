package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// beginAnew has all the nodes come back from their first folders, on other machines.
func (r *rig) beginAnew() {
	r.reboot(r.names()...)
	time.Sleep(time.Minute)
	for _, name := range r.names() {
		r.wipe(name)
	}
	time.Sleep(10 * time.Second)
}

// Limit: If all of a cluster's nodes lose their disks and machines on its first day, they begin anew. Until a recorder or reader
// that knew the cluster calls them, others are told that its rooms don't exist.
func TestAClientThatKnewTheClusterShowsThatItHasBegunAnew(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	Check(os.MkdirAll(Must(os.UserCacheDir()), 0o700))
	for who, meet := range map[string]func(r *rig) (again func()){
		"a reader": func(r *rig) func() {
			r.expect("r", "x1-10 closed")
			return func() { r.describe(r.reader, "r") }
		},
		"a reader's next process": func(r *rig) func() {
			path := filepath.Join(r.TempDir(), "admin.json")
			Check(os.WriteFile(path, r.admin.Marshal(), 0o600))
			ask := func() { r.describe(r.client(Must(cluster.Load(path))), "r") }
			ask()
			return ask
		},
		"a recorder": func(r *rig) func() {
			r.save(r.recorder("live"), "s", 1, 10, "x")
			return func() {}
		},
	} {
		for _, size := range []int{1, 3} {
			withCluster(t, size, func(r *rig) {
				r.record("r", 1, 10, "x")
				again := meet(r)
				r.beginAnew()
				again()
				time.Sleep(2 * time.Second)
				stranger := r.client(r.admin)
				Equal(r.T, "after "+who, r.describe(stranger, "r"), "no such room was found, but "+source.ErrRestored.Error())
				r.confirm(protocol.Confirmation{NothingLost: true})
				again()
				Equal(r.T, "after an admin's word", r.describe(stranger, "r"), "no such room was found")
			})
		}
	}
}

func TestOpenBugAStrangerLearnsThatAClusterHasBegunAnew(t *testing.T) {
	OpenBug(t, "cluster-that-begins-anew-deceives-a-new-client")
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("gone")
		r.save(rec, "r", 1, 10, "x")
		crash(rec)
		r.beginAnew()
		Equal(t, "it is told that the room doesn't exist", r.describe(r.client(r.admin), "r") == "no such room was found", false)
	})
}

func TestNewAndEmptiedNodesFoundNoClusterAnew(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.expect("r", "no such room was found")
		r.join(membership.Add, false)
		for _, name := range r.names() {
			r.awaitWhole()
			r.reboot(name)
			r.wipe(name)
			r.expect("r", "no such room was found")
		}
		r.awaitWhole()
		r.reboot(r.names()...)
		r.start(r.names()...)
		r.awaitWhole()
		r.expect("r", "no such room was found")
	})
}
