package index

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
)

// fullForCompactions is a disk that fills up just as one begins.
type fullForCompactions struct{ disk.FS }

func (fs fullForCompactions) Create(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	if category == compacting {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestAnIndexThatOwesACompactionOpensOnAFullDisk(t *testing.T) {
	fs, key := vfs.NewCrashableMem(), []byte{MetaKeys, 'k'}
	for x := openOn(t, fullForCompactions{fs}); errors.Join(x.Set(key, []byte("v")), x.Flush()) == nil; {
	}
	x := openOn(t, errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && !strings.HasSuffix(op.Path, "LOCK") {
			return syscall.ENOSPC
		}
		return nil
	})))
	Equal(t, "the value", string(Must(x.Get(key))), "v")
}
