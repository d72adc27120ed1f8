package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node/internal/meta"
)

// unname makes a stopped node's data like an earlier release's, which doesn't say whose it is.
func unname(fs *vfs.MemFS) {
	Check(fs.RemoveAll("data/owner"))
	if _, err := fs.Stat("data/index"); err != nil {
		return
	}
	index := Must(pebble.Open("data/index", &pebble.Options{FS: fs, DisableWAL: true}))
	keys := Must(index.NewIter(nil))
	for keys.First(); keys.Valid(); keys.Next() {
		if strings.Contains(string(keys.Key()), meta.Owner) {
			Check(index.Delete(keys.Key(), pebble.NoSync))
		}
	}
	Check(errors.Join(keys.Close(), index.Flush(), index.Close()))
}

func TestANodeThatHasLostItsOwnerFileKnowsItsDataAfterALongStop(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(shortRetention)
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n0")
		for first := 11; first < 40; first += 10 { // so that its peers forget the run that it has
			time.Sleep(2 * shortRetention)
			r.record("r", first, first+9, "x")
		}
		time.Sleep(2 * time.Second)
		Check(r.hosts["n0"].fs.Remove("data/owner"))
		r.start("n0")
		r.awaitReady("n0")
	})
}

// startInTurn starts stopped nodes far apart, on data as an earlier release would have left it.
func (r *rig) startInTurn(names ...string) {
	for _, name := range names {
		unname(r.hosts[name].fs)
		r.start(name)
		time.Sleep(time.Minute)
	}
}

func TestAnotherClustersOldBackupThatStartsFirstReachesNoPeer(t *testing.T) {
	var staging *vfs.MemFS
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "y")
		r.record("foreign", 1, 10, "y")
		for range 3 { // so that it knows of more wear on its peers than their namesakes have
			r.kill(r.names()...)
			r.start(r.names()...)
			r.awaitWhole()
			time.Sleep(2 * time.Second)
		}
		staging = r.snapshot("n0")
	})
	withCluster(t, 3, func(r *rig) {
		time.Sleep(time.Minute)
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill(r.names()...)
		own := r.hosts["n0"].fs
		r.hosts["n0"].fs = staging
		r.startInTurn(r.names()...)
		Equal(t, "what the peers hold of it", r.holds("n1", "foreign")+r.holds("n2", "foreign"), 0)
		Equal(t, "it asks to be opened again", r.hosts["n0"].node.Store().Mendable(), true)
		r.kill("n0")
		Equal(t, "it is then refused", strings.Contains(r.startUnnamed("n0", r.hosts["n0"].fs), "another cluster's"), true)
		r.record("r", 11, 20, "z") // the others carry on

		r.rollBack("n0", own)
		r.awaitWhole()
		r.expect("r", "x1-10 z11-20 closed")
	})
}

func TestAnEarlierReleasesDataStartsOneNodeAtATime(t *testing.T) {
	for name, c := range map[string]struct{ emptied, started []string }{
		"all return":            {nil, []string{"n0", "n1", "n2"}},
		"one is lost":           {nil, []string{"n0", "n2"}},
		"it is all that's left": {[]string{"n1", "n2"}, []string{"n0", "n1", "n2"}},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.record("r", 1, 10, "x")
				r.awaitWhole()
				r.kill(r.names()...)
				for _, name := range c.emptied {
					r.hosts[name].fs = vfs.NewCrashableMem()
				}
				r.startInTurn(c.started...)
				r.awaitReady(c.started...)
				r.record("r", 11, 20, "y")
				r.expect("r", "x1-10 y11-20 closed")
				Must(r.hosts["n0"].fs.Stat("data/owner"))
			})
		})
	}
}

// Node n1 has missed the rooms whose names come first, or all rooms.
func TestAnEarlierReleasesDataIsProvedThoughAPeerHasMissedMuch(t *testing.T) {
	for name, c := range map[string]struct{ shared, emptied bool }{
		"the third is down":         {shared: true},
		"the third has a new disk":  {shared: true, emptied: true},
		"the peer has none of them": {},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				if c.shared {
					r.record("zebra", 1, 10, "x")
					r.awaitWhole()
				}
				time.Sleep(time.Minute) // for its notes of its peers to reach the disk
				r.kill("n1")
				rec := r.recorder("recorder")
				for i := range 520 {
					give(rec, fmt.Sprint("r", i), 1, 1, "x")
				}
				Check(rec.Close(r.soon()))
				r.kill("n0", "n2")
				started := []string{"n1", "n0"}
				if c.emptied {
					r.hosts["n2"].fs, started = vfs.NewCrashableMem(), append(started, "n2")
				}
				for _, name := range started {
					unname(r.hosts[name].fs)
				}
				r.start(started...)
				r.awaitReady(started...)
				r.expect("r0", "x1-1 closed")
			})
		})
	}
}
