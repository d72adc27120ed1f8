package timeline

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// inBlocks serves a memory source as a store would: a few blocks at a time.
type inBlocks struct {
	*memory.Source
	served *atomic.Int64 // positions
}

func (s inBlocks) Blocks(ctx context.Context, room string, r source.Range) (encoded [][]byte, err error) {
	r.To = min(r.To, r.From+10000)
	s.served.Add(int64(r.To + 1 - r.From))
	spans, err := s.Read(ctx, room, []source.Range{r})
	for i := 0; i < len(spans) && err == nil; i++ {
		encoded = append(encoded, nil)
		encoded[i], err = block.Append(nil, room, spans[i:i+1])
	}
	return encoded, err
}

func TestASearchPassesOverBlocksWithoutItsKey(t *testing.T) {
	const end = 300000
	src, rare := &memory.Source{SpanSize: 2048}, []history.Pos{1, 2050, 70000, 70001, 200704, end}
	for pos := history.Pos(1); pos <= end; pos++ {
		key := map[bool]string{true: "rare", false: "common"}[slices.Contains(rare, pos)]
		expect.Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("1"), Changes: []history.Change{{Key: key}}}))
	}
	check := func(want []history.Pos, search func(*Log) iter.Seq2[*Entry, error]) {
		t.Helper()
		stored := inBlocks{src, new(atomic.Int64)}
		var found []history.Pos
		seen := 0
		for e, err := range search(expect.Must(Open(t.Context(), stored, "r")).Logs[0]) {
			expect.Check(err)
			if seen++; e.Change("rare") != nil {
				found = append(found, e.Pos)
			}
		}
		if !slices.Equal(found, want) || seen > end/4 {
			t.Errorf("it found %v, and decoded %d of %d records", found, seen, end)
		}
		if served := stored.served.Load(); served > end {
			t.Errorf("it fetched the blocks of %d positions, out of %d", served, end)
		}
	}
	check(rare, func(l *Log) iter.Seq2[*Entry, error] {
		return l.ScanFor(1, end, func() []string { return []string{"rare"} })
	})
	slices.Reverse(rare)
	check(rare, func(l *Log) iter.Seq2[*Entry, error] {
		return l.BackwardFor(1, end, func() ([]string, history.Pos) { return []string{"rare"}, 0 })
	})
}
