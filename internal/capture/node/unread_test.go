package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestAnErasureEndsThoughNoPeerCanReplaceWhatCannotBeRead(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		rec := r.recorder("recorder")
		r.recordDoomed(rec)
		Check(rec.Close(r.soon()))
		r.kill("n0")
		var failing atomic.Bool
		r.hosts["n0"].wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blocks") && failing.Load() {
					return syscall.EIO
				}
				return nil
			}))
		}
		r.start("n0")
		r.awaitWhole()
		failing.Store(true)
		r.edit(membership.Erase(doomed))
		r.expectErased()
		failing.Store(false)
		Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer("n0"), protocol.None{}))
		r.expect("kept", "x1-100 y101-200 closed")
	})
}
