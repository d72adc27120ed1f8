package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// offerShort returns why a store refuses a short run, if it does.
func offerShort(t *testing.T, s *Store, run pack.Run) error {
	t.Helper()
	if refused := Must(s.Append(t.Context(), packtest.PackShort(run))); len(refused) > 0 {
		return refused[0].Err
	}
	return nil
}

func TestAShortRunIsTakenOnlyOnWhatItRestsOn(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openOn(t, vfs.NewCrashableMem()), packtest.NewKeyedLog("r", "a", 1, 200)
		var sender packtest.Sender
		first, second, third := sender.Shorten(l, 1, 1, 10), sender.Shorten(l, 1, 11, 20), sender.Shorten(l, 1, 21, 30)
		Equal(t, "in a room that is unknown", offerShort(t, s, second), ErrUnfounded)
		Equal(t, "rooms", Must(s.Room("r")), Room{})
		Check(offerShort(t, s, first))
		Equal(t, "after a hole", offerShort(t, s, third), ErrUnfounded)
		Equal(t, "the records turned down", s.Stats().Unfounded, int64(20))
		put(t, s, l.Run(1, 21, 30))
		Equal(t, "again, now that it is held", offerShort(t, s, third), nil)
		fourth := sender.Shorten(l, 1, 31, 40)
		Equal(t, "on a tip with a hole behind it", offerShort(t, s, fourth), ErrUnfounded)
		Check(offerShort(t, s, second))
		Check(offerShort(t, s, fourth))

		twin := packtest.NewKeyedLog("r", "a", 2, 200)
		sender.Shorten(twin, 1, 1, 40)
		Equal(t, "on another chain", offerShort(t, s, sender.Shorten(twin, 1, 41, 50)), ErrConflict)

		Check(s.Expire("r", Floors{idOf(l, 1): {l.After[40]}}))
		Equal(t, "on what has expired", offerShort(t, s, sender.Shorten(l, 1, 41, packtest.Interval)), ErrUnfounded)
		Check(offerShort(t, s, sender.Shorten(l, 1, packtest.Interval+1, 70)))
		endCut := s.cutter.begin("r")
		next := sender.Shorten(l, 1, 71, 80)
		Equal(t, "while the room is being cut", offerShort(t, s, next), ErrUnfounded)
		endCut()
		Check(offerShort(t, s, next))
	})
}

// Runs are lost, repeated, sent whole and imported, and the store is killed. All that it has taken stays readable.
func TestWhatIsTakenInShortOutlastsAKill(t *testing.T) {
	for seed := range uint64(12) {
		bubble(t, func(t *testing.T) {
			random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			s, peer, l := openOn(t, fs), openOn(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", seed, 4500)
			var sender packtest.Sender
			var taken history.Positions
			for from, to := history.Pos(1), history.Pos(0); to < l.End(); from = to + 1 {
				to = min(from+history.Pos(random.IntN(1+random.IntN(60))), l.End())
				run := sender.Shorten(l, 1, from, to)
				switch way := random.IntN(20); {
				case way == 0:
					continue
				case way == 1:
					put(t, peer, l.Run(1, from, to))
					Check(s.Import(Must(peer.Read("r", []Want{{"a", 1, from, to}}, 1<<20))))
				case offerShort(t, s, run) == nil:
				case way%2 == 0:
					put(t, s, l.Run(1, from, to))
				default:
					continue
				}
				taken = taken.Add(from, to)
				if random.IntN(40) == 0 {
					Check(s.Flush(t.Context()))
				}
				if random.IntN(60) == 0 || to == l.End() {
					fs = afterKill(fs)
					s = openOn(t, fs)
				}
			}
			read := readable(t, s, l, 1)
			for pos := range history.Pos(len(read)) {
				if taken.Has(pos) && !read[pos] {
					t.Fatalf("seed %d: position %d is lost", seed, pos)
				}
			}
		})
	}
}

// A run may be checked only once an entry is in that was logged after it.
func TestAReplayTakesAShortRunThatRestsOnALaterEntry(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewKeyedLog("r", "a", 1, 20)
		s := openOn(t, fs)
		var sender packtest.Sender
		first := packtest.PackShort(sender.Shorten(l, 1, 1, 10))
		Check(s.log.wal.Append(packEntry, packtest.PackShort(sender.Shorten(l, 1, 11, 20))))
		Check(s.log.wal.Append(packEntry, first))
		wantWhole(t, openOn(t, afterKill(fs)), l, 1)
	})
}
