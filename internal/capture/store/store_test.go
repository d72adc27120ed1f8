package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
)

// claimBase takes a claim of two bytes for an epoch and a position.
func claimBase(claim []byte) (uint64, history.Pos) {
	if len(claim) != 2 {
		return 0, 0
	}
	return uint64(claim[0]), history.Pos(claim[1])
}

func openOn(t *testing.T, fs disk.FS) *Store {
	s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: time.Hour, ClaimBase: claimBase}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// bubble runs a test on a fake clock. Pebble pools a channel, which must not cross a
// bubble's edge in either direction, and two collections empty every pool.
func bubble(t *testing.T, test func(*testing.T)) {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

func put(t *testing.T, s *Store, runs ...pack.Run) {
	t.Helper()
	Equal(t, "refusals", Must(s.Append(t.Context(), packtest.Pack(runs...))), []Refusal(nil))
}

func idOf(l *packtest.Log, epoch uint64) RunID { return RunID{l.Room, l.Replica, epoch} }

func holdingOf(s *Store, l *packtest.Log, epoch uint64) Holding {
	return Must(s.Room(l.Room)).run(idOf(l, epoch)).Holding
}

func everything(s *Store, l *packtest.Log, epoch uint64) []Block {
	return Must(s.Read(l.Room, []Want{{l.Replica, epoch, 1, l.End()}}, math.MaxInt))
}

// readable returns which positions can be read, having checked that they are
// right, and exactly those that Room shows.
func readable(t *testing.T, s *Store, l *packtest.Log, epoch uint64) []bool {
	t.Helper()
	read := make([]bool, l.End()+1)
	for _, b := range everything(s, l, epoch) {
		for _, span := range Must(block.Decode(b.Data)) {
			if span.Replica == l.Replica && span.Epoch == epoch {
				Check(l.Check(&span))
				for pos := span.First(); pos <= span.Last(); pos++ {
					read[pos] = true
				}
			}
		}
	}
	h := holdingOf(s, l, epoch)
	for pos := history.Pos(1); pos <= l.End(); pos++ {
		shown := pos > h.Expired && len(h.lacks(nil, pos, pos)) == 0
		if shown && !read[pos] {
			t.Fatalf("%s/%s: position %d can't be read, but Room shows %+v", l.Room, l.Replica, pos, h)
		}
		read[pos] = shown
	}
	for _, e := range h.Extents {
		var restores []history.Pos
		for pos := e.From; pos <= e.To; pos++ {
			if l.Records[pos].Kind == history.Restore {
				restores = append(restores, pos)
			}
		}
		e.Restores = append([]history.Pos(nil), e.Restores...)
		Equal(t, "extent", e, Extent{From: e.From, To: e.To, Prev: l.After[e.From-1].Chain, Chain: l.After[e.To].Chain, Time: l.Records[e.To].Time, Restores: restores})
	}
	return read
}

func wantWhole(t *testing.T, s *Store, l *packtest.Log, epoch uint64) {
	t.Helper()
	if pos := slices.Index(readable(t, s, l, epoch)[1:], false); pos >= 0 {
		t.Fatalf("%s/%s lacks position %d", l.Room, l.Replica, pos+1)
	}
}

func TestRunsInAnyOrderReadBackWhole(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, random := openOn(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
		logs := []*packtest.Log{packtest.NewLog("r", "a", 1, 7000), packtest.NewLog("r", "b", 1, 7000), packtest.NewLog("q", "a", 2, 90)}
		var runs []pack.Run
		for _, l := range logs {
			for from := history.Pos(1); from <= l.End(); {
				to := min(l.End(), from+history.Pos(random.IntN(1+random.IntN(400))))
				runs, from = append(runs, l.Run(1, max(from, 21)-20, to)), to+1
			}
		}
		random.Shuffle(len(runs), reflect.Swapper(runs))
		for batch := range slices.Chunk(runs, 3) {
			put(t, s, batch...)
			time.Sleep(time.Duration(random.IntN(5)) * time.Second)
		}
		for _, stage := range []string{"drafts", "blocks"} {
			for _, l := range logs {
				wantWhole(t, s, l, 1)
				Equal(t, "extents", len(holdingOf(s, l, 1).Extents), 1)
				for range 40 {
					pos := 1 + history.Pos(random.Uint64N(uint64(l.End())))
					var want history.Checkpoint
					if pos >= packtest.Interval {
						want = l.After[pos-pos%packtest.Interval]
					}
					Equal(t, "checkpoint in "+stage, Must(s.Checkpoint(idOf(l, 1), pos)), want)
					sought := l.Records[pos].Time
					first := slices.IndexFunc(l.Records, func(r history.Record) bool { return r.Time >= sought })
					Equal(t, "seek in "+stage, Must(s.SeekTime(idOf(l, 1), 1, l.End(), time.Unix(0, sought))), history.Pos(first))
				}
				Equal(t, "seek past the end", Must(s.SeekTime(idOf(l, 1), 1, l.End(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))), history.Pos(0))
			}
			Check(s.Flush(t.Context()))
		}
		Equal(t, "bytes left in the log and in memory", s.Stats().WALBytes+s.Stats().HeldBytes, int64(0))
	})
}

func TestReadOfADraftStartsNearTheWant(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openOn(t, vfs.NewMem())
		a, b := packtest.NewLog("r", "a", 1, 450), packtest.NewLog("r", "b", 1, 450)
		for from := history.Pos(1); from < a.End(); from += 3 {
			put(t, s, a.Run(1, from, from+2), b.Run(1, from, from+2))
		}
		for from := history.Pos(1); from <= a.End(); from++ {
			logs, starts := map[string]*packtest.Log{"a": a, "b": b}, map[string]history.Pos{"a": from, "b": a.End() + 1 - from}
			for _, stored := range Must(s.Read("r", []Want{{"a", 1, starts["a"], a.End()}, {"b", 1, starts["b"], b.End()}}, 1<<20)) {
				for _, span := range Must(Must(block.Open(stored.Data)).Spans()) {
					if start := starts[span.Replica]; span.First() > start || span.First()+2*waypointEvery < start {
						t.Fatalf("a read from %d starts at %d", start, span.First())
					}
					Equal(t, "span", span, logs[span.Replica].Span(1, span.First(), a.End()))
				}
			}
		}
	})
}

func TestRunsAndConflicts(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	l, other := packtest.NewLog("r", "a", 1, 100), packtest.NewLog("r", "a", 2, 100)
	put(t, s, l.Run(1, 1, 50))
	refused := Must(s.Append(t.Context(), packtest.Pack(other.Run(1, 51, 60), other.Run(1, 40, 60), l.Run(1, 51, 55))))
	Equal(t, "conflicts", refused, []Refusal{{Index: 0, Err: ErrConflict}, {Index: 1, Err: ErrConflict}})
	Check(s.Claim([]Claim{{idOf(l, 2), []byte("second")}}))
	refused = Must(s.Append(t.Context(), packtest.Pack(other.Run(2, 1, 100), l.Run(1, 56, 60))))
	Equal(t, "warnings", timeless(refused), []Refusal{{Index: 1, Err: ErrSucceeded}})
	wantWhole(t, s, other, 2)
	Equal(t, "the earlier run's first lack", slices.Index(readable(t, s, l, 1)[1:], false), 60)

	forged := l.Run(2, 1, 5)
	forged.Contents[2] = forged.Contents[3]
	if _, err := s.Append(t.Context(), packtest.Pack(forged)); !errors.Is(err, pack.ErrChain) {
		t.Fatalf("a broken chain gave %v", err)
	}
}

func TestDeclaredGapsCannotBeFilled(t *testing.T) {
	s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 200)
	span := l.Span(1, 101, 110)
	span.Gap, span.Prev = 30, l.After[70].Chain
	span.Chain = span.Prev
	for i := range span.Records {
		span.Chain = new(history.Chainer).NextRecord(span.Chain, &span.Records[i])
	}
	put(t, s, packtest.FromSpan("r", &span), l.Run(1, 1, 70))
	Equal(t, "gap", holdingOf(s, l, 1).Extents[1].Gap, uint64(30))
	Equal(t, "checkpoint across the gap", Must(s.Checkpoint(idOf(l, 1), 105)), l.After[64])
	Equal(t, "filling", Must(s.Append(t.Context(), packtest.Pack(l.Run(1, 80, 90)))), []Refusal{{Index: 0, Err: ErrConflict}})
	put(t, s, l.Run(1, 150, 160))
	Equal(t, "checkpoint across a hole", Must(s.Checkpoint(idOf(l, 1), 155)), history.Checkpoint{})
}

func TestImportAndDrop(t *testing.T) {
	from, fs, l := openOn(t, vfs.NewMem()), vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 5000)
	put(t, from, l.Run(1, 1, 5000))
	to := openOn(t, fs)
	put(t, to, l.Run(1, 2000, 2100))
	Check(to.Claim([]Claim{{idOf(l, 9), []byte("claim")}}))
	Check(to.Import(everything(from, l, 1)))
	wantWhole(t, to, l, 1)
	wantWhole(t, openOn(t, fs.CrashClone(vfs.CrashCloneCfg{})), l, 1)

	Equal(t, "dropped against advice", Must(to.Drop("r", true, func(Room) bool { return false })), false)
	Equal(t, "dropped", Must(to.Drop("r", true, func(Room) bool { return true })), true)
	Check(to.Flush(t.Context()))
	Equal(t, "room", Must(to.Room("r")), Room{Logs: []Log{{"a", []Run{{Epoch: 9, Claim: []byte("claim")}}}}})
	Equal(t, "blocks", len(everything(to, l, 1)), 0)
}

func TestShedKeepsWhatIsNeededOrInNoBlockYet(t *testing.T) {
	fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 100)
	s := openOn(t, fs)
	put(t, s, l.Run(1, 1, 10), l.Run(1, 21, 30), l.Run(1, 41, 50))
	Check(s.Flush(t.Context()))
	put(t, s, l.Run(1, 61, 70))
	Check(s.Shed("r", func(_ RunID, held Stretch) bool { return held.From != 21 }))
	put(t, s, l.Run(1, 71, 80))
	Check(s.Flush(t.Context()))
	for _, s := range []*Store{s, openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
		Equal(t, "lacking", new(holdingOf(s, l, 1)).lacks(nil, 1, 80), []Stretch{{From: 1, To: 20}, {From: 31, To: 60}})
		Equal(t, "blocks of what is shed", len(Must(s.Read("r", []Want{{"a", 1, 1, 20}, {"a", 1, 31, 60}}, 1<<20))), 0)
		Equal(t, "blocks of what is kept", len(Must(s.Read("r", []Want{{"a", 1, 21, 30}}, 1<<20))), 1)
	}
}

func TestMarksRoomsAndFeed(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	_, cursor, complete := s.Changed(Cursor{})
	Equal(t, "complete from nowhere", complete, false)
	var names []string
	for i := range 600 {
		names = append(names, string(bytes.Repeat([]byte{0xff}, i)))
	}
	var runs []pack.Run
	for _, name := range names {
		runs = append(runs, packtest.NewLog(name, "a", 1, 1).Run(1, 1, 1))
	}
	put(t, s, runs...)
	changed, cursor, _ := s.Changed(cursor)
	Equal(t, "changed", changed, names)
	var listed []string
	for name, err := range s.Rooms("") {
		listed = append(listed, Must(name, err))
	}
	Equal(t, "listed", listed, names)

	newer := source.Mark{Key: "k", Version: 2, Value: []byte("new")}
	Check(s.PutMarks("", []source.Mark{newer, {Key: "gone", Version: 1, Value: []byte("x")}}))
	Check(s.PutMarks("", []source.Mark{{Key: "k", Version: 1, Value: []byte("old")}, {Key: "gone", Version: 2}}))
	Equal(t, "mark", Must(s.Mark("", "k")), newer)
	Equal(t, "deleted mark", Must(s.Mark("", "gone")), source.Mark{})

	put(t, s, runs[1], packtest.NewLog(names[2], "a", 1, 2).Run(1, 2, 2))
	Check(s.Flush(t.Context()))
	changed, _, _ = s.Changed(cursor)
	Equal(t, "changed again", changed, names[2:3])
}

func TestTheFeedHasRecordsThatContinueATip(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 2)
		put(t, s, l.Run(1, 1, 1))
		_, cursor, _ := s.Changed(Cursor{})
		put(t, s, l.Run(1, 2, 2))
		changed, _, _ := s.Changed(cursor)
		Equal(t, "changed", changed, []string{"r"})
	})
}

func TestIdleRoomsLeaveMemory(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 20)
		put(t, s, l.Run(1, 1, 10))
		time.Sleep(3 * time.Minute)
		Equal(t, "resident", s.rooms.resident("r", false), (*room)(nil))
		put(t, s, l.Run(1, 11, 20))
		wantWhole(t, s, l, 1)
	})
}

func TestRetentionCutsAtCheckpointsAndFreesSpace(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 300)
		put(t, s, l.Run(1, 1, 100))
		time.Sleep(30 * time.Minute)
		put(t, s, l.Run(2, 91, 110)) // it supersedes a tail, and has no checkpoint of its own
		time.Sleep(20 * time.Minute)
		put(t, s, l.Run(2, 111, 300))
		Equal(t, "expired early", holdingOf(s, l, 1).Expired, history.Pos(0))

		time.Sleep(15 * time.Minute)
		Equal(t, "first run", holdingOf(s, l, 1).Expired, history.Pos(100))
		Equal(t, "floor where the second run begins", Must(s.Checkpoint(idOf(l, 1), 90)), l.After[90])
		time.Sleep(30 * time.Minute)
		Equal(t, "second run", holdingOf(s, l, 2).Expired, history.Pos(110))
		Equal(t, "floor", Must(s.Checkpoint(idOf(l, 2), 120)), l.After[110])
		Equal(t, "first readable", slices.Index(readable(t, s, l, 2), true), 111)

		time.Sleep(30 * time.Minute)
		lapsed := []Refusal{{Err: ErrLapsed, Positions: Stretch{From: 250, To: 300}}}
		Equal(t, "the answer to a repeat", Must(s.Append(t.Context(), packtest.Pack(l.Run(2, 250, 300)))), lapsed)
		h := holdingOf(s, l, 2)
		Equal(t, "at last", []int{int(h.Expired), len(h.Extents), len(h.Damaged)}, []int{300, 0, 0})
		Equal(t, "last floor", Must(s.Checkpoint(idOf(l, 2), 300)), l.After[300])
		Equal(t, "files", len(Must(s.options.FS.List("data/blocks"))), 0)
	})
}

func TestRetentionKeepsTheBaseOfARunWithNoRecords(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 100)
		put(t, s, l.Run(1, 1, 90))
		time.Sleep(10 * time.Minute)
		put(t, s, l.Run(1, 91, 100))
		Check(s.Claim([]Claim{{idOf(l, 2), []byte{1, 90}}, {idOf(l, 3), []byte{1, 95}}}))
		time.Sleep(70 * time.Minute)
		for _, pos := range []history.Pos{90, 95, 100} {
			Equal(t, "floor", Must(s.Checkpoint(idOf(l, 1), pos)), l.After[pos])
		}
	})
}

func TestDroppedRoomsFreeTheirSpace(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s, kept := openOn(t, fs), packtest.NewLog("kept", "a", 1, 3000)
		put(t, s, kept.Run(1, 1, 3000))
		Check(s.Flush(t.Context()))
		alone := s.Stats().BlockBytes
		put(t, s, packtest.NewLog("dropped", "a", 2, 3000).Run(1, 1, 3000))
		Check(s.Flush(t.Context()))
		Must(s.Drop("dropped", false, func(Room) bool { return true }))
		time.Sleep(time.Minute)
		for _, s := range []*Store{s, openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
			time.Sleep(time.Minute) // a crash may bring the old file back for a moment
			Equal(t, "bytes", s.Stats().BlockBytes, alone)
			Equal(t, "scrub", Must(s.Scrub(t.Context(), 0)).DamagedBlocks, int64(0))
			wantWhole(t, s, kept, 1)
		}
		time.Sleep(time.Hour + 2*time.Minute)
		Equal(t, "expired on time", holdingOf(s, kept, 1).Expired, kept.End())
	})
}

func TestManyRunsSurviveAReopening(t *testing.T) {
	fs := vfs.NewMem()
	s := openOn(t, fs)
	for _, epoch := range []uint64{2, 5, 1, 4} {
		for _, replica := range []string{"b", "a"} {
			l := packtest.NewLog("r", replica, 1, 60)
			Must(s.Append(t.Context(), packtest.Pack(l.Run(epoch, 1, history.Pos(10*epoch)))))
			Check(s.Claim([]Claim{{idOf(l, epoch), []byte(replica)}}))
		}
		Check(s.Flush(t.Context()))
		before := Must(s.Room("r"))
		Check(s.Close())
		s = openOn(t, fs)
		Equal(t, "room", Must(s.Room("r")), before)
	}
}

func timeless(refused []Refusal) []Refusal {
	for i := range refused {
		refused[i].For = 0
	}
	return refused
}
