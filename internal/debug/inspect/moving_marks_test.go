package inspect

import (
	"context"
	"strings"
	"sync"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// outrun has the room and its sweeper move on once a query has its book and its head.
type outrun struct {
	source.Source
	head   source.Head
	moveOn func()
}

func (o *outrun) Head(context.Context, string) (source.Head, error) { return o.head, nil }

func (o *outrun) FreshHead(context.Context, string, []string) (source.Head, error) {
	return o.head, nil
}

func (o *outrun) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	defer o.moveOn()
	return o.Source.Mark(ctx, room, key, atLeast)
}

func TestAQueryKeepsItsMarksWhileTheSweeperMovesOn(t *testing.T) {
	const events = 40_000
	for want, since := range map[string]history.Pos{"refused earlier": events - 100, "agree ": 0} {
		r := newIndexedRoom(t, 256)
		var q verdict.Query
		if since > 0 {
			r.misapply("x")
			q.Since = source.Bound{Replica: "a", Pos: since}
		}
		r.fill(events)
		r.sweep()
		r.fill(10)
		r.save()
		counted := &metered{Source: &outrun{r.src, Must(r.src.Head(t.Context(), "room")), sync.OnceFunc(func() {
			for round := range 6 {
				for i := range 4 << round {
					r.set(strings.Repeat("abcdef"[round:round+1], i+1), 1)
				}
				r.fill(3000)
				r.sweep()
			}
		})}}
		Equal(t, "the verdict", r.bisect(counted, q), want)
		if read := counted.records.Load(); read > events {
			t.Errorf("%s reads %d records", want, read)
		}
	}
}
