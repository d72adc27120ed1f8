package timeline

import (
	"bytes"
	"context"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

func heavyLogs(records uint64, valueBytes int) *memory.Source {
	src, value := &memory.Source{SpanSize: 4}, bytes.Repeat([]byte("1"), valueBytes)
	for _, replica := range []string{"a", "b"} {
		for seq := uint64(1); seq <= records; seq++ {
			Check(src.Append("r", replica, history.Record{ID: history.ID{Origin: "a", Seq: seq}, Payload: []byte("1"), Changes: []history.Change{{Key: "k", After: value}}}))
		}
	}
	return src
}

func TestTheCacheCountsValues(t *testing.T) {
	room := Must(Open(t.Context(), heavyLogs(3000, 10_000), "r"))
	room.CacheBytes = 1 << 20
	for pos := history.Pos(1); pos <= 3000; pos += 4 {
		Must(room.Logs[0].At(pos))
	}
	kept := 0
	for _, c := range room.Logs[0].chunks {
		kept += c.len()
	}
	if kept*10_000 > 2*room.CacheBytes {
		t.Errorf("it keeps %d records of 10 KB", kept)
	}
}

// curt stops each read after its first span.
type curt struct{ *memory.Source }

func (s curt) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	return s.Source.Read(ctx, room, []source.Range{{Replica: ranges[0].Replica, From: ranges[0].From, To: ranges[0].From}})
}

func TestReadsThatStopShortAreTakenUpAgain(t *testing.T) {
	const end = 5000
	room := Must(Open(t.Context(), curt{heavyLogs(end, 1)}, "r"))
	room.CacheBytes = 64 << 10
	room.ReadTogether(room.Logs)
	for _, log := range room.Logs {
		next := history.Pos(1)
		for e, err := range log.Scan(1, end) {
			Check(err)
			Equal(t, "forwards", e.Pos, next)
			next++
		}
		for e, err := range log.Backward(1, end) {
			Check(err)
			next--
			Equal(t, "backwards", e.Pos, next)
		}
		Equal(t, "the last one backwards", next, history.Pos(1))
		Equal(t, "events", Must(log.ProgressAt(4000)).Cut.Size(), uint64(4000))
	}
}
