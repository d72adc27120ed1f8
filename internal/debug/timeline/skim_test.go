package timeline

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// anyLog appends a log that may have a gap and a check, and returns its prelude, worked out in the plainest way.
func anyLog(random *rand.Rand, src *memory.Source, replica string, end history.Pos) (want Prelude, keys []uint64) {
	gap, check := 1+history.Pos(random.IntN(3*int(end))), 1+history.Pos(random.IntN(3*int(end)))
	given := map[uint64]bool{}
	for pos := history.Pos(1); pos <= end; pos++ {
		c := history.Change{Key: fmt.Sprint("k", random.IntN(1+random.IntN(int(end))))}
		if random.IntN(2) == 0 {
			c.Before = []byte("1")
		}
		r := history.Record{Pos: pos, ID: history.ID{Origin: "o", Seq: uint64(pos)}, Payload: []byte("1"), Changes: []history.Change{c}}
		if pos == check {
			r = history.Record{Pos: pos, Kind: history.Check, Extra: &history.Extra{Cut: history.NewCut(new(history.Origins)).Bytes()}}
		}
		if pos != gap {
			expect.Check(src.Append("r", replica, r))
		}
		if pos >= gap || want.Ended {
			continue
		}
		want.Through, want.Ended = pos, pos == check
		key := xxh3.HashString(c.Key)
		if want.Ended || given[key] {
			continue
		}
		given[key] = true
		if c.Before != nil {
			want.Finds = append(want.Finds, Find{Pos: pos, Key: key})
		}
	}
	return want, slices.Sorted(maps.Keys(given))
}

func TestPreludesThatAreReadInPartsAreTheSame(t *testing.T) {
	for seed := range uint64(3) {
		random, src := rand.New(rand.NewPCG(seed, 0)), inBlocks{&memory.Source{SpanSize: 1500}, new(atomic.Int64)}
		wants, keys := make([]Prelude, 2), make([][]uint64, 2)
		for i := range wants {
			wants[i], keys[i] = anyLog(random, src.Source, fmt.Sprint(i), preludeSegment+history.Pos(random.IntN(2*preludeSegment)))
		}
		logs, preludes := expect.Must(Open(t.Context(), src, "r")).Logs, make([]Prelude, len(wants))
		var bulk []Skimmed
		for i, l := range logs {
			expect.Check(preludes[i].Extend(l, min(history.Pos(random.IntN(3000)), wants[i].Through)))
			bulk = append(bulk, preludes[i].Bulk(l, l.End)...)
		}
		expect.Check(SkimPreludes(bulk))
		expect.Equal(t, "whether any was read past the cache", src.served.Load() > 0, true)
		for i, l := range logs {
			p, want := &preludes[i], wants[i]
			metAGap := errors.As(p.Extend(l, l.End), new(*source.MissingError))
			expect.Check(p.Settle(func(Find) bool { return true }))
			expect.Equal(t, "where it ends", fmt.Sprint(p.Through, p.Ended, metAGap), fmt.Sprint(want.Through, want.Ended, !want.Ended && want.Through < l.End))
			expect.Equal(t, "its finds", p.Finds, want.Finds)
			expect.Equal(t, "its keys", p.Given(), keys[i])
		}
	}
}

// rearranged serves the blocks of another log from some position on.
type rearranged struct {
	inBlocks
	later inBlocks
	from  history.Pos
}

func (s rearranged) Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error) {
	if r.From >= s.from {
		return s.later.Blocks(ctx, room, r)
	}
	return s.inBlocks.Blocks(ctx, room, r)
}

func TestASkimNoticesThatItsPartsLieOnTwoChains(t *testing.T) {
	logOf := func(payload string) inBlocks {
		src := inBlocks{new(memory.Source), new(atomic.Int64)}
		for seq := range uint64(6000) {
			expect.Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "o", Seq: seq + 1}, Payload: []byte(payload)}))
		}
		return src
	}
	for _, segment := range []history.Pos{2000, 2048} {
		room, whole := expect.Must(Open(t.Context(), rearranged{logOf("1"), logOf("2"), segment + 1}, "r")), new(Prelude)
		begin := func(_, _ history.Pos) (Digest, error) { return &preludePart{whole: whole}, nil }
		err := Skim([]Skimmed{{Log: room.Logs[0], From: 1, To: 5000, Begin: begin}}, segment)
		if missing, ok := errors.AsType[*source.MissingError](err); !ok || missing.Missing[0].Reason != source.Chain || whole.Through != segment {
			t.Errorf("in segments of %d, it read through %d: %v", segment, whole.Through, err)
		}
	}
}
