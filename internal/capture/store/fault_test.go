package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// workload writes logs a little at a time, and remembers what was acknowledged.
type workload struct {
	logs    []*packtest.Log
	acked   [3]atomic.Uint64
	claimed atomic.Uint64
}

var workloadLogs = []*packtest.Log{packtest.NewLog("r", "a", 1, 2500), packtest.NewLog("r", "b", 1, 2500), packtest.NewLog("q", "a", 2, 200)}

func (w *workload) run(t *testing.T, s *Store, random *rand.Rand) error {
	for step := uint64(1); step <= 60; step++ {
		i := random.IntN(len(w.logs))
		l, from := w.logs[i], history.Pos(w.acked[i].Load()+1)
		if to := min(l.End(), from+history.Pos(random.IntN(int(l.End())/10))); from <= to {
			if _, err := s.Append(t.Context(), packtest.Pack(l.Run(1, from, to))); err != nil {
				return err
			}
			w.acked[i].Store(uint64(to))
		}
		if step%10 == 0 {
			if err := s.Claim([]Claim{{RunID{"claimed", "a", step}, []byte("x")}}); err != nil {
				return err
			}
			w.claimed.Store(step)
		}
		time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
	}
	return nil
}

// promised returns a check that a store holds all that has been acknowledged by now.
func (w *workload) promised() func(*testing.T, *Store) {
	acked, claimed := []uint64{w.acked[0].Load(), w.acked[1].Load(), w.acked[2].Load()}, w.claimed.Load()
	return func(t *testing.T, s *Store) {
		for i, l := range w.logs {
			if pos := slices.Index(readable(t, s, l, 1)[1:acked[i]+1], false); pos >= 0 {
				t.Fatalf("%s/%s lost position %d of %d", l.Room, l.Replica, pos+1, acked[i])
			}
		}
		if runs := Must(s.Room("claimed")).runs("a"); uint64(len(runs)) < claimed/10 {
			t.Fatalf("of claims up to %d only %+v are left", claimed, runs)
		}
		Equal(t, "damage after a mere crash", s.Stats().DamagedBlocks+Must(s.Scrub(t.Context(), 0)).DamagedBlocks, int64(0))
	}
}

func TestPowerLossAtAnyWrite(t *testing.T) {
	for seed := range uint64(4) {
		bubble(t, func(t *testing.T) {
			w, memory := &workload{logs: workloadLogs}, vfs.NewCrashableMem()
			type crash struct {
				fs    disk.FS
				holds func(*testing.T, *Store)
			}
			crashes := make(chan crash, 1000)
			var ops atomic.Uint64
			s := openOn(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if n := ops.Add(1); op.Kind.ReadOrWrite() == errorfs.OpIsWrite && n%7 == seed {
					holds := w.promised()
					crashes <- crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(n%3) * 50, RNG: rand.New(rand.NewPCG(seed, n))}), holds}
				}
				return nil
			})))
			Check(w.run(t, s, rand.New(rand.NewPCG(seed, 0))))
			Check(s.Close())
			close(crashes)
			if len(crashes) < 10 {
				t.Fatalf("only %d crashes", len(crashes))
			}
			for c := range crashes {
				recovered := openOn(t, c.fs)
				c.holds(t, recovered)
				Check(recovered.Close())
			}
		})
	}
}

func TestFailingDiskAcknowledgesNothing(t *testing.T) {
	for seed := range uint64(40) {
		bubble(t, func(t *testing.T) {
			w, memory, random := &workload{logs: workloadLogs}, vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			var countdown atomic.Int64
			countdown.Store(1 << 40)
			s := openOn(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
					if left := countdown.Add(-1); left == 0 || (left < 0 && seed%2 == 0) {
						return errorfs.ErrInjected
					}
				}
				return nil
			})))
			countdown.Store(1 + random.Int64N(130))
			if err := w.run(t, s, random); err != nil && !errors.Is(err, ErrFailed) || err == nil && seed%2 == 0 {
				t.Fatalf("seed %d: the workload ended with %v", seed, err)
			}
			w.promised()(t, s)
			_ = s.Close()
			w.promised()(t, openOn(t, memory.CrashClone(vfs.CrashCloneCfg{})))
		})
	}
}

func TestFullDiskRefusesUntilSpaceIsFreed(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 10)
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1000, TotalBytes: 1 << 30})
		s := openOn(t, fs)
		if _, err := s.Append(t.Context(), packtest.Pack(l.Run(1, 1, 10))); !errors.Is(err, ErrFull) {
			t.Fatalf("got %v", err)
		}
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 29, TotalBytes: 1 << 30})
		time.Sleep(5 * time.Second)
		put(t, s, l.Run(1, 1, 10))
	})
}

// first returns the first file in a folder that has the suffix.
func first(fs disk.FS, dir, suffix string) string {
	names := Must(fs.List(dir))
	slices.Sort(names)
	return fs.PathJoin(dir, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })])
}

// rewrite changes that file, and returns what it held.
func rewrite(fs disk.FS, dir, suffix string, change func([]byte) []byte) []byte {
	path := first(fs, dir, suffix)
	file := Must(fs.Open(path))
	old := Must(io.ReadAll(file))
	Check(file.Close())
	file = Must(disk.Create(fs, path))
	Must(file.Write(change(slices.Clone(old))))
	Check(errors.Join(file.Sync(), file.Close()))
	return old
}

func flip(at float64) func([]byte) []byte {
	return func(b []byte) []byte {
		b[int(float64(len(b))*at)] ^= 1
		return b
	}
}

func TestRotBecomesAHoleToMend(t *testing.T) {
	l := packtest.NewLog("r", "a", 1, 3*windowPositions)
	for name, c := range map[string]struct {
		change func([]byte) []byte
		want   Stretch
	}{
		"head":      {flip(0), Stretch{From: 1, To: windowPositions}},
		"middle":    {flip(0.5), Stretch{From: windowPositions + 1, To: 2 * windowPositions}},
		"shortened": {func(b []byte) []byte { return b[:len(b)/2] }, Stretch{From: windowPositions + 1, To: 3 * windowPositions}},
		"emptied":   {func([]byte) []byte { return nil }, Stretch{From: 1, To: 3 * windowPositions}},
	} {
		for _, mend := range []string{"import", "resend", "put back"} {
			test := func(t *testing.T) {
				fs := vfs.NewMem()
				s := openOn(t, fs)
				for from := history.Pos(1); from < l.End(); from += windowPositions {
					put(t, s, l.Run(1, from, from+windowPositions-1))
					Check(s.Flush(t.Context()))
				}
				copies := everything(s, l, 1)
				Check(s.Close())
				sound := rewrite(fs, "data/blocks", "", c.change)
				s = openOn(t, fs)
				if mend == "resend" {
					everything(s, l, 1)
				} else if atStart := s.Stats().DamagedBlocks; atStart+Must(s.Scrub(t.Context(), 0)).DamagedBlocks == 0 {
					t.Fatal("neither the start nor the scrub found anything")
				}
				Equal(t, "damaged", holdingOf(s, l, 1).Damaged, history.Positions{c.want})
				switch mend {
				case "import":
					Check(s.Import(copies))
				case "resend":
					put(t, s, l.Run(1, 1, l.End()))
				default:
					rewrite(fs, "data/blocks", "", func([]byte) []byte { return sound })
				}
				Equal(t, "new damage", Must(s.Scrub(t.Context(), 0)).DamagedBlocks, int64(0))
				wantWhole(t, s, l, 1)
				Check(s.Close())
				wantWhole(t, openOn(t, fs), l, 1)
			}
			// On the real clock, the turn of a minute would put the blocks in two files.
			t.Run(name+"/"+mend, func(t *testing.T) { bubble(t, test) })
		}
	}
}

func TestDamagedLogIsNotATornTail(t *testing.T) {
	for at, want := range map[float64]string{0.5: "1 [true false true]", 0.99: "0 [true true false]"} {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 3)
		s := openOn(t, fs)
		for pos := range l.End() {
			put(t, s, l.Run(1, pos+1, pos+1))
		}
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		rewrite(crashed, "data/wal", "", flip(at))
		s = openOn(t, crashed)
		Equal(t, "damage and positions", fmt.Sprint(s.Stats().DamagedBlocks, readable(t, s, l, 1)[1:]), want)
	}
}

func TestIndexIsBuiltAgain(t *testing.T) {
	l, sound := packtest.NewLog("r", "a", 1, 3000), vfs.NewCrashableMem()
	s := openOn(t, sound)
	Check(s.SetMeta("key", []byte("value")))
	put(t, s, l.Run(1, 1, 3000))
	Check(s.Close())
	for _, name := range append(Must(sound.List("data/index")), "") {
		for how, change := range map[string]func([]byte) []byte{"deleted": nil, "rotten": flip(0.3), "short": func(b []byte) []byte { return b[:len(b)/2] }} {
			fs, path := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}), sound.PathJoin("data/index", name)
			if change == nil {
				Check(fs.RemoveAll(path))
			} else if info := Must(fs.Stat(path)); !info.IsDir() && info.Size() > 0 {
				rewrite(fs, "data/index", name, change)
			}
			t.Run(name+"/"+how, func(t *testing.T) {
				s := openOn(t, fs)
				_, metaErr := s.Meta("key")
				_, scrubErr := s.Scrub(t.Context(), 0)
				if err := errors.Join(metaErr, scrubErr, s.Err()); errors.Is(err, ErrIndex) {
					_ = s.Close()
					s = openOn(t, fs)
				} else {
					Check(err)
				}
				wantWhole(t, s, l, 1)
			})
		}
	}
}
