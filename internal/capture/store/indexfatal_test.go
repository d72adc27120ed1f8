package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestAnIndexWhoseCommitHasFailedIsNotUsedAgain(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 10)
		s := openOn(t, fs)
		put(t, s, l.Run(1, 1, 10))
		key := namedKey(metaKeys, "k")
		// Pebble tells only its logger that such a batch can't be applied.
		miscounted := func(batch *pebble.Batch) {
			Check(batch.Set(key, []byte("v"), nil))
			encoded := bytes.Clone(batch.Repr())
			batchrepr.SetCount(encoded, 2)
			Check(batch.SetRepr(encoded))
		}
		if err := s.index.write(miscounted); !errors.Is(err, ErrFailed) {
			t.Fatalf("the commit gave %v", err)
		}
		_, err := s.index.get(key)
		Equal(t, "a look-up fails", errors.Is(err, ErrFailed), true)
		err = s.index.walk(walk{prefix: []byte{metaKeys}}, func(_, _ []byte) bool { return true })
		Equal(t, "a walk fails", errors.Is(err, ErrFailed), true)
		Equal(t, "the next commit fails", errors.Is(s.index.set(key, nil), ErrFailed), true)
		wantWhole(t, openOn(t, afterKill(fs)), l, 1)
	})
}

func TestAnIndexThatCannotWriteItsManifestStillServes(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openOn(t, vfs.NewCrashableMem()), packtest.NewLog("r", "a", 1, 10)
		put(t, s, l.Run(1, 1, 10))
		indexLogger{s}.Fatalf("%s", s.fail(syscall.ENOSPC))
		key := namedKey(metaKeys, "k")
		Check(s.index.set(key, []byte("v")))
		Equal(t, "the value", string(Must(s.index.get(key))), "v")
		wantWhole(t, s, l, 1)
	})
}
