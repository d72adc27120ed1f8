package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

func (r *rig) restartInTurn() {
	for _, name := range r.names() {
		r.kill(name)
		r.start(name)
		r.awaitReady(name)
	}
}

func TestTheRollOutlastsARestartOfEachNode(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		r.restartInTurn()
		time.Sleep(5 * time.Second)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		r.heal()
		r.flush(next)
		Equal(r.T, "after it", r.answer(r.reader), "misapplied on a")
	})
}

func TestARestartBringsBackNoRecorderThatHasLeft(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		other := r.recorder("other")
		r.leaveBehind()
		r.cut("other", "n2") // which misses its leave
		Check(other.Close(r.soon()))
		r.restartInTurn()
		time.Sleep(5 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestARecorderThatWasLongUnheardOutlastsAStopOfAllNodes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		restartAll := func() {
			r.kill(r.names()...)
			r.start(r.names()...)
			time.Sleep(5 * time.Second)
		}
		r.retain(time.Hour)
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		for range 2 {
			restartAll()
			Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
		}
		r.heal()
		time.Sleep(5 * time.Second)
		Check(next.Close(r.soon()))
		restartAll()
		Equal(r.T, "once it has left", r.answer(r.reader), "agree ")
	})
}

func TestTheRollOutlastsAKillOfAllNodesJustAfterTheCut(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		r.kill(r.names()...)
		r.start(r.names()...)
		time.Sleep(5 * time.Second)
		Equal(r.T, "during the cut", r.answer(r.reader), "refused unflushed")
	})
}

func TestANodeThatWasAwayBringsBackNoRecorderThatHasLeft(t *testing.T) {
	for name, away := range map[string]func(r *rig, leave func()){
		"down": func(r *rig, leave func()) {
			r.kill("n2")
			leave()
			r.start("n2")
		},
		"cut off": func(r *rig, leave func()) {
			r.cut("n2", "*")
			r.cut("*", "n2")
			leave()
			r.heal()
		},
		"on an old disk": func(r *rig, leave func()) {
			r.kill("n2")
			old := r.hosts["n2"].fs.CrashClone(vfs.CrashCloneCfg{})
			r.start("n2")
			r.awaitReady("n2")
			leave()
			r.kill("n2")
			r.hosts["n2"].fs = old
			r.start("n2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				other := r.recorder("other")
				r.leaveBehind()
				away(r, func() {
					Check(other.Close(r.soon()))
					time.Sleep(11 * time.Minute)
				})
				time.Sleep(20 * time.Second)
				r.kill("n0", "n1")
				r.hosts["n0"].fs = vfs.NewCrashableMem()
				r.start("n0", "n1")
				r.awaitWhole()
				Equal(r.T, "the answer", r.answer(r.reader), "agree ")
				time.Sleep(11 * time.Minute)
				for _, answer := range client.AskEach(r.soon(), r.reader, r.reader.Map(), time.Second, protocol.ListRoll, nil) {
					Equal(r.T, "a node's roll in the end", len(answer.Reply), 1)
				}
			})
		})
	}
}

func TestANodeThatCouldNotStoreItsRollBringsBackNoRecorderThatHasLeft(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		var full atomic.Bool
		r.hosts["n2"].wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "roll") {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		r.restartInTurn()
		other := r.recorder("other")
		r.unload("a", "b")
		full.Store(true)
		Check(other.Close(r.soon()))
		time.Sleep(11 * time.Minute)
		Check(disk.SyncDir(r.hosts["n2"].fs, "data")) // as the kernel does in time
		r.kill("n2")
		full.Store(false)
		r.start("n2")
		time.Sleep(5 * time.Second)
		r.cut("reader", "n0")
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}
