package verdict_test

import (
	"context"
	"testing"
	"testing/synctest"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// restless is a room whose logs are of another epoch at each fresh head.
type restless struct {
	*world
	heads uint64
}

func (s *restless) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	head, err := s.world.FreshHead(ctx, room, replicas)
	s.heads++
	for i := range head.Logs {
		head.Logs[i].Epoch += s.heads
	}
	return head, err
}

func TestALogThatKeepsChangingWhileAParentIsAwaitedIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1")
		w.SetTail(room, "b", source.Live)
		Equal(t, "the answer", gist(ask(t, &restless{world: w}, verdict.Query{})), "unavailable")
	})
}
