package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/health"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// afterKill returns all that a disk has been given.
func afterKill(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestAnOlderIndexHasThisVersionBeforeTheFirstCommit(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 10)
		s := openOn(t, fs)
		put(t, s, l.Run(1, 1, 10))
		Check(errors.Join(s.index.Set([]byte(index.VersionKey), []byte{2}), s.Close()))
		wantWhole(t, openOn(t, fs), l, 1)
		cut, logger := fs.CrashClone(vfs.CrashCloneCfg{}), s.options.Logger
		space := health.NewSpace(health.SpaceOptions{FS: cut, Dir: "data", Owed: func() int64 { return 0 }, Logger: logger})
		x := Must(index.Open(index.Options{Dir: "data", FS: cut, PatientFS: cut, Memory: 1 << 20, Space: space, Logger: logger}, health.NewLatch(logger)))
		defer x.Close()
		Equal(t, "version after a power cut", Must(x.Get([]byte(index.VersionKey))), []byte{5})
	})
}

func TestWhatALaterReleaseLoggedStopsTheStart(t *testing.T) {
	later := packtest.Pack(packtest.NewLog("r", "a", 1, 10).Run(1, 1, 10))
	later[0] = 4
	errClaim := errors.New("a later claim")
	for want, write := range map[error]func(*Store) error{
		pack.ErrVersion: func(s *Store) error { return s.log.wal.Append(packEntry, later) },
		errClaim:        func(s *Store) error { return s.Claim([]Claim{{RunID{"r", "a", 1}, []byte("x")}}) },
	} {
		bubble(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			s := openOn(t, fs)
			if _, err := s.Append(t.Context(), later); !errors.Is(err, pack.ErrVersion) || s.Commits() > 0 {
				t.Fatalf("a sender's pack of a later version gave %v, and %d commits", err, s.Commits())
			}
			Check(write(s))
			s, err := Open(Options{Dir: "data", FS: afterKill(fs), Memory: 1 << 20, MergeClaims: func(_, _ []byte) ([]byte, error) { return nil, errClaim }})
			if err == nil {
				_ = s.Close()
			}
			if !errors.Is(err, want) {
				t.Fatalf("the start gave %v, want %v", err, want)
			}
		})
	}
}

// A backup of a running node has each folder from another moment.
func TestAllThatIsShownCanBeReadWhicheverMomentsTheFoldersAreFrom(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 300)
		s := openOn(t, fs)
		var moments []*vfs.MemFS
		for from := history.Pos(1); from < l.End(); from += 100 {
			put(t, s, l.Run(1, from, from+49))
			Check(s.Flush(t.Context()))
			put(t, s, l.Run(1, from+50, from+99))
			moments = append(moments, afterKill(fs))
			time.Sleep(time.Duration(from) * time.Second) // the last has a file of its own
		}
		for mix := range 27 {
			restored, oldest := vfs.NewMem(), len(moments)
			for _, dir := range []string{walDir, blockDir, indexDir} {
				Must(vfs.Clone(moments[mix%3], restored, "data/"+dir, "data/"+dir))
				oldest, mix = min(oldest, mix%3), mix/3
			}
			s := openOn(t, restored)
			shown := holdingOf(s, l, 1)
			readable(t, s, l, 1)
			Equal(t, "damage that only reading found", holdingOf(s, l, 1).Damaged, shown.Damaged)
			Equal(t, "lacking of what every moment had in blocks", shown.lacks(nil, 1, history.Pos(100*oldest+50)), []Stretch(nil))
			Check(s.Close())
		}
	})
}

func TestNothingGoesIntoABlockFileThatHasLostItsName(t *testing.T) {
	for _, idle := range []time.Duration{0, 2 * expireEvery} {
		bubble(t, func(t *testing.T) {
			fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 20)
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 10))
			Check(s.Flush(t.Context()))
			Check(fs.Remove(first(fs, "data/blocks", ".blocks")))
			time.Sleep(idle)
			put(t, s, l.Run(1, 11, 20))
			if err := s.Flush(t.Context()); err != nil {
				Equal(t, "mendable", s.Mendable() && idle == 0, true)
				_ = s.Close()
				s = openOn(t, fs)
			}
			Equal(t, "damaged", holdingOf(s, l, 1).Damaged, history.Positions{{From: 1, To: 10}})
			Equal(t, "the later records can be read", readable(t, s, l, 1)[11], true)
		})
	}
}

func TestAKillWhileTheIndexIsBuiltAgainLosesNoBlock(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const rooms = 6000 // enough for several flushes of the index
		fs := vfs.NewCrashableMem()
		s := openOn(t, fs)
		var runs []pack.Run
		for i := range rooms {
			runs = append(runs, packtest.NewLog(fmt.Sprint("room ", i), "a", 1, 1).Run(1, 1, 1))
		}
		put(t, s, runs...)
		Check(errors.Join(s.Close(), fs.RemoveAll("data/index")))
		var mu sync.Mutex
		var killed []disk.FS
		Check(openOn(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if mu.Lock(); op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
				killed = append(killed, afterKill(fs))
			}
			mu.Unlock()
			return nil
		}))).Close())
		Equal(t, "it was killed somewhere", len(killed) > 0, true)
		for _, fs := range killed {
			s, found := openOn(t, fs), 0
			for _, err := range s.Rooms("") {
				Check(err)
				found++
			}
			Equal(t, "rooms", found, rooms)
			Check(s.Close())
		}
	})
}
