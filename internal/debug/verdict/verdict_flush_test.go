package verdict_test

import (
	"context"
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// flushedOnDemand is a world in which some steps of c are saved only once a flush is waited for.
type flushedOnDemand struct {
	*world
	unflushed []string
}

func (w *flushedOnDemand) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	for _, step := range w.unflushed {
		w.play("c", step)
	}
	w.unflushed = nil
	return w.Head(ctx, room)
}

func TestASweptSplitWaitsForTheFlushOfALogThatLacksItsAncestors(t *testing.T) {
	w := newWorld("").count(1, 40, only(0))
	for n := 1; n <= 40; n++ {
		w.play("c", fmt.Sprintf("p:%d %c+1", n, 'k'+n%5))
	}
	w.count(41, 1000, only(42))
	sweep(t, w.sweeper(w))
	for _, replica := range []string{"a", "b", "c"} {
		w.SetTail(room, replica, source.Live)
	}
	got := ask(t, &flushedOnDemand{w, []string{"p:41 l+1 as l+2"}}, verdict.Query{})
	Equal(t, "the culprit", got.Culprit.Replica+" "+got.Culprit.ID.String(), "c p:41")
}
