package inspect

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

// laggingHeads gives heads from nodes that have yet to get each log's last records.
type laggingHeads struct {
	source.Source
	stale *source.Head
}

func (s *laggingHeads) Head(ctx context.Context, room string) (source.Head, error) {
	if s.stale == nil {
		return s.Source.Head(ctx, room)
	}
	return source.Head{Logs: slices.Clone(s.stale.Logs)}, nil
}

// Follow reads from the node that has them.
func (s *laggingHeads) Follow(ctx context.Context, room string, sequels []source.Sequel) (func(), error) {
	return source.Follow(ctx, s.Source, room, sequels)
}

func TestASweeperKeepsItsWorkWhenAHeadLags(t *testing.T) {
	for _, tail := range []source.Tail{source.Live, source.Silent} {
		synctest.Test(t, func(t *testing.T) {
			r := newIndexedRoom(t, 16)
			src := &laggingHeads{Source: r.src}
			r.sweeper = visit.NewSweeper(src, r.src, script.Calculator)
			r.fill(1000)
			r.sweep()
			stale := Must(r.src.Head(t.Context(), "room"))
			for i := range stale.Logs {
				stale.Logs[i].Tail = tail
			}
			r.fill(5)
			r.save()
			Must(r.sweeper.Sweep(t.Context(), "room"))
			r.both[0].report(history.Check, false) // which has the sweeper ask for a head
			r.save()
			src.stale = &stale
			during, _ := r.sweeper.Sweep(t.Context(), "room") // it may have to wait
			src.stale = nil
			after := Must(r.sweeper.Sweep(t.Context(), "room"))
			if examined := during.Examined + after.Examined; examined > 10 {
				t.Errorf("with %v logs it examines %d events again", tail, examined)
			}
		})
	}
}
