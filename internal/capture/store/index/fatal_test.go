package index

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/health"
)

func openOn(t *testing.T, fs disk.FS) *Index {
	logger := slog.New(slog.DiscardHandler)
	Check(disk.MakeDir(fs, "data/"+Folder))
	space := health.NewSpace(health.SpaceOptions{FS: fs, Dir: "data", Owed: func() int64 { return 0 }, Logger: logger})
	x := Must(Open(Options{Dir: "data", FS: fs, PatientFS: fs, Memory: 1 << 20, Space: space, Logger: logger}, health.NewLatch(logger)))
	t.Cleanup(func() { _ = x.Close() })
	return x
}

func TestAnIndexWhoseCommitHasFailedIsNotUsedAgain(t *testing.T) {
	fs, key := vfs.NewCrashableMem(), []byte{MetaKeys, 'k'}
	x := openOn(t, fs)
	Check(errors.Join(x.Set(key, []byte("before")), x.Flush()))
	// Pebble tells only its logger that such a batch can't be applied.
	miscounted := func(b Batch) {
		b.Set(key, []byte("v"))
		encoded := bytes.Clone(b.batch.Repr())
		batchrepr.SetCount(encoded, 2)
		Check(b.batch.SetRepr(encoded))
	}
	if err := x.Write(miscounted); !errors.Is(err, health.ErrFailed) {
		t.Fatalf("the commit gave %v", err)
	}
	Equal(t, "the store has failed", errors.Is(x.health.Fatal(), health.ErrFailed), true)
	_, err := x.Get(key)
	Equal(t, "a look-up fails", errors.Is(err, health.ErrFailed), true)
	err = x.Walk(Range{Prefix: []byte{MetaKeys}}, func(_, _ []byte) bool { return true })
	Equal(t, "a walk fails", errors.Is(err, health.ErrFailed), true)
	Equal(t, "the next commit fails", errors.Is(x.Set(key, nil), health.ErrFailed), true)
	killed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	Equal(t, "the value after a restart", string(Must(openOn(t, killed).Get(key))), "before")
}

func TestAnIndexThatCannotWriteItsManifestStillServes(t *testing.T) {
	x, key := openOn(t, vfs.NewCrashableMem()), []byte{MetaKeys, 'k'}
	pebbleLogger{x}.Fatalf("%s", x.health.Fail(syscall.ENOSPC))
	Check(x.Set(key, []byte("v")))
	Equal(t, "the value", string(Must(x.Get(key))), "v")
	var walked string
	Check(x.Walk(Range{Prefix: []byte{MetaKeys}}, func(key, value []byte) bool { walked += string(key) + string(value); return true }))
	Equal(t, "a walk", walked, "kv")
}

// Pebble's memory is sound only if it installs each version that it has prepared.
func TestAFailedWriteOfTheManifestIsToldToTheStoreAndNotToPebble(t *testing.T) {
	fs, key := vfs.NewCrashableMem(), []byte{MetaKeys, 'k'}
	var isFull atomic.Bool
	x := openOn(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST-") {
			return syscall.ENOSPC
		}
		return nil
	})))
	Check(errors.Join(x.Set(key, []byte("before")), x.Flush(), x.Set(key, []byte("after"))))
	isFull.Store(true)
	Equal(t, "the flush fails", errors.Is(x.Flush(), health.ErrFailed), true)
	for start := time.Now(); x.db.Metrics().MemTable.Count > 1; time.Sleep(time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatal("Pebble has not installed the flush's version")
		}
	}
	Equal(t, "the value", string(Must(x.Get(key))), "after")
	killed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	Equal(t, "the value after a restart", string(Must(openOn(t, killed).Get(key))), "before")
}
