package inspect

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

func ownedLog(end history.Pos) *memory.Source {
	src := &memory.Source{Interval: 16}
	for pos := history.Pos(1); pos <= end; pos++ {
		Check(src.Append("room", "a", owned(pos, int64(pos), "")))
	}
	return src
}

// flushing has one more record once it is asked to flush.
type flushing struct{ *memory.Source }

func (f flushing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	Check(f.Append(room, "a", owned(6, 6, "")))
	return f.Head(ctx, room)
}

func TestAListWaitsForALiveLogsFlushAndThenIsWhole(t *testing.T) {
	src := flushing{ownedLog(5)}
	src.SetTail("room", "a", source.Live)
	list := Must(List(Must(Open(t.Context(), src, "room")), "a", source.Bound{}, source.Bound{Time: time.Unix(60, 0)}))
	var last history.Pos
	Check(list.Walk(true, Walk, func(e *timeline.Entry, _ history.StateHash) error { last = e.Pos; return nil }))
	Equal(t, "the last position", last, history.Pos(6))
}

func TestAListGoesOnWhenExpiryOvertakesIt(t *testing.T) {
	const end = 20_000
	src := ownedLog(end)
	list := Must(List(Must(Open(t.Context(), src, "room")), "a", source.Bound{}, source.Bound{}))
	var visited []history.Pos
	err := list.Walk(true, Walk, func(e *timeline.Entry, _ history.StateHash) error {
		if visited = append(visited, e.Pos); e.Pos == 1 {
			src.Expire("room", "a", 16_000)
		}
		return nil
	})
	before := len(visited) - (end - 16_000)
	Equal(t, "the last position", visited[len(visited)-1], history.Pos(end))
	Equal(t, "the error", fmt.Sprint(err), fmt.Sprintf(`replica "a" lacks positions %d-16000 (expired)`, before+1))
}
