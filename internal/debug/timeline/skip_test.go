package timeline

import (
	"context"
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

func TestABackwardSearchPassesOverBlocksWithoutItsKey(t *testing.T) {
	const end = 300000
	src := inBlocks{&memory.Source{SpanSize: 2048}, new(atomic.Int64)}
	rare := map[history.Pos]bool{1: true, 70000: true, 70001: true, 200704: true, end: true}
	for pos := history.Pos(1); pos <= end; pos++ {
		key := map[bool]string{true: "rare", false: "common"}[rare[pos]]
		expect.Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("1"), Changes: []history.Change{{Key: key}}}))
	}
	room, err := Open(t.Context(), src, "r")
	expect.Check(err)
	seen := 0
	for e, err := range room.Logs[0].BackwardFor(1, end, func() ([]string, history.Pos) { return []string{"rare"}, 0 }) {
		expect.Check(err)
		seen++
		delete(rare, e.Pos)
	}
	if len(rare) > 0 || seen > end/4 {
		t.Errorf("it missed %v, and decoded %d of %d records", rare, seen, end)
	}
	if served := src.served.Load(); served > end {
		t.Errorf("it fetched the blocks of %d positions, out of %d", served, end)
	}
}
