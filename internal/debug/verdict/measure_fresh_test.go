package verdict_test

import (
	"context"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// reopening is a room in which b is live and a's log is closed. While a query waits for b's recorder,
// a's next run reaches the nodes. Its records come only once its own recorder is waited for.
type reopening struct {
	source.Source             // with those records
	closed        source.Head // without
}

func (s reopening) Head(context.Context, string) (source.Head, error) {
	return withTails(s.closed, source.Closed, source.Live), nil
}

func (s reopening) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	head := s.closed
	if slices.Contains(replicas, "a") {
		head = Must(s.Source.Head(ctx, room))
	}
	return withTails(head, source.Live, source.Live), nil
}

func withTails(head source.Head, tails ...source.Tail) source.Head {
	head.Logs = slices.Clone(head.Logs)
	for i, tail := range tails {
		head.Logs[i].Tail = tail
	}
	return head
}

func TestAQueryWaitsForALogThatIsOpenedWhileItWaitsForAnother(t *testing.T) {
	p, a, b := newPlay()
	run(5, "k+1", a, b)
	last := b.make("k+1")
	a.apply(last)
	closed := Must(p.capture().Head(t.Context(), room))
	a.apply(last)
	r := Must(verdict.Bisect(t.Context(), reopening{p.capture(), closed}, verdict.Query{Room: room, Reducer: p.reducer()}))
	Equal(t, "the outcome", r.Outcome, report.Split)
	Equal(t, "the culprit", []any{r.Culprit.Kind, r.Culprit.Replica}, []any{report.Duplicate, "a"})
}
