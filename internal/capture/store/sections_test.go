package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestABundleIsNotTaken(t *testing.T) {
	fs := vfs.NewCrashableMem()
	_, err := openOn(t, fs).Append(t.Context(), packtest.Bundle(packtest.Pack(packtest.NewLog("r", "a", 1, 9).Run(1, 1, 9))))
	Equal(t, "it fails for its version", errors.Is(err, pack.ErrVersion), true)
	openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
}

func TestTheBundlesThatAnEarlierReleaseLoggedAreReplayedButForABrokenSection(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, a, b := openOn(t, fs), packtest.NewLog("r", "a", 1, 9), packtest.NewLog("q", "b", 2, 9)
	broken := a.Run(1, 1, 9)
	broken.Chain[0]++
	Check(s.log.wal.Append(bundleEntry, packtest.Bundle(packtest.Pack(broken), packtest.Pack(b.Run(1, 1, 4)))))
	Check(s.log.wal.Append(bundleEntry, packtest.Bundle(packtest.Pack(a.Run(1, 1, 9)), packtest.Pack(b.Run(1, 5, 9)))))

	s = openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	wantWhole(t, s, a, 1)
	wantWhole(t, s, b, 1)
}
