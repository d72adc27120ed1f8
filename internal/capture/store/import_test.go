package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestAnImportThatRecoveryCannotReadIsALostCommit(t *testing.T) {
	bubble(t, func(t *testing.T) {
		from, fs, l := openOn(t, vfs.NewMem()), vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 50)
		put(t, from, l.Run(1, 1, 50))
		Check(openOn(t, fs).Import(everything(from, l, 1)))
		var passed atomic.Bool
		s := openOn(t, errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blocks") && !passed.Load() {
				return syscall.EIO
			}
			return nil
		})))
		Equal(t, "it knows that it lacks something", s.LostCommits(), true)
		passed.Store(true)
		Check(s.Import(everything(from, l, 1)))
		wantWhole(t, s, l, 1)
	})
}
