package node_test

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/format/source"
)

// Each test here plays two pasts that leave the same bytes within a query's reach, and in which different
// records were acknowledged. The first must be answered, so the second gets the same answer until more is in reach.

// remains returns all that some stopped nodes would start from.
func (r *rig) remains(names ...string) map[string]string {
	files := map[string]string{}
	for _, name := range names {
		fs := r.hosts[name].fs
		var walk func(path string)
		walk = func(path string) {
			if Must(fs.Stat(path)).IsDir() {
				for _, child := range Must(fs.List(path)) {
					walk(fs.PathJoin(path, child))
				}
				return
			}
			file := Must(fs.Open(path))
			defer file.Close()
			files[name+path] = string(Must(io.ReadAll(file)))
		}
		walk("/")
		files[name] = string(r.hosts[name].config.Marshal())
	}
	return files
}

// Limit: After its machine's restart a node needs all its peers, unless one of them heard it stop. What to do: start the node that
// is down, or remove it as lost.
func TestARollbackWithNoWitnessUpAndItsTwinALostNodeAreBothRefused(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("s", 1, 10, "x")
		r.unload("a", "b")
		r.awaitWhole()
		r.kill(r.names()...)
		images, memory := map[string]*vfs.MemFS{}, r.hosts["n0"].witness
		for _, name := range r.names() {
			images[name] = r.hosts[name].fs
		}
		putBack := func(names ...string) {
			for _, name := range names {
				r.hosts[name].fs = images[name].CrashClone(vfs.CrashCloneCfg{})
			}
		}
		answer := func() string {
			r.reboot("n0", "n2")
			r.start("n0", "n2")
			Equal(t, "n0 is ready", r.readyWithin(10*time.Second, "n0"), false)
			return r.describe(r.reader, "s")
		}

		// The power fails, and n1 is lost: the one loss that saved records must survive.
		putBack("n0", "n2")
		first := r.remains("n0", "n2")
		Equal(t, "the first past", answer(), "unavailable")
		r.kill(r.names()...)

		// n0 and n1 come back and save more. Then n1 stops, and n0's volume is rolled back.
		putBack(r.names()...)
		r.hosts["n0"].witness = memory
		r.start("n0", "n1")
		r.record("s", 11, 20, "y")
		next := r.recorder("next")
		loadAndSplit(next)
		Check(next.Close(r.soon()))
		time.Sleep(2 * time.Second)
		r.kill("n0", "n1")
		putBack("n0")
		Equal(t, "what is within reach", r.remains("n0", "n2"), first)
		Equal(t, "the second past", answer(), "unavailable")

		r.start("n1")
		time.Sleep(5 * time.Second)
		r.reopenIfAsked("n0")
		r.awaitWhole()
		r.kill("n1")
		r.expect("s", "x1-10 y11-20 closed")
		Equal(t, "once the holder has been back", r.answer(r.reader), "misapplied on a")
	})
}

// Limit: Within a day of `init`, a cluster's first nodes that come back from their first folders, on restarted machines, serve a
// client whose file is as old from their empty disks until a later node reaches them. What to do: hand out the refreshed cluster
// files.
func TestAFirstFolderThatNoPeerReachesIsTheTwinOfAFirstStart(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		config := r.hosts["n0"].config
		unpack := func() map[string]string {
			r.reboot(r.names()...)
			r.hosts["n0"].config, r.hosts["n0"].fs = config, vfs.NewCrashableMem()
			return r.remains("n0")
		}
		answer := func() string { // to the cluster file of the set-up
			r.start("n0")
			r.awaitReady("n0")
			return r.describe(r.client(r.admin), "r")
		}

		// A cluster of one node starts for the first time.
		first := unpack()
		Equal(t, "the first past", answer(), source.ErrNoRoom.Error())

		// It grows and saves a room. Then its second node is down, and its first is lost and unpacked again.
		r.join(membership.Add, false)
		r.awaitWhole()
		r.record("r", 1, 10, "x")
		time.Sleep(2 * time.Second)
		Equal(t, "what is within reach", unpack(), first)
		Equal(t, "the second past, in words that are true of it", answer(), "no such room was found")

		r.start("n1")
		time.Sleep(5 * time.Second)
		r.reopenIfAsked("n0")
		r.awaitWhole()
		r.kill("n1")
		Equal(t, "once a peer has called", r.describe(r.client(r.admin), "r"), "x1-10 closed")
	})
}

// Here neither past is answered, since a cluster's first start needs every node.
func TestTwoFirstFoldersWaitForTheThirdNodeAsAFirstStartDoes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		configs := map[string]*cluster.Config{}
		for name, h := range r.hosts {
			configs[name] = h.config
		}
		unpack := func(names ...string) map[string]string {
			r.kill(r.names()...)
			for _, name := range names {
				r.hosts[name].config, r.hosts[name].fs = configs[name], vfs.NewCrashableMem()
			}
			return r.remains("n0", "n2")
		}
		answer := func() string {
			r.start("n0", "n2")
			Equal(t, "one is ready", r.readyWithin(30*time.Second, "n0") || r.readyWithin(time.Second, "n2"), false)
			return r.describe(r.reader, "r")
		}

		// A cluster starts for the first time, and n1 is late.
		first := unpack(r.names()...)
		Equal(t, "the first past", answer(), "unavailable")

		// It comes, and they save a room. Then n1 is down, and the others are lost and unpacked again.
		rec := r.recorder("recorder")
		give(rec, "r", 1, 10, "x")
		Equal(t, "two nodes save without it", r.flushes(rec), false)
		r.start("n1")
		Check(rec.Close(r.soon()))
		r.awaitWhole()
		time.Sleep(2 * time.Second)
		Equal(t, "what is within reach", unpack("n0", "n2"), first)
		Equal(t, "the second past", answer(), "unavailable")

		r.start("n1")
		r.awaitWhole()
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}
