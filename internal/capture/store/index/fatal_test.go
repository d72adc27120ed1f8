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

func openOn(t *testing.T, fs disk.FS) *Index { return openRotatingAt(t, fs, 0) }

func openRotatingAt(t *testing.T, fs disk.FS, manifestBytes int64) *Index {
	logger := slog.New(slog.DiscardHandler)
	Check(disk.MakeDir(fs, "data/"+Folder))
	space := health.NewSpace(health.SpaceOptions{FS: fs, Dir: "data", Owed: func() int64 { return 0 }, Logger: logger})
	x := Must(Open(Options{Dir: "data", FS: fs, PatientFS: fs, Memory: 1 << 20, Space: space, Logger: logger, manifestBytes: manifestBytes}, health.NewLatch(logger)))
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

func TestAFailedChangeOfManifestsIsToldToTheStoreAndNotToPebble(t *testing.T) {
	for _, c := range []struct {
		kind errorfs.OpKind
		path string
	}{{errorfs.OpCreate, "marker.manifest"}, {errorfs.OpCreate, "MANIFEST-"}, {errorfs.OpFileWrite, "MANIFEST-"}, {errorfs.OpFileSync, "MANIFEST-"}} {
		fs, key := vfs.NewCrashableMem(), []byte{MetaKeys, 'k'}
		var isFull, isChanging atomic.Bool
		x := openRotatingAt(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "MANIFEST-") {
				isChanging.Store(true)
			}
			if isChanging.Load() && op.Kind == c.kind && strings.Contains(op.Path, c.path) {
				return syscall.ENOSPC
			}
			return nil
		})), 1)
		isFull.Store(true)
		value := byte(0)
		for ; errors.Join(x.Set(key, []byte{value}), x.Flush()) == nil; value++ {
			if value == 100 {
				t.Fatal("Pebble begins no new manifest")
			}
		}
		for start := time.Now(); x.db.Metrics().MemTable.Count > 1; time.Sleep(time.Millisecond) {
			if time.Since(start) > 20*time.Second {
				t.Fatalf("after %v, Pebble has not installed the flush's version", c)
			}
		}
		Equal(t, "the value", Must(x.Get(key)), []byte{value})
		Check(x.Set([]byte{MetaKeys, 'l'}, []byte("v")))
		walked := ""
		Check(x.Walk(Range{Prefix: []byte{MetaKeys, 'l'}}, func(_, value []byte) bool { walked += string(value); return true }))
		Equal(t, "a walk", walked, "v")
		killed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		if restarted := Must(openOn(t, killed).Get(key)); value > 0 && restarted[0] < value-1 {
			t.Errorf("after %v and a restart the value is %v, and %d was flushed", c, restarted, value-1)
		}
	}
}
