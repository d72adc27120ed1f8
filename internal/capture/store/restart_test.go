package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// failingAfter returns a disk that takes so many changes, and counts them down.
func failingAfter(fs disk.FS, changes int64) (disk.FS, *atomic.Int64) {
	var left atomic.Int64
	left.Store(changes)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && left.Add(-1) < 0 {
			return errorfs.ErrInjected
		}
		return nil
	})), &left
}

func TestAStartThatFailsAnywhereCostsNothing(t *testing.T) {
	l := packtest.NewLog("r", "a", 1, 10)
	for _, used := range []bool{false, true} {
		bubble(t, func(t *testing.T) {
			for changes, failed := int64(0), true; failed; changes++ {
				memory := vfs.NewCrashableMem()
				if used {
					s := openOn(t, memory)
					Check(s.SetMeta("kept", []byte("x")))
					Check(s.Close())
				}
				fs, left := failingAfter(memory, changes)
				if s, err := Open(Options{Dir: "data", FS: fs, Memory: 1 << 20}); err == nil {
					_ = s.Close()
				}
				failed = left.Load() < 0

				for seed := uint64(0); used && seed < 4; seed++ {
					s := openOn(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, uint64(changes)))}))
					Equal(t, "what the index held before a power cut", Must(s.Meta("kept")), []byte("x"))
					Check(s.Close())
				}
				s := openOn(t, memory)
				put(t, s, l.Run(1, 1, 10))
				after := openOn(t, memory.CrashClone(vfs.CrashCloneCfg{}))
				wantWhole(t, after, l, 1)
				Check(after.Close())
				Check(s.Close())
			}
		})
	}
}

// After a failed fsync Linux keeps the pages, and takes them for clean.
func TestACommitWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	bubble(t, func(t *testing.T) {
		l := packtest.NewLog("r", "a", 1, 10)
		var failing, rewritten atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !strings.HasSuffix(op.Path, ".wal") {
				return nil
			}
			if rewritten.CompareAndSwap(false, op.Kind == errorfs.OpFileWriteAt); failing.Load() && op.Kind == errorfs.OpFileSyncData {
				return errorfs.ErrInjected
			}
			return nil
		}))
		s := openOn(t, fs)
		failing.Store(true)
		if _, err := s.Append(t.Context(), packtest.Pack(l.Run(1, 1, 10))); err == nil {
			t.Fatal("it was acknowledged")
		}
		_ = s.Close()
		failing.Store(false)
		wantWhole(t, openOn(t, fs), l, 1)
		Equal(t, "written again", rewritten.Load(), true)
	})
}

func TestAMendedBlockOutlastsAPowerCut(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 10)
		s := openOn(t, fs)
		put(t, s, l.Run(1, 1, 10))
		Check(s.Flush(t.Context()))
		sound := everything(s, l, 1)
		file := Must(fs.OpenReadWrite(first(fs, "data/blocks", ".blocks"), ""))
		Must(file.WriteAt([]byte("rot"), 40))
		Check(file.Sync())
		Equal(t, "damaged blocks", Must(s.Scrub(t.Context(), 0)).DamagedBlocks, int64(1))
		Check(s.Import(sound))
		wantWhole(t, openOn(t, fs.CrashClone(vfs.CrashCloneCfg{})), l, 1)
	})
}

func TestALeapOfTheWallClockExpiresNothing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var leap atomic.Int64
		l := packtest.NewLog("r", "a", 1, 10)
		options := Options{Dir: "data", FS: vfs.NewMem(), Memory: 1 << 20, Retention: time.Hour}
		options.Now = func() time.Time { return time.Now().Add(time.Duration(leap.Load())) }
		s := Must(Open(options))
		put(t, s, l.Run(1, 1, 10))
		Check(s.Flush(t.Context()))
		leap.Add(int64(100 * time.Hour))
		time.Sleep(time.Minute)
		Check(s.Close())

		leap.Add(int64(100 * time.Hour))
		s = Must(Open(options))
		time.Sleep(50 * time.Minute)
		wantWhole(t, s, l, 1)
		time.Sleep(10 * time.Minute)
		Equal(t, "expired", holdingOf(s, l, 1).Expired, l.End())
		Check(s.Close())
	})
}

func TestAnIndexBuiltAgainAfterALeapExpiresNothing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		l := packtest.NewLog("r", "a", 1, 10)
		options := Options{Dir: "data", FS: vfs.NewMem(), Memory: 1 << 20, Retention: time.Hour}
		s := Must(Open(options))
		put(t, s, l.Run(1, 1, 10))
		Check(errors.Join(s.Close(), options.FS.RemoveAll("data/index")))

		options.Now = func() time.Time { return time.Now().Add(100 * time.Hour) }
		s = Must(Open(options))
		time.Sleep(time.Minute)
		wantWhole(t, s, l, 1)
		Check(s.Close())
	})
}

// Pebble takes rot in its manifest for a torn end, and may then number new writes below old ones.
func TestRotInTheManifestHidesNoLaterWrite(t *testing.T) {
	sound := vfs.NewCrashableMem()
	for range 2 {
		s := openOn(t, sound)
		Check(errors.Join(s.SetMeta("key", []byte("old")), s.Close()))
	}
	manifests := slices.DeleteFunc(Must(sound.List("data/index")), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
	for at := 0.0; at < 1; at += 0.05 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		rewrite(fs, "data/index", slices.Max(manifests), flip(at))
		s := openOn(t, fs)
		Check(s.SetMeta("key", []byte("new")))
		Check(s.index.Compact(t.Context()))
		Equal(t, "the value", string(Must(s.Meta("key"))), "new")
	}
}

func TestAScrubFindsRotInTheIndexsFiles(t *testing.T) {
	bubble(t, func(t *testing.T) {
		for _, kind := range []string{".sst", "MANIFEST"} {
			for at := 0.0; at < 0.95; at += 0.1 {
				fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 10)
				s := openOn(t, fs)
				put(t, s, l.Run(1, 1, 10))
				Check(s.Flush(t.Context()))
				Must(s.Scrub(t.Context(), 0))
				wantWhole(t, s, l, 1) // which fills the cache
				names := slices.DeleteFunc(Must(fs.List("data/index")), func(name string) bool { return !strings.HasSuffix(name, kind) && !strings.HasPrefix(name, kind) })
				rewrite(fs, "data/index", slices.Max(names), flip(at))
				if _, err := s.Scrub(t.Context(), 0); !errors.Is(err, ErrIndex) || !errors.Is(s.Err(), ErrIndex) {
					t.Errorf("rot at %.1f of a %s gives %v", at, kind, err)
				}
			}
		}
	})
}

// A table's footer has no checksum.
func TestRotInATablesFooterLosesNothing(t *testing.T) {
	sound, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 10)
	s := openOn(t, sound)
	put(t, s, l.Run(1, 1, 10))
	Check(s.Close())
	tables := slices.DeleteFunc(Must(sound.List("data/index")), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	for bit := range 53 * 8 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		rewrite(fs, "data/index", slices.Max(tables), func(b []byte) []byte {
			b[len(b)-1-bit/8] ^= 1 << (bit % 8)
			return b
		})
		s, err := Open(Options{Dir: "data", FS: fs, Memory: 1 << 20})
		if err != nil {
			t.Fatalf("bit %d: %v", bit, err)
		}
		if _, err := s.Scrub(t.Context(), 0); errors.Is(err, ErrIndex) {
			_ = s.Close()
			s = Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20}))
		} else if err != nil {
			t.Fatalf("bit %d: %v", bit, err)
		}
		wantWhole(t, s, l, 1)
		Check(s.Close())
	}
}
