package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func (s *shortStore) asStored(from, to history.Pos, replicas ...string) []Block {
	var wants []Want
	for _, replica := range replicas {
		wants = append(wants, Want{replica, 1, from, to})
	}
	return Must(s.ReadAsStored("r", wants, math.MaxInt))
}

func (s *shortStore) positions(replica string) (held history.Positions) {
	for _, e := range Must(s.Room("r")).Run(replica, 1).Extents {
		held = held.Add(e.From, e.To)
	}
	return held
}

func TestAShortBlockIsImportedOnlyOnWhatItRestsOn(t *testing.T) {
	bubble(t, func(t *testing.T) {
		peer, s, a := openShort(t, vfs.NewMem()), openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 1500)
		peer.shelve(a, 1, 1408, 128)
		peer.send(a, 1409, 1500)
		Check(s.Import(peer.asStored(129, 1500, "a")))
		Equal(t, "what rests on nothing that it lacks", s.positions("a"), history.Between(1025, 1500))

		early := peer.asStored(1, 1024, "a")
		slices.Reverse(early)
		Check(s.Import(early))
		wantWhole(t, s.Store, a, 1)
		Equal(t, "its short blocks", s.shortBlocks(), 12)
		s.merge()
		wantWhole(t, s.Store, a, 1)
		Equal(t, "and those after a merge", s.shortBlocks(), 0)
	})
}

func TestWhateverIsImportedInShortCanBeRead(t *testing.T) {
	for seed := range uint64(3) {
		bubble(t, func(t *testing.T) {
			const end = 2500
			random, peer, s := rand.New(rand.NewPCG(seed, 1)), openShort(t, vfs.NewMem()), openShort(t, vfs.NewMem())
			logs := []*packtest.Log{packtest.NewKeyedLog("r", "a", 1, end), packtest.NewKeyedLog("r", "b", 1, end)}
			for sent := [2]history.Pos{}; min(sent[0], sent[1]) < end; {
				if i := random.IntN(2); sent[i] < end {
					to := min(end, sent[i]+1+history.Pos(random.IntN(100)))
					peer.send(logs[i], sent[i]+1, to)
					sent[i] = to
				}
				if random.IntN(4) == 0 {
					Check(peer.Flush(t.Context()))
				}
				from, replicas := 1+history.Pos(random.IntN(int(sent[0])+1)), [][]string{{"a"}, {"b"}, {"b", "a"}}[random.IntN(3)]
				Check(s.Import(peer.asStored(from, from+300, replicas...)))
				if random.IntN(8) > 0 {
					continue
				}
				for i, l := range logs {
					for _, held := range s.positions(l.Replica) {
						read := Must(s.Read("r", []Want{{l.Replica, 1, held.From, held.To}}, math.MaxInt))
						Equal(t, "all that is held is read", wantSpans(t, read, l, logs[1-i]).Covers(held.From, held.To), true)
					}
				}
			}
			Check(s.Import(peer.asStored(1, end, "a", "b")))
			wantWhole(t, s.Store, logs[0], 1)
			wantWhole(t, s.Store, logs[1], 1)
			Equal(t, "damaged blocks", s.Stats().DamagedBlocks, int64(0))
		})
	}
}

func TestARoomWithDamageIsCopiedWhole(t *testing.T) {
	bubble(t, func(t *testing.T) {
		peer, a := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 1280)
		peer.shelve(a, 1, 1280, 128)
		isShort := func(b Block) bool { return block.IsShort(b.Data) }
		Equal(t, "short before", slices.ContainsFunc(peer.asStored(1025, 1280, "a"), isShort), true)
		peer.spoil(Must(peer.current(RunID{"r", "a", 1}, entry{Stretch: Stretch{From: 1, To: 1}})).at)
		peer.asStored(1, 128, "a")
		Equal(t, "and after", slices.ContainsFunc(peer.asStored(1025, 1280, "a"), isShort), false)
	})
}

func TestAShortBlockThatBreaksItsChainIsNotImported(t *testing.T) {
	bubble(t, func(t *testing.T) {
		peer, s, a := openShort(t, vfs.NewMem()), openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 200)
		peer.sendSpoilt(a, 100)
		Check(peer.Flush(t.Context()))
		Check(s.Import(peer.asStored(1, 200, "a")))
		Equal(t, "it takes the spoilt record for a copy", s.positions("a").Has(100), false)
		Check(s.Import(everything(peer.Store, a, 1)))
		Equal(t, "what it holds once the peer has spelled them out", s.positions("a"), history.Between(1, 64).Add(129, 200))
		Equal(t, "what the peer knows to be damaged", holdingOf(peer.Store, a, 1).Damaged, history.Between(65, 128))
	})
}

// The second block rests on what is held, and through that on the first, which isn't stored yet.
func TestShortBlocksThatFillSeveralHolesAreImportedTogether(t *testing.T) {
	bubble(t, func(t *testing.T) {
		peer, s, a := openShort(t, vfs.NewMem()), openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 60)
		peer.shelve(a, 1, 60, 2)
		Check(s.Import([]Block{blockOf(a, 1, 21, 22)}))
		Check(s.Import(slices.Concat(peer.asStored(1, 20, "a"), peer.asStored(23, 60, "a"))))
		wantWhole(t, s.Store, a, 1)
	})
}

// A replay files an import again, and so may bring back a block without the records that it rests on.
func TestAHandOffAndACrashLeaveNoCopyThatCannotBeRead(t *testing.T) {
	for _, handOff := range []func(*shortStore){
		func(s *shortStore) { Must(s.Drop("r", false, func(Room) bool { return true })) },
		func(s *shortStore) { Check(s.Shed("r", func(RunID, Stretch) bool { return true })) },
	} {
		bubble(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			peer, s, a := openShort(t, vfs.NewMem()), openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 22)
			peer.shelve(a, 1, 22, 11)
			Check(s.Import(peer.asStored(1, 11, "a")))
			Check(s.Flush(t.Context()))
			Check(s.Import(peer.asStored(12, 22, "a")))
			for range 2 { // the second time, the import is known only from the replay
				handOff(s)
				Check(s.flushIndex())
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s = openShort(t, fs)
				shown := s.positions("a")
				Equal(t, "what can be read of what it shows", wantSpans(t, everything(s.Store, a, 1), a), shown)
			}
			Check(s.Flush(t.Context()))
			handOff(s)
			Equal(t, "what a later hand-off leaves", s.positions("a"), history.Positions(nil))
		})
	}
}

func TestAnImportThatBringsNothingHoldsNoRoomOnAnIdleStore(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		peer, s, a := openShort(t, vfs.NewMem()), openShort(t, fs), packtest.NewKeyedLog("r", "a", 1, 11)
		peer.shelve(a, 1, 11, 11)
		Check(s.Import(peer.asStored(1, 11, "a")))
		Check(s.Close())
		s = openShort(t, fs)
		Check(s.Import(peer.asStored(1, 11, "a")))
		Equal(t, "dropped", Must(s.Drop("r", false, func(Room) bool { return true })), true)
	})
}
