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

func TestACredentialThatTheClusterIssuedShowsThatItHasBegunAnew(t *testing.T) {
	for _, isAnew := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			time.Sleep(2 * time.Minute)
			stranger, issued := Must(r.admin.Authority.Issue("stranger", cluster.RoleReader, r.admin.Map)), r.admin.Map.Next()
			Check(issued.Enrol(stranger.Credential()))
			Check(r.admin.Authority.Sign(issued))
			want := "no such room was found"
			if isAnew {
				r.reboot(r.names()...)
				time.Sleep(10 * time.Minute)
				r.beginAnew()
				want += ", but " + source.ErrRestored.Error()
			}
			Equal(t, "what it is told", r.describe(r.client(stranger.WithMap(issued)), "r"), want)
		})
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
