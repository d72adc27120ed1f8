package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

// stalling is a disk on which blocks can be kept from becoming durable, and so from being imported.
type stalling struct {
	vfs.FS
	stalled *atomic.Bool
}

func (s stalling) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".blocks") {
		file = stallingFile{file, s.stalled}
	}
	return file, err
}

type stallingFile struct {
	vfs.File
	stalled *atomic.Bool
}

func (f stallingFile) SyncData() error {
	for f.stalled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return f.File.SyncData()
}

// frozen is a disk on which the write-ahead log's syncs hang.
type frozen stalling

func (f frozen) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && strings.Contains(name, "/wal/") {
		file = stallingFile{file, f.stalled}
	}
	return file, err
}

func TestANodeWhoseDiskHangsSaysThatItTakesNoWrites(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		var hangs atomic.Bool
		defer hangs.Store(false)
		h := r.hosts["n0"]
		h.wrap = func(fs vfs.FS) vfs.FS { return frozen{fs, &hangs} }
		r.wipe("n0")
		r.awaitWhole()
		hangs.Store(true)
		r.record("r", 1, 10, "x")
		time.Sleep(5 * time.Second)
		Equal(t, "while it may only be slow", h.node.Status().Failure, "")
		time.Sleep(30 * time.Second)
		Equal(t, "after half a minute", h.node.Status().Failure, "a write to the disk hangs")
		hangs.Store(false)
		time.Sleep(time.Second)
		Equal(t, "once it has returned", h.node.Status().Failure, "")
	})
}

// The node has forgotten records that it acknowledged, in a rollback that no witness can have seen.
func TestARestartedNodeVotesOnceItsPeersHaveRepairedEachOther(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, h := r.recorder("recorder"), r.hosts["n0"]
		r.save(rec, "r", 1, 10, "x")
		other := r.recorder("other")
		r.save(other, "other", 1, 10, "x")
		r.awaitWhole()
		r.cut("n0", "n1", "n2", "other")
		r.cut("n2", "n1", "recorder")
		before := h.fs.CrashClone(vfs.CrashCloneCfg{})
		r.save(rec, "r", 11, 20, "x")
		r.save(other, "other", 11, 20, "x") // so that it can't finish a round with either peer
		crash(rec)
		crash(other)
		time.Sleep(20 * time.Second) // the connections that held records up are gone
		r.reboot("n0")               // so that no witness has seen what it loses
		h.fs = before
		r.heal()

		r.cut("n1", "n2")
		h.stalled.Store(true)
		defer h.stalled.Store(false)
		r.start("n0")
		if r.readyWithin(5*time.Second, "n0") {
			r.Fatal("ready while one node has the only copy")
		}
		r.heal()
		r.awaitReady("n0")
		Equal(r.T, "records that it has had to copy first", r.holds("n0", "r")-10, 0)
		r.kill("n1")
		r.expect("r", "x1-20 silent")
	})
}
