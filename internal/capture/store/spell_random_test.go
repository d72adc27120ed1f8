package store

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

var shortSeeds = flag.Uint64("short-seeds", 4, "how many lives the tests of any mix of faults play")

// shortLife is a store's life with a room's logs, of which its peers have all.
type shortLife struct {
	*shortStore
	*rand.Rand
	fs   *vfs.MemFS
	logs []*packtest.Log
	sent []history.Pos
}

// grow does as a recorder, which sends a run again, whole, if it is refused.
func (s *shortLife) grow(i int) {
	l, from := s.logs[i], s.sent[i]+1
	to := min(from+history.Pos(s.IntN(1+s.IntN(60))), l.End())
	if from > to {
		return
	}
	run := s.sender.Shorten(l, 1, from, to)
	if s.sent[i] = to; s.IntN(12) == 0 {
		Check(s.Import([]Block{blockOf(l, 1, from-history.Pos(s.IntN(int(min(from, 20)))), to)}))
	} else if refused := Must(s.Append(s.t.Context(), packtest.PackShort(run))); len(refused) > 0 {
		put(s.t, s.Store, l.Run(1, from, to))
	}
}

// rotAndRepair has a peer give all that a scrub finds damaged, or only the first of it.
func (s *shortLife) rotAndRepair(l *packtest.Log) {
	entries := entriesOf(s.Store, l)
	if len(entries) == 0 {
		return
	}
	s.spoil(entries[max(len(entries)-1-s.IntN(6), 0)].at)
	Must(s.Scrub(s.t.Context(), 0))
	for range 20 {
		time.Sleep(time.Second)
		Check(s.Reread(s.t.Context()))
		damaged := false
		for _, l := range s.logs {
			if d := holdingOf(s.Store, l, 1).Damaged; len(d) > 0 {
				damaged = true
				Check(s.Import([]Block{blockOf(l, 1, d[0].From, min(d[0].To, d[0].From+history.Pos(5+s.IntN(3000))))}))
			}
		}
		if !damaged {
			return
		}
	}
}

func (s *shortLife) step() {
	i := s.IntN(len(s.logs))
	switch l, choice := s.logs[i], s.IntN(100); {
	case choice < 62:
		s.grow(i)
	case choice < 76:
		Check(s.Flush(s.t.Context()))
	case choice < 82:
		time.Sleep(time.Duration(s.IntN(600)) * time.Second)
		synctest.Wait()
	case choice < 86:
		s.merge()
	case choice < 92 && s.sent[i] > 0:
		Check(s.Expire(l.Room, Floors{idOf(l, 1): {l.After[s.sent[i]-history.Pos(s.IntN(int(min(s.sent[i], 200))))]}}))
	case choice < 96:
		s.rotAndRepair(l)
	default:
		if s.IntN(2) == 0 {
			Check(s.flushIndex())
		}
		old := s.Store
		s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{})
		s.merging = openSpellingAt(s.t, s.fs, shortLevel, old.options.SpellingRate)
		Check(old.Close())
		Must(s.Scrub(s.t.Context(), 0))
	}
}

func TestShortRecordsOutliveAnyMixOfFaults(t *testing.T) { playShortLives(t, 0) }

func TestRecordsThatMergesLeaveShortOutliveAnyMixOfFaults(t *testing.T) {
	playShortLives(t, asAtThePeak)
}

func playShortLives(t *testing.T, spellingRate int64) {
	for seed := range *shortSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				s := shortLife{shortStore: &shortStore{merging: openSpellingAt(t, fs, shortLevel, spellingRate), t: t}, Rand: rand.New(rand.NewPCG(seed, 1)), fs: fs, sent: make([]history.Pos, 2)}
				s.logs = []*packtest.Log{packtest.NewKeyedLog("r", "a", seed, 1500), packtest.NewKeyedLog("r", "b", seed, 1500)}
				for step := range 200 {
					s.step()
					for i, l := range s.logs {
						others := slices.Concat(s.logs[i:], s.logs[:i])
						read := wantSpans(t, Must(s.Read(l.Room, []Want{{l.Replica, 1, 1, l.End()}}, math.MaxInt)), others...)
						if step%4 == 0 {
							joined, _, err := s.ReadSome(l.Room, []Want{{others[1].Replica, 1, 1, l.End()}, {l.Replica, 1, 1, l.End()}}, math.MaxInt, math.MaxInt)
							read = read.Without(read.Without(wantSpans(t, Must(joined, err), others...)))
						}
						if h := holdingOf(s.Store, l, 1); len(h.Damaged) > 0 || len(history.Between(h.Expired+1, s.sent[i]).Without(read)) > 0 {
							t.Fatalf("step %d: of %s's %d records, %v can be read, and it holds %+v", step, l.Replica, s.sent[i], read, h)
						}
					}
				}
			})
		})
	}
}
