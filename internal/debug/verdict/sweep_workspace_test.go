package verdict_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// heldMarks counts the visits that come to save their work, and holds them there.
type heldMarks struct {
	came    atomic.Int64
	release chan struct{}
}

func (h *heldMarks) PutMarks(context.Context, string, []source.Mark) error {
	h.came.Add(1)
	<-h.release
	return nil
}

func TestVisitsOfLargeStatesTakeTurnsAndHoldUpNoSmallRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rooms = 20
		w := newWorld("a: p:1 x+1")
		for i := range 3000 {
			w.now["a"].state[fmt.Sprint("k", i)] = []byte("1")
		}
		w.play("a", "check")
		var records []history.Record
		for _, span := range Must(w.Read(t.Context(), room, []source.Range{{Replica: "a", From: 1, To: 2}})) {
			records = append(records, span.Records...)
		}
		marks := &heldMarks{release: make(chan struct{})}
		s := visit.NewSweeper(w, marks, calculator)
		s.MemoryBytes = 64 << 20
		var visits sync.WaitGroup
		visit := func(name string, records []history.Record) {
			Check(w.Append(name, "a", records...))
			visits.Go(func() { Must(s.Sweep(t.Context(), name)) })
			synctest.Wait()
		}
		for i := range rooms {
			visit(fmt.Sprint("large", i), records)
		}
		large := marks.came.Load()
		visit("small", records[:1])
		small := marks.came.Load() - large
		close(marks.release)
		visits.Wait()
		if large == 0 || large > 5 || small != 1 {
			t.Errorf("%d large rooms and %d small ones were at work at once", large, small)
		}
	})
}

// largeRecords is a source whose every read takes 30 MB, as a cluster's would say.
type largeRecords struct{ source.Source }

func (s largeRecords) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	if err := source.Spend(ctx, 30<<20); err != nil {
		return nil, err
	}
	return s.Source.Read(ctx, room, ranges)
}

func TestVisitsOfLargeRecordsTakeTurnsButWaitForNoneThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rooms = 20
		w := newWorld("a: p:1 x+1")
		records := Must(w.Read(t.Context(), room, []source.Range{{Replica: "a", From: 1, To: 1}}))[0].Records
		marks := &heldMarks{release: make(chan struct{})}
		s := visit.NewSweeper(largeRecords{w}, marks, calculator)
		s.MemoryBytes = 320 << 20
		var visits sync.WaitGroup
		for i := range rooms {
			name := fmt.Sprint("large", i)
			Check(w.Append(name, "a", records...))
			visits.Go(func() { Must(s.Sweep(t.Context(), name)) })
			synctest.Wait()
		}
		atOnce := marks.came.Load()
		time.Sleep(15 * time.Second)
		later := marks.came.Load()
		close(marks.release)
		visits.Wait()
		if atOnce < 6 || atOnce > 8 || later != atOnce+1 {
			t.Errorf("%d were at work at once, and %d once those had stalled", atOnce, later)
		}
	})
}
