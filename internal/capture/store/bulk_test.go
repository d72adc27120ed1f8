package store

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
)

func TestAFloorIsFoundInBoundedMemoryWhereverTheBulkIs(t *testing.T) {
	const records, size = 80, 1 << 20
	for where, fill := range map[string]func(*history.Record, []byte){
		"payloads": func(r *history.Record, bulk []byte) { r.Payload = bulk },
		"values":   func(r *history.Record, bulk []byte) { r.Changes = []history.Change{{Key: "k", After: bulk}} },
	} {
		t.Run(where, func(t *testing.T) {
			s := Must(Open(Options{Dir: "data", FS: vfs.NewMem(), Memory: 64 << 20}))
			defer s.Close()
			chain := history.ChainStart("r", "a")
			for pos := history.Pos(1); pos <= records; pos++ {
				span := history.Span{Replica: "a", Epoch: 1, Prev: chain, Records: []history.Record{{Pos: pos, ID: history.ID{Origin: "a", Seq: uint64(pos)}}}}
				fill(&span.Records[0], fmt.Appendf(nil, `"%d%s"`, pos, bytes.Repeat([]byte{'x'}, size)))
				span.Chain = new(history.Chainer).NextRecord(chain, &span.Records[0])
				chain = span.Chain
				put(t, s, packtest.FromSpan("r", &span))
			}
			Check(s.Flush(t.Context()))
			finder := floorFinder{store: s, reads: s.spelling("r", nil), held: Must(s.Room("r"))}
			floor, ok, err := finder.at(RunID{"r", "a", 1}, records)
			Equal(t, "floor", []any{floor.Chain, ok, err}, []any{chain, true, nil})
			Equal(t, "it holds a read's worth and a block", finder.reads.weight < source.ReadBytes+3*draftBytes, true)
		})
	}
}

func TestALongClaimIsWrittenOnlyWhenItChanges(t *testing.T) {
	fs := vfs.NewMem()
	s := Must(Open(Options{Dir: "data", FS: fs}))
	long := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 10<<10) }
	for i := range 100 {
		Check(s.Claim([]Claim{{RunID{"r", fmt.Sprint(i % 50), uint64(1 + i/50)}, long(i)}}))
	}
	Equal(t, "written to the index is under twice the claims", s.index.Usage().Recent < 2<<20, true)
	Check(s.Claim([]Claim{{RunID{"r", "7", 2}, []byte("short")}}))
	Check(s.Forget("r", "8", map[uint64]history.Pos{1: 0}))
	Must(s.Append(t.Context(), packtest.Pack(packtest.NewLog("r", "8", 1, 1).Run(1, 1, 1))))
	Check(s.Flush(t.Context()))
	before := Must(s.Room("r"))
	Check(s.Close())
	s = openOn(t, fs)
	Equal(t, "room", Must(s.Room("r")), before)
	Must(s.Drop("r", true, func(Room) bool { return true }))
	Equal(t, "a claim that was kept", Must(s.Log("r", "9")).Run("9", 2).Claim, long(59))
	Must(s.Drop("r", false, func(Room) bool { return true }))
	Check(s.index.Walk(index.Range{Prefix: []byte{index.ClaimKeys}}, func(key, _ []byte) bool { t.Errorf("%q is left", key); return false }))
}

func TestATipOfACrowdedRoomIsCheckedToo(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	for i := range 2 * crowd {
		put(t, s, packtest.NewLog("r", fmt.Sprint(i), 1, 1).Run(1, 1, 1))
	}
	l := packtest.NewLog("r", "a", 1, 30)
	put(t, s, l.Run(1, 1, 5))
	put(t, s, l.Run(1, 6, 10))
	put(t, s, l.Run(1, 21, 30))
	put(t, s, l.Run(1, 11, 20))
	wantWhole(t, s, l, 1)
	other := packtest.NewLog("r", "0", 1, 2)
	Check(s.Import(func() []Block {
		from := openOn(t, vfs.NewMem())
		put(t, from, other.Run(2, 1, 2))
		return everything(from, other, 2)
	}()))
	refused := Must(s.Append(t.Context(), packtest.Pack(other.Run(1, 2, 2))))
	Equal(t, "the earlier writer is warned", len(refused) == 1 && refused[0].Err == ErrSucceeded, true) //nolint:errorlint // it is not wrapped
}

func TestABusyRoomLeavesItsIdleLogsBehind(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, busy := openOn(t, vfs.NewMem()), packtest.NewLog("r", "busy", 1, 60)
		for round := range busy.End() {
			for i := range crowd / 4 {
				put(t, s, packtest.NewLog("r", fmt.Sprint(round, " ", i), 1, 1).Run(1, 1, 1))
			}
			put(t, s, busy.Run(1, round+1, round+1))
			time.Sleep(10 * time.Second)
		}
		r := s.rooms.resident("r", false)
		pieces := 0
		for _, d := range r.drafts {
			pieces = max(pieces, len(d.pieces))
		}
		r.mu.Unlock()
		Equal(t, fmt.Sprint(pieces, " pieces are those of the last rounds"), pieces < 4*crowd, true)
		wantWhole(t, s, busy, 1)
	})
}

func TestALargePackWaitsForMemoryToExpandIn(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openOn(t, vfs.NewMem())
		Check(s.ingest.expanding.Acquire(t.Context(), pack.MaxBytes))
		var large sync.WaitGroup
		large.Go(func() { Must(s.Append(t.Context(), noisy(0, largePack))) })
		time.Sleep(time.Second)
		Must(s.Append(t.Context(), noisy(1, 100)))
		taken := s.Stats().Records
		s.ingest.expanding.Release(pack.MaxBytes)
		large.Wait()
		Equal(t, "records before and after", []int64{taken, s.Stats().Records}, []int64{1, 2})
	})
}
