package verdict_test

import (
	"context"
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
	w := newWorld(`
		a: p:1 x+1, p:2 y+1, p:3 z+1
		b: p:1 x+1, p:2 y+1, p:3 z+1 as z+2
		c: p:1 x+1`)
	sweep(t, w.sweeper(w))
	w.SetTail(room, "c", source.Live)
	got := ask(t, &flushedOnDemand{w, []string{"p:2 y+1 as y+2", "p:3 z+1"}}, verdict.Query{})
	Equal(t, "the culprit", got.Culprit.Replica+" "+got.Culprit.ID.String(), "c p:2")
}
