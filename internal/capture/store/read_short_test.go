package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// spellParcel is a reader's part of ReadShort.
func spellParcel(blocks, grounds []Block) (spans []history.Span, _ error) {
	var parcel block.Parcel
	for _, b := range slices.Concat(blocks, grounds) {
		parcel.Blocks = append(parcel.Blocks, Must(block.Open(b.Data)))
	}
	spelling := block.NewSpelling()
	defer spelling.End()
	for _, b := range parcel.Blocks[:len(blocks)] {
		some, err := b.Spans()
		if b.IsShort() {
			some, err = spelling.Spans(b, &parcel)
		}
		if spans = append(spans, some...); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// readShort checks what a reader makes of some positions of all logs, and returns how many short blocks and grounds that took.
func (s *shortStore) readShort(from, to history.Pos, logs ...*packtest.Log) (shortBlocks, groundBlocks int) {
	s.t.Helper()
	var wants []Want
	for _, l := range logs {
		wants = append(wants, Want{l.Replica, 1, from, to})
	}
	blocks, grounds, _, err := s.ReadShort("r", wants, math.MaxInt, math.MaxInt)
	Check(err)
	read := make([]history.Positions, len(logs))
	for _, span := range Must(spellParcel(blocks, grounds)) {
		if i := slices.IndexFunc(logs, func(l *packtest.Log) bool { return l.Replica == span.Replica }); i >= 0 {
			Check(logs[i].Check(&span))
			read[i] = read[i].Add(span.First(), span.Last())
		}
	}
	for i := range logs {
		Equal(s.t, "read", read[i].Covers(from, to), true)
	}
	return len(slices.DeleteFunc(blocks, func(b Block) bool { return !block.IsShort(b.Data) })), len(grounds)
}

func TestAReaderSpellsShortBlocksOutFromAnyPosition(t *testing.T) {
	for seed := range uint64(4) {
		bubble(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			s, a, b := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 2500), packtest.NewKeyedLog("r", "b", 1, 2500)
			var shortBlocks, grounds int
			for from := history.Pos(1); from <= a.End(); {
				to := min(a.End(), from+history.Pos(random.IntN(30)))
				if s.send(a, from, to); random.IntN(10) == 0 {
					s.sender.Shorten(b, 1, from, to)
					Check(s.Import([]Block{blockOf(b, 1, from, to)}))
				} else {
					s.send(b, from, to)
				}
				if from = to + 1; random.IntN(1+6*int(seed)) == 0 {
					Check(s.Flush(t.Context()))
				}
				first := to - history.Pos(random.Uint64N(uint64(min(to, 200))))
				some, under := s.readShort(first, min(first+20, to), []*packtest.Log{a, b}[random.IntN(2):]...)
				shortBlocks, grounds = shortBlocks+some, grounds+under
			}
			Equal(t, "it was given short blocks, and grounds", []bool{shortBlocks > 100, grounds > 50}, []bool{true, true})
		})
	}
}

func TestGroundsEndAtACheckpointOrWithTheLongestBasis(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 640)
		s.shelve(l, 1, 576, 2)
		_, grounds := s.readShort(361, 362, l)
		Equal(t, "grounds since the checkpoint at 320", grounds, (360-320)/2+1)
		for from := history.Pos(577); from < 600; from++ {
			s.shelve(l, from, from, 1)
			time.Sleep(time.Minute + time.Second)
		}
		_, under, _, err := s.ReadShort("r", []Want{{"a", 1, 599, 599}}, math.MaxInt, math.MaxInt)
		Equal(t, "grounds of six minutes", len(Must(under, err)), 6)
	})
}

func TestANodeSpellsOutWhatRestsOnAFloor(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 100)
		s.shelve(l, 1, 100, 10)
		for _, floor := range []history.Pos{15, 20, 27, 41} {
			Check(s.Expire("r", Floors{idOf(l, 1): {l.After[floor]}}))
			for from := floor + 1; from <= l.End(); from += 7 {
				shortBlocks, _ := s.readShort(from, l.End(), l)
				Equal(t, "it gives short blocks", shortBlocks > 0, from > 70)
			}
		}
	})
}

func TestAReaderGetsNoRecordsOfAParcelWithABrokenChainOrNoGrounds(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, a, b := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 200), packtest.NewKeyedLog("r", "b", 1, 60)
		s.shelve(b, 1, 60, 10)
		s.sendSpoilt(a, 100)
		for _, w := range []Want{{"a", 1, 1, 200}, {"b", 1, 51, 60}} {
			blocks, _, _, err := s.ReadShort("r", []Want{w}, math.MaxInt, math.MaxInt)
			spans, err := spellParcel(Must(blocks, err), nil)
			Equal(t, "it fails, with no spans", errors.Is(err, block.ErrUnspelled) && spans == nil, true)
		}
	})
}

// follow returns what a follower gets from a position on.
func (s *shortStore) follow(l *packtest.Log, from, to history.Pos) (read history.Positions) {
	Check(s.ReadLoose("r", []Want{{l.Replica, 1, from, to}}, math.MaxInt, func(Loose) {}, func(blocks []Block) { read = wantSpans(s.t, blocks, l) }))
	return read
}

func TestAFollowersReadGoesOnFromTheLast(t *testing.T) {
	bubble(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 2500)
		for from := history.Pos(1); from <= l.End(); {
			to := min(l.End(), from+history.Pos(random.IntN(9)))
			if s.send(l, from, to); random.IntN(20) == 0 {
				Check(s.Flush(t.Context()))
			}
			Equal(t, "what is spelled out", s.follow(l, from, to), history.Between(from, to))
			if random.IntN(20) == 0 {
				Equal(t, "read again", s.follow(l, from, to).Covers(from, to), true)
			}
			from = to + 1
		}
	})
}

func TestWhatIsKeptForAFollowerSpoilsNoOtherRunOfTheSameName(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, old, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 10), packtest.NewKeyedLog("r", "a", 2, 20)
		s.send(old, 1, 10)
		s.follow(old, 1, 10)
		other := openShort(t, vfs.NewMem())
		other.followed.put(idOf(l, 1), s.followed.take(idOf(old, 1)))
		other.send(l, 1, 20)
		Equal(t, "read", other.follow(l, 11, 20), history.Between(1, 20))
		time.Sleep(time.Minute)
		wantWhole(t, other.Store, l, 1)
	})
}

func TestANodeSpellsOutWhatHasLargeGrounds(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := openShort(t, vfs.NewMem()), packtest.NewKeyedLog("r", "a", 1, 60)
		s.shelve(l, 1, 60, 10)
		blocks, grounds, _, err := s.ReadShort("r", []Want{{"a", 1, 51, 60}}, 1000, math.MaxInt)
		Equal(t, "read", wantSpans(t, Must(blocks, err), l), history.Between(51, 60))
		Equal(t, "grounds", len(grounds), 0)
	})
}
