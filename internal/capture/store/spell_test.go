package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// shortStore is a store that a recorder sends short records to.
type shortStore struct {
	*merging
	t      *testing.T
	sender packtest.Sender
}

func openShort(t *testing.T, fs disk.FS) *shortStore {
	return &shortStore{merging: openMerging(t, fs, shortLevel), t: t}
}

func (s *shortStore) send(l *packtest.Log, from, to history.Pos) {
	s.t.Helper()
	Equal(s.t, "refusals", Must(s.Append(s.t.Context(), packtest.PackShort(s.sender.Shorten(l, 1, from, to)))), []Refusal(nil))
}

// shelve sends some positions, so many to a block.
func (s *shortStore) shelve(l *packtest.Log, from, to, each history.Pos) {
	s.t.Helper()
	for ; from <= to; from += each {
		s.send(l, from, min(from+each-1, to))
		Check(s.Flush(s.t.Context()))
	}
}

func (s *shortStore) shortBlocks() (count int) {
	for _, f := range s.shelf.list() {
		Must(s.shelf.scan(f.id, 0, f.durable, func(_ location, b Block) error {
			if block.IsShort(b.Data) {
				count++
			}
			return nil
		}))
	}
	return count
}

// spoil flips a bit in the block that holds a position, or flips it back.
func (s *shortStore) spoil(at location) {
	file, one := Must(s.options.FS.OpenReadWrite(s.shelf.path(at.file), "")), make([]byte, 1)
	Must(file.ReadAt(one, at.offset+frame.HeadSize+5))
	one[0] ^= 1
	Must(file.WriteAt(one, at.offset+frame.HeadSize+5))
	Check(file.Close())
}

func wantSpans(t *testing.T, blocks []Block, logs ...*packtest.Log) (read history.Positions) {
	t.Helper()
	for _, b := range blocks {
		for _, span := range Must(block.Decode(b.Data)) {
			i := slices.IndexFunc(logs, func(l *packtest.Log) bool { return l.Replica == span.Replica })
			if Check(logs[i].Check(&span)); i == 0 {
				read = read.Add(span.First(), span.Last())
			}
		}
	}
	return read
}

func TestShortRecordsReadBackWholeFromAnyPosition(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
		s, a, b := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 2500), packtest.NewKeyedLog("r", "b", 1, 2500)
		for from := history.Pos(1); from <= a.End(); {
			to := min(a.End(), from+history.Pos(random.IntN(30)))
			if s.send(a, from, to); random.IntN(10) == 0 { // as a peer's copy comes, with short records resting on it
				s.sender.Shorten(b, 1, from, to)
				Check(s.Import([]Block{blockOf(b, 1, from, to)}))
			} else {
				s.send(b, from, to)
			}
			if from = to + 1; random.IntN(3) == 0 && to < 2200 {
				Check(s.Flush(t.Context()))
			}
		}
		check := func() {
			wantWhole(t, s.Store, a, 1)
			wantWhole(t, s.Store, b, 1)
			for range 60 {
				from := 1 + history.Pos(random.Uint64N(uint64(a.End())))
				want := Want{"b", 1, from, min(from+20, b.End())}
				Equal(t, "read", wantSpans(t, Must(s.Read("r", []Want{want}, math.MaxInt)), b, a).Covers(want.From, want.To), true)
				Check(s.ReadLoose("r", []Want{want}, math.MaxInt, func(Loose) { t.Error("a loose record") }, func(blocks []Block) {
					Equal(t, "followed", wantSpans(t, blocks, b, a).Covers(want.From, want.To), true)
				}))
				_, tail, err := s.Tail(idOf(b, 1), 1, from, math.MaxInt)
				tail.Chain = b.After[from].Chain
				Equal(t, "tail", Must(tail, err), b.After[from])
				sought := b.Records[from].Time
				first := slices.IndexFunc(b.Records, func(r history.Record) bool { return r.Time >= sought })
				Equal(t, "seek", Must(s.SeekTime(idOf(b, 1), 1, b.End(), time.Unix(0, sought))), history.Pos(first))
			}
		}
		check()
		Check(s.Close())
		s = openShort(t, fs)
		check()
		Equal(t, "it has short blocks", s.shortBlocks() > 0, true)
		s.merge()
		Equal(t, "short blocks after the merge", s.shortBlocks(), 0)
		check()
	})
}

func TestAReadLooksBackOnceAndNoFurtherThanItMust(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 640)
		s.shelve(l, 1, 640, 2)
		for _, from := range []history.Pos{321, 361} {
			var h hand
			sp := s.spelling("r", &h)
			wantSpans(t, Must(s.read(sp, []Want{{"a", 1, from, 420}}, math.MaxInt)), l)
			h.close()
			if most := (420 - 320) / 2; len(sp.decoded) > most {
				t.Errorf("a read from %d decodes %d blocks, where %d follow the checkpoint", from, len(sp.decoded), most)
			}
		}
	})
}

func TestExpiryKeepsTheValuesThatLaterRecordsRestOn(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 200)
		for from := history.Pos(1); from < l.End(); from += 5 { // too slow for a checkpoint in each period
			s.shelve(l, from, from+4, 5)
			time.Sleep(3 * time.Minute)
			synctest.Wait()
			if from%40 == 1 {
				Check(s.Close())
				s.merging = openMerging(t, fs, shortLevel)
			}
			readable(t, s.Store, l, 1)
			h, past := holdingOf(s.Store, l, 1), max(int(from)+4-95, 0)
			if int(h.Expired) < past-10 || int(h.Expired) > past || len(h.Damaged) > 0 {
				t.Fatalf("with %d positions past retention, it holds %+v", past, h)
			}
		}
		s.merge()
		readable(t, s.Store, l, 1)
		time.Sleep(time.Hour + 3*time.Minute)
		Equal(t, "expired once it is idle", holdingOf(s.Store, l, 1).Expired, l.End())
		Equal(t, "values kept", Must(s.index.Get(runPrefix(index.ValueKeys, idOf(l, 1)))), []byte(nil))
	})
}

func TestAPeersFloorCutsNothingThatIsRestedOn(t *testing.T) {
	for _, shelved := range []history.Pos{20, 30, 60} { // the rest is in a draft
		bubble(t, func(t *testing.T) {
			s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 60)
			s.shelve(l, 1, shelved, 10)
			if shelved < l.End() {
				s.send(l, shelved+1, l.End())
			}
			for _, floor := range []history.Pos{15, 20, 27, 41} {
				Check(s.Expire("r", Floors{idOf(l, 1): {l.After[floor]}}))
				Equal(t, "readable", slices.Index(readable(t, s.Store, l, 1), true), int(floor+1))
				Equal(t, "damaged", holdingOf(s.Store, l, 1).Damaged, history.Positions(nil))
			}
			Check(s.Flush(t.Context()))
			s.merge()
			Equal(t, "readable once merged", slices.Index(readable(t, s.Store, l, 1), true), 42)
			Equal(t, "short blocks", s.shortBlocks(), 0)
		})
	}
}

func TestWhatRestsOnDamageIsNoCopy(t *testing.T) {
	for _, cure := range []string{"a peer has it all", "a peer has the rotten block", "the block reads again"} {
		bubble(t, func(t *testing.T) {
			s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 100)
			s.shelve(l, 1, 40, 10)
			s.send(l, 41, 100)
			rotten := entriesOf(s.Store, l)[1]
			s.spoil(rotten.at)
			Must(s.Scrub(t.Context(), 0))
			time.Sleep(time.Second)
			Check(s.Reread(t.Context()))
			Equal(t, "damaged, up to the checkpoint", holdingOf(s.Store, l, 1).Damaged, history.Between(11, 64))
			readable(t, s.Store, l, 1)
			switch cure {
			case "a peer has it all":
				Check(s.Import([]Block{blockOf(l, 1, 11, 64)}))
			case "a peer has the rotten block":
				Check(s.Import([]Block{blockOf(l, 1, 11, 20)}))
			default:
				s.spoil(rotten.at)
			}
			Check(s.Reread(t.Context()))
			wantWhole(t, s.Store, l, 1)
		})
	}
}

// sendSpoilt sends a log with one record that breaks its chain. No node can see that before it acknowledges the pack, since its sum is of the wrong records.
func (s *shortStore) sendSpoilt(l *packtest.Log, pos history.Pos) {
	s.t.Helper()
	run := l.Run(1, 1, l.End())
	run.Link(new(history.Chainer), run.Prev)
	run.Contents[pos-1] = bytes.Replace(run.Contents[pos-1], []byte("what"), []byte("that"), 1)
	spoilt := new(pack.Shortener).Shorten(&run, new(pack.Basis), packtest.Start, time.Hour)
	Equal(s.t, "refusals", Must(s.Append(s.t.Context(), packtest.PackShort(spoilt))), []Refusal(nil))
}

func TestShortRecordsThatBreakTheirChainReachNoReader(t *testing.T) {
	for _, finder := range []string{"a read", "the merge"} {
		bubble(t, func(t *testing.T) {
			s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 200)
			s.sendSpoilt(l, 100)
			if finder == "a read" {
				Equal(t, "read from the draft", wantSpans(t, everything(s.Store, l, 1), l), history.Between(1, 64).Add(129, 200))
				time.Sleep(time.Second)
				Check(s.Reread(t.Context()))
			} else {
				Check(s.Flush(t.Context()))
				s.merge()
			}
			Equal(t, "damaged", holdingOf(s.Store, l, 1).Damaged, history.Between(65, 128))
			Check(s.Reread(t.Context()))
			readable(t, s.Store, l, 1)
			Equal(t, "damaged after another try", holdingOf(s.Store, l, 1).Damaged, history.Between(65, 128))
		})
	}
}

func TestAFloorWaitsUntilWhatRestsOnItIsInBlocks(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 60)
		s.shelve(l, 1, 20, 10)
		s.send(l, 21, 60)
		Check(s.Expire("r", Floors{idOf(l, 1): {l.After[15]}}))
		Check(s.flushIndex())
		Equal(t, "readable after a power cut", readable(t, openShort(t, fs.CrashClone(vfs.CrashCloneCfg{})).Store, l, 1)[16:], slices.Repeat([]bool{true}, 45))
	})
}

func TestAFloorsValuesOutliveAStartOnAFullDisk(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newSmall(1 << 30)
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 60)
		s.shelve(l, 1, 20, 20)
		Must(s.Append(t.Context(), noisy(0, 1<<20)))
		time.Sleep(30 * time.Minute)
		s.shelve(l, 21, 60, 40)
		fs.size.Store(bytesUnder(fs, "data"))
		time.Sleep(40 * time.Minute)
		_ = s.Close()
		fs.size.Store(1 << 30)
		Equal(t, "readable", readable(t, openShort(t, fs).Store, l, 1)[20:], append([]bool{false}, slices.Repeat([]bool{true}, 40)...))
	})
}

func TestOnlyABusyRoomsBlocksAreSpelledOutAtOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := &shortStore{merging: &merging{Store: Must(Open(Options{Dir: "data", FS: vfs.NewMem(), Memory: 16 << 20, Level: shortLevel}))}, t: t}, packtest.NewKeyedLog("r", "a", 1, 4096)
		defer s.Close()
		s.shelve(l, 1, 10, 10)
		s.send(l, 11, 2048)
		time.Sleep(time.Second)
		Equal(t, "blocks, and short ones", []int{int(s.Stats().Blocks), s.shortBlocks()}, []int{2, 1})
		s.send(l, 2049, 4000)
		time.Sleep(time.Minute)
		Equal(t, "with a slow one", []int{int(s.Stats().Blocks), s.shortBlocks()}, []int{3, 2})
		s.send(l, 4001, 4096)
		wantWhole(t, s.Store, l, 1)
	})
}

func TestNoRoomOfALargeFleetIsBusy(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := &shortStore{merging: &merging{Store: Must(Open(Options{Dir: "data", FS: vfs.NewMem(), Level: shortLevel}))}, t: t}, packtest.NewKeyedLog("r", "a", 1, 2048)
		defer s.Close()
		s.send(l, 1, 10)
		s.backlog.records.Add(mostBusyRooms * 2048) // of other rooms
		s.send(l, 11, 2048)
		time.Sleep(time.Second)
		Equal(t, "blocks, and short ones", []int{int(s.Stats().Blocks), s.shortBlocks()}, []int{1, 1})
	})
}

func TestAReaderGetsSmallShortBlocksAsOne(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, a, b := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 400), packtest.NewKeyedLog("r", "b", 1, 400)
		s.shelveBoth(a, b, 10)
		for _, from := range []history.Pos{201, 201, 1, 1, 105} { // with what earlier reads have left
			blocks, _, err := s.ReadSome("r", []Want{{"a", 1, from, 400}, {"b", 1, from, 400}}, math.MaxInt, math.MaxInt)
			Equal(t, "at most two blocks", len(Must(blocks, err)) <= 2, true)
			Equal(t, "read", []bool{wantSpans(t, blocks, a, b).Covers(from, 400), wantSpans(t, blocks, b, a).Covers(from, 400)}, []bool{true, true})
		}
	})
}

func TestALongReadOfShortBlocksComesInOrder(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 16_000)
		s.shelve(l, 1, l.End(), 500)
		blocks, _, err := s.ReadSome("r", []Want{{"a", 1, 1, l.End()}}, math.MaxInt, math.MaxInt)
		Equal(t, "it has several blocks", len(Must(blocks, err)) > 2, true)
		for n := range blocks {
			Equal(t, "stretches so far", len(wantSpans(t, blocks[:n+1], l)), 1)
		}
		Equal(t, "read", wantSpans(t, blocks, l), history.Between(1, l.End()))
	})
}

func TestAReadCanBeHeldToSoMuchSpelling(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 400)
		s.shelve(l, 1, 300, 10)
		s.send(l, 301, 400)
		blocks, spelled, err := s.ReadSome("r", []Want{{"a", 1, 1, 400}}, math.MaxInt, 1)
		Equal(t, "read", wantSpans(t, Must(blocks, err), l), history.Between(1, 10))
		Equal(t, "it has passed the bound", spelled > 1, true)
		blocks, _, err = s.ReadSome("r", []Want{{"a", 1, 1, 400}}, math.MaxInt, 1)
		Equal(t, "read again, with the first block at hand", wantSpans(t, Must(blocks, err), l), history.Between(1, 20))
	})
}

// The damage is a read error that passes, and the records were acknowledged before it.
func TestAReplayKeepsShortRecordsThatRestOnLaterDamage(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 60)
		s.shelve(l, 1, 20, 10)
		s.send(l, 21, 40)
		s.send(l, 41, 60)
		Check(errors.Join(s.lose(idOf(l, 1), entriesOf(s.Store, l)[0]), s.flushIndex()))
		s = openShort(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		Equal(t, "damaged", holdingOf(s.Store, l, 1).Damaged, history.Between(1, 60))
		Must(s.Scrub(t.Context(), 0))
		wantWhole(t, s.Store, l, 1)
	})
}

// strandInTwoFiles leaves 1-10 in a file with a read error, and 11-30, which rest on those, in an earlier file.
func strandInTwoFiles(t *testing.T) (s *shortStore, l *packtest.Log, base location, stranded blockFile) {
	s, l = openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 30)
	s.shelve(l, 1, 30, 10)
	stranded, _ = s.shelf.lookUp(entriesOf(s.Store, l)[0].at.file)
	s.spoil(entriesOf(s.Store, l)[0].at)
	Must(s.Scrub(t.Context(), 0))
	time.Sleep(2 * time.Minute)
	Check(s.Import([]Block{blockOf(l, 1, 1, 10)}))
	base = entriesOf(s.Store, l)[0].at
	s.spoil(base)
	Must(s.Scrub(t.Context(), 0))
	s.damage.rereads.take() // as after a restart
	Equal(t, "damaged", holdingOf(s.Store, l, 1).Damaged, history.Between(1, 30))
	return s, l, base, stranded
}

func TestOneScrubTakesBackBlocksInAnyOrder(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l, base, _ := strandInTwoFiles(t)
		s.spoil(base)
		Must(s.Scrub(t.Context(), 0))
		wantWhole(t, s.Store, l, 1)
	})
}

func TestAFileStaysWhileItsBlocksWaitForWhatTheyRestOn(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l, base, stranded := strandInTwoFiles(t)
		Check(s.shelf.blank(stranded.id, []location{{stranded.id, 0, int(Must(frame.Size(Must(s.options.FS.Open(s.shelf.path(stranded.id))), 0)))}}))
		Must(s.Scrub(t.Context(), 0)) // which finds no bad byte in it any more
		s.merge()
		stranded, _ = s.shelf.lookUp(stranded.id)
		s.shelf.finish(&stranded)
		Check(s.rewrite(stranded, 0))
		s.spoil(base)
		Must(s.Scrub(t.Context(), 0))
		wantWhole(t, s.Store, l, 1)
	})
}

// With short records one read error takes more with it, and the next scrub may be a day away.
func TestLostBlocksAreTriedAgainAfterARestart(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 30)
		s.shelve(l, 1, 30, 10)
		Check(errors.Join(s.lose(idOf(l, 1), entriesOf(s.Store, l)[0]), s.settleDoubts(), s.Close()))
		s = openShort(t, fs)
		Equal(t, "damaged", holdingOf(s.Store, l, 1).Damaged, history.Between(1, 30))
		Check(s.Reread(t.Context()))
		wantWhole(t, s.Store, l, 1)
	})
}

func TestABlockThatIsLostInTwoStepsIsTriedAgainForBoth(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, l := openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 30)
		s.shelve(l, 1, 30, 30)
		whole := entriesOf(s.Store, l)[0]
		rest := whole
		rest.From = 21
		Check(errors.Join(s.unlist(idOf(l, 1), whole, unspelled, rest), s.lose(idOf(l, 1), rest)))
		Check(errors.Join(s.Import([]Block{blockOf(l, 1, 21, 30)}), s.Flush(t.Context()), s.Close()))
		s = openShort(t, fs)
		Equal(t, "damaged", holdingOf(s.Store, l, 1).Damaged, history.Between(1, 20))
		Check(s.Reread(t.Context()))
		wantWhole(t, s.Store, l, 1)
	})
}

func TestDraftsAreSpelledOutOnlyWhileThereIsRoomToSpare(t *testing.T) {
	bubble(t, func(t *testing.T) {
		opened := Must(Open(Options{Dir: "data", FS: vfs.NewMem(), Memory: 16 << 20, Level: shortLevel, SpellsDrafts: true}))
		s, l := &shortStore{merging: &merging{Store: opened}, t: t}, packtest.NewKeyedLog("r", "a", 1, 30)
		defer s.Close()
		workFor := func(oneIn int64) {
			s.ingest.worked.Store(int64(cap(s.ingest.cores)) * int64(loadInterval) / oneIn)
			s.ingest.measureLoad()
		}
		workFor(17)
		s.shelve(l, 1, 10, 10)
		Equal(t, "short blocks while it is nearly idle", s.shortBlocks(), 0)
		workFor(15)
		s.shelve(l, 11, 20, 10)
		Equal(t, "under load", s.shortBlocks(), 1)
		time.Sleep(2 * loadInterval)
		s.shelve(l, 21, 30, 10)
		Equal(t, "afterwards", s.shortBlocks(), 1)
		wantWhole(t, s.Store, l, 1)
	})
}

func TestOpenBugSmallEditsOfALargeValueTakeLittleDiskBeforeTheirMerge(t *testing.T) {
	OpenBug(t, "quiet-rooms-with-large-values-swell-until-their-merge")
	growth := func(spells bool) (bytes int64) {
		bubble(t, func(t *testing.T) {
			opened := Must(Open(Options{Dir: "data", FS: vfs.NewMem(), Memory: 16 << 20, Level: shortLevel, SpellsDrafts: spells}))
			s, l := &shortStore{merging: &merging{Store: opened}, t: t}, packtest.NewEditedLog("r", "a", 40<<10, 33)
			defer s.Close()
			s.shelve(l, 1, 3, 3)
			first := s.Stats().BlockBytes
			s.shelve(l, 4, 33, 3)
			bytes = s.Stats().BlockBytes - first
		})
		return bytes
	}
	if idle, loaded := growth(true), growth(false); idle > 4*loaded {
		t.Errorf("ten blocks take %d bytes on an idle node, and %d on a loaded one", idle, loaded)
	}
}
