package inspect

import (
	"context"
	"fmt"
	"sync/atomic"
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

// shrinking has lost position 262 by the time that it is read, and from then on has another head. Its first read stops at 63.
type shrinking struct {
	source.Source
	after  source.Source
	shrunk atomic.Bool
}

func (s *shrinking) Head(ctx context.Context, room string) (source.Head, error) {
	if s.shrunk.Load() {
		return s.after.Head(ctx, room)
	}
	return s.Source.Head(ctx, room)
}

func (s *shrinking) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	switch r := ranges[0]; {
	case r.From <= 63:
		return ownedLog(63).Read(ctx, room, []source.Range{{Replica: "a", From: 1, To: 63}})
	case r.From <= 262 && r.To >= 262:
		s.shrunk.Store(true)
		return s.after.Read(ctx, room, ranges)
	}
	return s.Source.Read(ctx, room, ranges)
}

func TestAListGivesAllThatIsSavedWhenAnUnsavedTailGoesWithItsNode(t *testing.T) {
	for name, c := range map[string]struct {
		until source.Bound
		tail  source.Tail
		want  string
	}{
		"with no bound":      {source.Bound{}, source.Live, "<nil>"},
		"with a bound in it": {source.Bound{Replica: "a", Pos: 4990}, source.Live, `replica "a" lacks positions 262-4990 (unflushed)`},
		"if it may be saved": {source.Bound{}, source.Unreachable, `replica "a" lacks positions 262-5000 (unavailable)`},
	} {
		before, after := ownedLog(5000), ownedLog(261)
		before.SetTail("room", "a", source.Live)
		after.SetTail("room", "a", c.tail)
		list := Must(List(Must(Open(t.Context(), &shrinking{Source: before, after: after}, "room")), "a", source.Bound{}, c.until))
		var last history.Pos
		err := list.Walk(true, Walk, func(e *timeline.Entry, _ history.StateHash) error {
			last++
			Equal(t, "the next position", e.Pos, last)
			return nil
		})
		Equal(t, name+", the last position", last, history.Pos(261))
		Equal(t, name+", the error", fmt.Sprint(err), c.want)
	}
}

func TestAListReadsOnBothSidesOfDamageThatItFinds(t *testing.T) {
	for pastMissing, want := range map[bool]history.Positions{true: {{From: 1, To: 100}, {From: 201, To: 300}, {From: 401, To: 500}}, false: {{From: 1, To: 100}}} {
		src := ownedLog(500)
		list := Must(List(Must(Open(t.Context(), src, "room")), "a", source.Bound{}, source.Bound{}))
		lost := []source.Missing{
			{Range: source.Range{Replica: "a", From: 101, To: 200}, Reason: source.Chain},
			{Range: source.Range{Replica: "a", From: 301, To: 400}, Reason: source.Chain},
		}
		for _, m := range lost {
			src.Lose("room", m.Range, m.Reason)
		}
		var visited history.Positions
		err := list.Walk(pastMissing, Walk, func(e *timeline.Entry, _ history.StateHash) error {
			Equal(t, "it came before", visited.Has(e.Pos), false)
			visited = visited.Add(e.Pos, e.Pos)
			return nil
		})
		Equal(t, "the positions", visited, want)
		Equal(t, "the error", fmt.Sprint(err), fmt.Sprint(Lacking(lost)))
	}
}
