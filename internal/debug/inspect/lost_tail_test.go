package inspect

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// vanishing gives the heads of a longer room until it is first read.
type vanishing struct {
	source.Source
	before source.Source
	gone   atomic.Bool
}

func (v *vanishing) Head(ctx context.Context, room string) (source.Head, error) {
	if v.gone.Load() {
		return v.Source.Head(ctx, room)
	}
	return v.before.Head(ctx, room)
}

func (v *vanishing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return v.Head(ctx, room)
}

func (v *vanishing) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	v.gone.Store(true)
	return v.Source.Read(ctx, room, ranges)
}

func TestAVerdictWhoseUnsavedTailGoesWithItsNodeNamesAllThatIsUnsaved(t *testing.T) {
	room := func(end history.Pos, tail source.Tail) *memory.Source {
		src := ownedLog(end)
		for pos := history.Pos(1); pos <= 70; pos++ {
			Check(src.Append("room", "b", owned(pos, int64(pos), "")))
		}
		src.SetTail("room", "a", tail)
		src.SetTail("room", "b", source.Closed)
		return src
	}
	for tail, reason := range map[source.Tail]source.Reason{source.Silent: source.Unflushed, source.Unreachable: source.Unavailable} {
		query := verdict.Query{Room: "room", Reducer: script.Calculator}
		got := Must(verdict.Bisect(t.Context(), &vanishing{Source: room(60, tail), before: room(70, source.Live)}, query))
		askedLater := Must(verdict.Bisect(t.Context(), room(60, tail), query))
		Equal(t, "the detail", got.Detail, askedLater.Detail)
		Equal(t, "the reason", got.Reason, reason)
		Equal(t, "what is missing", fmt.Sprint(got.Missing), fmt.Sprint(askedLater.Missing))
	}
}
