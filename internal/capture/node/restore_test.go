package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
)

func (r *rig) snapshot(name string) *vfs.MemFS {
	return r.hosts[name].fs.CrashClone(vfs.CrashCloneCfg{})
}

// rollBack brings a node back on an image of its whole machine.
func (r *rig) rollBack(name string, image *vfs.MemFS) {
	r.kill(name)
	r.hosts[name].fs = image
	r.start(name)
}

func TestANodeRefusesDataThatIsNotItsOwn(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		r.record("r", 1, 10, "x")
		_, strangers, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "n0", Addr: "n0:1"}}})
		Check(err)
		for want, config := range map[string]*cluster.Config{"another cluster's": strangers[0], `of node "n0"`: r.hosts["n1"].config} {
			fs := r.snapshot("n0")
			before := fs.String()
			n, err := node.Open(node.Options{View: cluster.NewView(config), Dir: "data", FS: fs, Dial: r.dialer("stranger"), Memory: 8 << 20})
			if err == nil {
				_ = n.Close()
				r.Fatalf("it started on the data %s", want)
			}
			Equal(t, err.Error(), strings.Contains(err.Error(), want), true)
			Equal(t, "the folder", fs.String(), before)
		}
	})
}

// startUnnamed starts a node on data as an earlier release would have left it, and stops it.
func (r *rig) startUnnamed(name string, fs *vfs.MemFS) (refusal string) {
	unname(fs)
	n, err := node.Open(node.Options{View: cluster.NewView(r.hosts[name].config), Dir: "data", FS: fs, Dial: r.dialer(name), Memory: 8 << 20})
	if err != nil {
		return err.Error()
	}
	Check(n.Close())
	return ""
}

func TestAnEarlierReleasesBackupIsKnownByItsContent(t *testing.T) {
	var staging *vfs.MemFS
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "y")
		r.awaitWhole()
		staging = r.snapshot("n0")
	})
	withCluster(t, 3, func(r *rig) {
		time.Sleep(time.Minute)
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n0")
		for _, down := range [][]string{nil, {"n2"}} {
			r.kill(down...)
			Equal(t, "on a peer's", strings.Contains(r.startUnnamed("n0", r.snapshot("n1")), "a peer of"), true)
			Equal(t, "on another cluster's", strings.Contains(r.startUnnamed("n0", staging), "another cluster's"), true)
			Equal(t, "on its own", r.startUnnamed("n0", r.snapshot("n0")), "")
		}
		r.kill("n1")
		Equal(t, "on its own, with all peers down", r.startUnnamed("n0", r.hosts["n0"].fs), "")
		r.start(r.names()...)
		r.awaitWhole()
		r.expect("r", "x1-10 closed")
	})
}

func TestAPeersBackupFromBeforeANodeJoinedIsNotTakenForUpToDate(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		r.record("early", 1, 10, "x")
		for range 3 { // so that it is more worn than the newcomer will be
			r.kill("n1")
			r.start("n1")
			r.awaitWhole()
		}
		backup := r.snapshot("n1")
		unname(backup)
		r.join(membership.Add, false)
		r.awaitWhole()
		r.kill("n1")
		r.record("r", 1, 10, "x")
		r.kill("n0")
		r.start("n1")
		r.rollBack("n2", backup)
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
	})
}

func TestAPeerRemembersWhatItWitnessedJustBeforeItStopped(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		time.Sleep(2 * time.Second)
		image := r.snapshot("n0")
		r.record("other", 1, 10, "x")
		time.Sleep(2 * time.Second)
		Check(r.hosts["n2"].node.Store().Flush(r.soon())) // as a clean stop does
		r.kill("n2")
		r.record("r", 1, 10, "x")
		r.kill("n1")
		r.rollBack("n0", image)
		r.start("n2")
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
	})
}

func TestAWitnessThatComesLateStillCounts(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		time.Sleep(2 * time.Second)
		r.kill("n2")
		image, memory := r.snapshot("n0"), r.snapshotMemory("n0")
		r.record("r", 1, 10, "x")
		time.Sleep(2 * time.Second)
		r.cut("n1", "*")
		r.hosts["n0"].witness = memory
		r.rollBack("n0", image)
		r.start("n2")
		r.awaitReady("n0", "n2") // nothing within reach knows better
		fill := func(full bool) {
			r.hosts["n0"].full.Store(full)
			r.hosts["n2"].full.Store(full)
			time.Sleep(2 * time.Second)
		}
		fill(true)
		r.cut("n1", "reader")
		r.mend("n1", "*")
		time.Sleep(20 * time.Second)
		r.expect("r", "unavailable")
		fill(false)
		r.reopenIfAsked("n0")
		r.heal()
		r.awaitWhole()
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}

func TestABackupFromWhenANodeWasAloneFindsThatItsClusterHasGrown(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.record("early", 1, 10, "x")
		first, backup := r.hosts["n0"].config, r.snapshot("n0")
		r.join(addAsEarlierReleases, false)
		r.awaitWhole()
		r.record("r", 1, 10, "x")
		time.Sleep(2 * time.Second)
		Must(vfs.Clone(r.hosts["n0"].fs, backup, "data.wear", "data.wear", vfs.CloneSync)) // so that it knows itself for old
		r.kill("n0")
		r.cut("n1", "*")
		r.hosts["n0"].config = first
		r.rollBack("n0", backup)
		r.awaitReady("n0")
		r.expect("r", "unavailable")
		r.heal()
		time.Sleep(20 * time.Second)
		Equal(t, "it is to be opened again", r.hosts["n0"].node.Store().Mendable(), true)
	})
}

func TestABlockFileThatIsPutBackLosesItsErasedRoomsAgain(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordDoomed(r.recorder("recorder"))
		early := r.snapshot("n0")
		r.edit(membership.Erase(doomed))
		r.expectErased()
		r.kill("n0")
		Must(vfs.Clone(early, r.hosts["n0"].fs, "data/blocks", "data/blocks", vfs.CloneSync))
		r.expectTraces(secret, "n0/data/blocks")
		r.start("n0")
		r.awaitWhole()
		r.expectErased()
		r.expect("kept", "x1-100 y101-200 live")
	})
}

func TestBlocksFromBeforeAnErasureAreErasedAgain(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordDoomed(r.recorder("recorder"))
		early := r.snapshot("n0")
		r.edit(membership.Erase(doomed))
		r.expectErased()
		backup := r.snapshot("n0")
		Must(vfs.Clone(early, backup, "data/blocks", "data/blocks", vfs.CloneSync))
		r.record("later", 1, 10, "x")
		time.Sleep(2 * time.Second)
		r.rollBack("n0", backup)
		r.awaitReady("n0")
		r.expectErased()
	})
}

// dotted lists the working folder, for which a MemFS has no name.
type dotted struct{ vfs.FS }

func (d dotted) List(dir string) ([]string, error) { return d.FS.List(strings.TrimPrefix(dir, ".")) }

func TestBytesThatComeBackUnknownToTheIndexLoseTheirErasedRooms(t *testing.T) {
	for name, stamped := range map[string]bool{"a file that has since been rewritten": false, "a longer file, with the backup's stamp": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.recordDoomed(r.recorder("recorder"))
				early := r.snapshot("n0")
				r.edit(membership.Erase(doomed))
				r.expectErased()
				Check(disk.SyncDir(r.hosts["n0"].fs, "")) // or the kill takes its own stamp
				r.kill("n0")
				fs, old := r.hosts["n0"].fs, files(early, "data/blocks")[0]
				if stamped {
					r.hosts["n0"].wrap = func(fs vfs.FS) vfs.FS { return dotted{fs} }
					now := Must(fs.OpenReadWrite(files(fs, "data/blocks")[0], ""))
					Must(now.WriteAt([]byte(secret), Must(now.Stat()).Size()))
					stamp := Must(fs.Create("data.wear-1-1", ""))
					Check(errors.Join(now.Sync(), now.Close(), stamp.Close()))
				} else {
					Check(vfs.CopyAcrossFS(early, old, fs, strings.Replace(old, ".blocks", "99.blocks", 1)))
					Check(disk.SyncDir(fs, "data/blocks"))
				}
				r.expectTraces(secret, "n0/data/blocks")
				r.start("n0")
				r.awaitWhole()
				r.expectErased()
				r.expect("kept", "x1-100 y101-200 live")
			})
		})
	}
}
