package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func openAs(t *testing.T, name string, fs disk.FS) *Store {
	isClosed := func(claim []byte) bool { return string(claim) == "closed" }
	s := Must(Open(Options{Name: name, Dir: "data", FS: fs, Memory: 16 << 20, Retention: time.Hour, ClaimClosed: isClosed}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func putSection(t *testing.T, section pack.Section, stores ...*Store) {
	t.Helper()
	for _, s := range stores {
		Equal(t, "refusals", Must(s.Append(t.Context(), pack.AppendBundle(nil, section))), []Refusal(nil))
	}
}

// shipFor has a follower take all that its lead ships in some time.
func shipFor(d time.Duration, lead, follower *Store, cursor *Cursor) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
		shipment := lead.Shipped(*cursor, func(string) bool { return true }, math.MaxInt)
		Check(follower.ImportShipped(shipment.Blocks))
		for _, cover := range shipment.Covers {
			follower.Cover(lead.options.Name, cover.Section, func(uint32) bool { return true })
		}
		*cursor = shipment.Next
	}
}

func shows(s *Store, l *packtest.Log) bool { return len(holdingOf(s, l, 1).Extents) > 0 }

func TestAFollowerGetsBlocksAndOpensNothing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		lead, follower, cursor := openAs(t, "lead", vfs.NewMem()), openAs(t, "follower", vfs.NewMem()), new(Cursor)
		l := packtest.NewLog("r", "a", 1, 3000)
		for from := history.Pos(1); from < l.End(); from += 10 {
			putSection(t, packtest.Section("lead", uint64(from), l.Run(1, from, from+9)), lead, follower)
			shipFor(time.Second, lead, follower, cursor)
			if shows(follower, l) {
				Equal(t, "rooms in its memory", len(follower.feed.residents()), 1)
			}
		}
		shipFor(2*idleAfter+2*time.Second, lead, follower, cursor)
		wantWhole(t, follower, l, 1)
		stats := follower.Stats()
		Equal(t, "opened, covered and lodged", []int64{stats.Records, stats.Covered, stats.LodgedBytes}, []int64{0, 300, 0})
	})
}

func TestAPowerCutAtAnyMomentLosesNothingThatWasLodged(t *testing.T) {
	for seed := range uint64(4) {
		bubble(t, func(t *testing.T) {
			fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 1))
			lead, follower, cursor := openAs(t, "lead", vfs.NewMem()), openAs(t, "follower", fs), new(Cursor)
			var logs []*packtest.Log
			for i := range 6 {
				logs = append(logs, packtest.NewLog(fmt.Sprint("r", i/2), fmt.Sprint("a", i), uint64(i/2), 600))
			}
			ends := make([]history.Pos, len(logs))
			for serial := range uint64(60) {
				var runs []pack.Run
				for _, i := range random.Perm(len(logs))[:1+random.IntN(3)] {
					runs = append(runs, logs[i].Run(1, ends[i]+1, ends[i]+10))
					ends[i] += 10
				}
				section := packtest.Section("lead", serial, runs...)
				putSection(t, section, follower)
				if random.IntN(6) == 0 { // it has some already, in a block that isn't shipped
					Check(lead.Flush(t.Context()))
					put(t, lead, runs[0])
					Check(lead.Flush(t.Context()))
				}
				if random.IntN(6) > 0 {
					putSection(t, section, lead)
				}
				if random.IntN(6) == 0 {
					Check(follower.OpenRoom(runs[0].Room, nil))
				}
				shipFor(time.Duration(random.IntN(8))*time.Second, lead, follower, cursor)
				if serial%10 < 9 {
					continue
				}
				restarted := openAs(t, "follower", fs.CrashClone(vfs.CrashCloneCfg{}))
				Equal(t, "records that the start has opened", restarted.Stats().Records, int64(0))
				Check(restarted.OpenLodged())
				for i, l := range logs {
					if slices.Contains(readable(t, restarted, l, 1)[1:ends[i]+1], false) {
						t.Fatalf("seed %d: %s lacks some of its first %d records", seed, l.Replica, ends[i])
					}
				}
				Check(restarted.Close())
			}
			stats := follower.Stats()
			Equal(t, "some were covered, and some opened", stats.Covered > 0 && stats.Opened > 0, true)
		})
	}
}

func TestACrowdOfPollsExpandsASectionOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openAs(t, "follower", vfs.NewMem())
		var logs []*packtest.Log
		var runs []pack.Run
		for i := range 50 {
			logs = append(logs, packtest.NewLog(fmt.Sprint("r", i), "a", uint64(i), 10))
			runs = append(runs, logs[i].Run(1, 1, 10))
		}
		putSection(t, packtest.Section("silent", 1, runs...), s)
		endVisit := s.lodge.visiting.Take()
		var polls sync.WaitGroup
		for _, l := range logs {
			polls.Go(func() {
				Check(s.OpenRoom(l.Room, nil))
				Equal(t, "shown", shows(s, l), true)
			})
		}
		synctest.Wait()
		endVisit()
		polls.Wait()
		stats := s.Stats()
		Equal(t, "visited and opened", []int64{stats.Visited, stats.Opened}, []int64{0, 1})
	})
}

func TestOpeningARoomLeavesOtherRoomsAndNamedLeads(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openAs(t, "follower", vfs.NewMem())
		a, b, other := packtest.NewLog("r", "a", 1, 10), packtest.NewLog("r", "b", 1, 10), packtest.NewLog("q", "a", 2, 10)
		putSection(t, packtest.Section("silent", 1, a.Run(1, 1, 10), other.Run(1, 1, 10)), s)
		putSection(t, packtest.Section("heard", 1, b.Run(1, 1, 10)), s)
		Check(s.OpenRoom("r", []string{"heard"}))
		Equal(t, "shown", []bool{shows(s, a), shows(s, b), shows(s, other)}, []bool{true, false, false})
		time.Sleep(longestLodging(time.Hour) + 2*time.Second)
		Equal(t, "shown in the end", []bool{shows(s, b), shows(s, other)}, []bool{true, true})
	})
}

// Otherwise one opening would make covers late, and so have other nodes open, without end.
func TestOpeningAnOldSectionHoldsBackNoCover(t *testing.T) {
	bubble(t, func(t *testing.T) {
		lead, follower := openAs(t, "lead", vfs.NewMem()), openAs(t, "follower", vfs.NewMem())
		old, l := packtest.NewLog("q", "a", 1, 20), packtest.NewLog("r", "a", 1, 10)
		put(t, lead, old.Run(1, 1, 10))
		Check(lead.Flush(t.Context())) // a room's first draft may be short
		putSection(t, packtest.Section("gone", 1, old.Run(1, 11, 20)), lead)
		putSection(t, packtest.Section("lead", 2, l.Run(1, 1, 10)), lead, follower)
		Check(lead.OpenLedBy("gone"))
		shipFor(3*idleAfter, lead, follower, new(Cursor))
		Equal(t, "covered", follower.Stats().Covered, int64(1))
	})
}

func TestALeadRefusesTagsByWhichFollowersWouldMissARun(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openAs(t, "lead", vfs.NewMem()), packtest.NewLog("r", "a", 1, 10)
		section := pack.NewSection("lead", 1, 1, pack.AppendTag(nil, &pack.Run{Room: "q"}), packtest.Pack(l.Run(1, 1, 10)))
		_, err := s.Append(t.Context(), pack.AppendBundle(nil, section))
		Equal(t, "malformed", errors.Is(err, pack.ErrMalformed), true)
	})
}

func TestACoverFreesNoSectionWithOtherBytes(t *testing.T) {
	bubble(t, func(t *testing.T) {
		lead, follower, l := openAs(t, "lead", vfs.NewMem()), openAs(t, "follower", vfs.NewMem()), packtest.NewLog("r", "a", 1, 20)
		putSection(t, packtest.Section("lead", 1, l.Run(1, 1, 10)), lead)
		putSection(t, packtest.Section("lead", 1, l.Run(1, 1, 20)), follower)
		shipFor(3*idleAfter, lead, follower, new(Cursor))
		Equal(t, "covered", follower.Stats().Covered, int64(0))
		Check(follower.OpenRoom("r", nil))
		wantWhole(t, follower, l, 1)
	})
}

func TestAShippedBlockThatContradictsIsReported(t *testing.T) {
	bubble(t, func(t *testing.T) {
		lead, follower := openAs(t, "lead", vfs.NewMem()), openAs(t, "follower", vfs.NewMem())
		put(t, follower, packtest.NewLog("r", "a", 2, 20).Run(1, 1, 10))
		putSection(t, packtest.Section("lead", 1, packtest.NewLog("r", "a", 1, 20).Run(1, 11, 20)), lead, follower)
		Check(lead.Flush(t.Context()))
		err := follower.ImportShipped(lead.Shipped(Cursor{}, func(string) bool { return true }, math.MaxInt).Blocks)
		Equal(t, "a conflict", errors.Is(err, ErrConflict), true)
	})
}

func TestAFollowerWarnsARunWhoseSuccessorHasAnotherLead(t *testing.T) {
	for claim, warnings := range map[string]int{"open": 1, "closed": 0} {
		bubble(t, func(t *testing.T) {
			s, l, other := openAs(t, "follower", vfs.NewMem()), packtest.NewLog("r", "a", 1, 20), packtest.NewLog("q", "a", 2, 10)
			Check(s.Claim([]Claim{{idOf(l, 1), []byte(claim)}, {idOf(l, 2), []byte("open")}}))
			putSection(t, packtest.Section("one", 1, l.Run(2, 1, 10)), s)
			putSection(t, packtest.Section("one", 2, l.Run(2, 11, 20)), s)
			Equal(t, "the later run's further records are shown", readable(t, s, l, 2)[11], false)

			refused := Must(s.Append(t.Context(), pack.AppendBundle(nil, packtest.Section("another", 3, other.Run(1, 1, 10), l.Run(1, 1, 10)))))
			Equal(t, "warnings", len(refused), warnings)
			for _, r := range refused {
				Equal(t, "it is of the earlier run", r.Index == 1 && errors.Is(r.Err, ErrSucceeded), true)
			}
			Equal(t, "the other room is shown", shows(s, other), false)
		})
	}
}

func TestALodgedSectionThatHasRottedIsALostCommit(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 200)
		s := openAs(t, "follower", fs)
		putSection(t, packtest.Section("lead", 1, l.Run(1, 1, 100)), s)
		putSection(t, packtest.Section("lead", 2, l.Run(1, 101, 200)), s)
		file := Must(fs.OpenReadWrite(fs.PathJoin(s.path(walDir), slices.Min(Must(fs.List(s.path(walDir))))), ""))
		Must(file.WriteAt([]byte("rot"), 200))
		Check(errors.Join(file.Sync(), file.Close()))

		Equal(t, "the opening fails", errors.Is(s.OpenRoom("r", nil), ErrStale), true)
		Equal(t, "and fails again", s.OpenRoom("r", nil) != nil, true)
		Equal(t, "mendable", s.Mendable(), true)
		Equal(t, "lost", openAs(t, "follower", afterKill(fs)).LostCommits(), true)
	})
}
