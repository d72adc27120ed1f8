package succession

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
)

// A server in a crash loop leaves a run of a few records at each start. A walk over those reads many at once.

// mostReadAhead is the most runs in one read.
const mostReadAhead = 256

// countShort returns how many of the first needs fit in a page together.
func countShort(needs []Need) int {
	var positions history.Pos
	for i, n := range needs {
		if positions += n.Left[len(n.Left)-1].To - n.Left[0].From + 1; positions > page || i == mostReadAhead {
			return i
		}
	}
	return len(needs)
}

// readAhead returns a Store that has read what it could of one log's needs. Whatever went wrong is met again where it matters.
func readAhead(ctx context.Context, store Store, needs []Need) Store {
	if len(needs) < 2 {
		return store
	}
	spans, err := store.Spans(ctx, slices.Clone(needs))
	if err != nil {
		return store
	}
	ahead := aheadStore{store, map[uint64][]history.Span{}}
	for _, s := range spans {
		if s.Replica == needs[0].Replica {
			ahead.spans[s.Epoch] = append(ahead.spans[s.Epoch], s)
		}
	}
	return ahead
}

// aheadStore is for EachSpan, which asks for one need at a time.
type aheadStore struct {
	Store
	spans map[uint64][]history.Span // by epoch
}

// Spans implements Store.
func (a aheadStore) Spans(ctx context.Context, needs []Need) ([]history.Span, error) {
	spans, first := a.spans[needs[0].Run.Epoch], needs[0].Left[0].From
	if slices.ContainsFunc(spans, func(s history.Span) bool { return s.First() <= first && first <= s.Last() }) {
		return slices.Clone(spans), nil
	}
	return a.Store.Spans(ctx, needs)
}
