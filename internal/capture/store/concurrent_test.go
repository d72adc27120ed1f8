package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// sender sends a record or two of each of many logs in a pack, as servers do.
type sender struct {
	logs  []*packtest.Log
	acked []atomic.Uint64
}

func newSender(replica string, rooms, length int) *sender {
	s := &sender{acked: make([]atomic.Uint64, rooms)}
	for room := range rooms {
		s.logs = append(s.logs, packtest.NewLog(fmt.Sprint("room", room), replica, uint64(room), length))
	}
	return s
}

func (s *sender) run(t *testing.T, to *Store, random *rand.Rand) {
	for {
		var runs []pack.Run
		var owners []int
		for i, l := range s.logs {
			if from := history.Pos(s.acked[i].Load() + 1); from <= l.End() {
				runs, owners = append(runs, l.Run(1, from, min(l.End(), from+history.Pos(random.IntN(3))))), append(owners, i)
			}
		}
		if len(runs) == 0 {
			return
		}
		for _, refusal := range Must(to.Append(t.Context(), packtest.Pack(runs...))) {
			t.Error(refusal.Err)
		}
		for n, i := range owners {
			s.acked[i].Store(uint64(runs[n].Last()))
		}
		time.Sleep(time.Duration(random.IntN(3)) * 100 * time.Millisecond)
	}
}

func TestReadersClaimsAndCrashesAmongManySenders(t *testing.T) {
	senders := []*sender{newSender("a", 30, 400), newSender("b", 30, 400), newSender("c", 30, 400)}
	bubble(t, func(t *testing.T) {
		fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(9, 9))
		s := openOn(t, fs)
		var sending sync.WaitGroup
		for i, from := range senders {
			sending.Go(func() { from.run(t, s, rand.New(rand.NewPCG(uint64(i), 0))) })
		}
		// holdsAcked also demands one extent: a reader never sees a later run without the one before.
		holdsAcked := func(s *Store, l *packtest.Log, acked uint64) {
			var end history.Pos
			if h := holdingOf(s, l, 1); len(h.Extents) == 1 && h.Extents[0].From == 1 {
				end = h.Extents[0].To
			}
			read := make([]bool, l.End()+1)
			for _, b := range everything(s, l, 1) {
				for _, span := range Must(block.Decode(b.Data)) {
					for pos := span.First(); span.Replica == l.Replica && pos <= span.Last(); pos++ {
						read[pos] = true
					}
				}
			}
			if uint64(end) < acked || slices.Contains(read[1:end+1], false) {
				t.Errorf("%s/%s was acknowledged up to %d, and is held up to %d, readable %v", l.Room, l.Replica, acked, end, read[1:end+1])
			}
		}
		for step := range 200 {
			time.Sleep(100 * time.Millisecond)
			from, i := senders[random.IntN(len(senders))], random.IntN(30)
			if step%10 == 9 {
				Check(s.Claim([]Claim{{idOf(from.logs[i], 2), []byte("x")}}))
			}
			acked := from.acked[i].Load()
			if holdsAcked(s, from.logs[i], acked); step%25 == 24 {
				recovered := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				holdsAcked(recovered, from.logs[i], acked)
				Check(recovered.Close())
			}
		}
		sending.Wait()
		for _, from := range senders {
			for _, l := range from.logs {
				wantWhole(t, s, l, 1)
			}
		}
	})
}

// FuzzAcceptedRecords checks that nothing that a pack may hold can fail the store later.
func FuzzAcceptedRecords(f *testing.F) {
	l := packtest.NewLog("r", "a", 1, 500)
	f.Add(l.Records[1].AppendContent(nil), l.Records[500].AppendContent(nil), l.After[9].Cut, int64(0))
	f.Add(l.Records[7].AppendContent(nil), l.Records[7].AppendContent(nil), []byte("no cut"), int64(-1<<63))
	f.Fuzz(func(t *testing.T, first, second, cut []byte, stamp int64) {
		var chainer history.Chainer
		run := pack.Run{Room: "r", Replica: "a", First: 1, Prev: l.After[0].Chain, Contents: [][]byte{first, second}, Times: []int64{stamp, 1 << 62}}
		run.Checkpoints = []history.Checkpoint{{Pos: 1, Chain: chainer.Next(run.Prev, 1, first), Cut: cut}}
		run.Chain = chainer.Next(run.Checkpoints[0].Chain, 2, second)
		if _, err := new(pack.Decoder).Decode(packtest.Pack(run)); err != nil {
			return
		}
		s := openOn(t, vfs.NewMem())
		put(t, s, run)
		Check(s.Flush(t.Context()))
		Must(block.Decode(everything(s, l, 0)[0].Data))
		Check((&pass{store: s, past: 1 << 62, due: 1 << 62}).cutRoom([]ending{{RunID: idOf(l, 0), end: 2}}))
	})
}

func FuzzRoomEntry(f *testing.F) {
	f.Add(appendRuns(nil, []run{{replica: "a", claim: []byte("x"), filed: Holding{Extents: []Extent{{Restores: []history.Pos{1}}}, Damaged: []Stretch{{From: 1, To: 2}}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if runs, err := readRuns(nil, encoded, false); err == nil {
			Equal(t, "runs", Must(readRuns(nil, appendRuns(nil, runs), false)), runs)
		}
	})
}
