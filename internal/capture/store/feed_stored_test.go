package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func openWithFeed(t *testing.T, fs *vfs.MemFS) *Store {
	s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: time.Hour, Level: shortLevel}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestNoChangeIsLostToAnyCursorThroughPowerCuts(t *testing.T) {
	for seed := range uint64(8) {
		bubble(t, func(t *testing.T) {
			random, fs := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
			s, ends := openWithFeed(t, fs), map[string]history.Pos{}
			put(t, s, packtest.NewLog("idle", "a", 1, 1).Run(1, 1, 1))
			Check(s.Flush(t.Context()))
			owed := map[Cursor]map[string]bool{}
			for step := range 120 {
				room, action := fmt.Sprint(random.IntN(12)), random.IntN(8)
				switch action {
				case 0, 1, 2:
					ends[room]++
					put(t, s, packtest.NewLog(room, "a", 1, 120).Run(1, ends[room], ends[room]))
				case 3:
					Check(s.Claim([]Claim{{RunID{room, "a", 1}, fmt.Append(nil, step)}}))
				case 4:
					Check(s.Flush(t.Context()))
				case 5:
					time.Sleep(evictEvery)
				case 6:
					fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
					Check(s.Close())
					s = openWithFeed(t, fs)
					Check(s.SyncMeta()) // as a node does once it has caught up
				case 7:
					_, now, _ := s.Changed(Cursor{})
					owed[now] = map[string]bool{}
				}
				for cursor, want := range owed {
					if action <= 3 {
						want[room] = true
					}
					got, _, complete := s.Changed(cursor)
					missed := slices.DeleteFunc(slices.Collect(maps.Keys(want)), func(room string) bool { return slices.Contains(got, room) })
					if !complete || len(missed) > 0 || slices.Contains(got, "idle") {
						t.Fatalf("seed %d, step %d: got %v (complete: %v), which misses %v", seed, step, got, complete, missed)
					}
				}
			}
		})
	}
}

func TestACursorThatTheFeedCannotServeIsToldSo(t *testing.T) {
	bubble(t, func(t *testing.T) {
		holds := func(s *Store, c Cursor) bool { _, _, complete := s.Changed(c); return complete }
		now := func(s *Store) Cursor { _, c, _ := s.Changed(Cursor{}); return c }
		fs := vfs.NewCrashableMem()
		Check(openWithFeed(t, fs).Close())
		old := fs.CrashClone(vfs.CrashCloneCfg{})
		s := openWithFeed(t, fs)
		cursor := now(s)
		Check(s.SyncMeta())
		Check(s.Close())
		s = openWithFeed(t, fs)
		Equal(t, "it holds after a restart", holds(s, cursor), true)
		Check(openWithFeed(t, old).Close())
		Equal(t, "on a disk from before its life", holds(openWithFeed(t, old), cursor), false)
		ofThisLife := now(s)
		Check(s.BreakFeed())
		Equal(t, "after a break", holds(s, cursor) || holds(s, ofThisLife), false)

		fs = vfs.NewCrashableMem()
		s = openWithFeed(t, fs)
		s.SetRetention(time.Minute)
		before := now(s)
		Check(s.Claim([]Claim{{RunID{"r", "a", 1}, []byte("x")}}))
		after := now(s)
		time.Sleep(2 * time.Minute)
		Check(s.Close())
		s = openWithFeed(t, fs)
		Equal(t, "from before and after a trimmed change", []bool{holds(s, before), holds(s, after)}, []bool{false, true})
	})
}
