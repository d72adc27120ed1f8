package verdict_test

import (
	"context"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// undated is a room whose runs were put in order by unchecked clocks.
type undated struct{ *world }

func (s undated) Head(ctx context.Context, room string) (source.Head, error) {
	return s.FreshHead(ctx, room, nil)
}

func (s undated) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	head, err := s.world.FreshHead(ctx, room, replicas)
	for i := range head.Logs {
		head.Logs[i].Undated = true
	}
	return head, err
}

func TestAnUncheckedClockAloneProvesNoHealing(t *testing.T) {
	const a = "a: p:1 k+1, p:2 k+1, p:3 k+1, p:4 k+1\n"
	for b, want := range map[string]string{
		"b: p:1 k+1, from a:2, p:3 k+1 as k+2, from b:1, p:2 k+1": " healing unknown",
		"b: p:1 k+1, from a:2, p:3 k+1 as k+2, from a:3, p:4 k+1": " healed",
		"b: p:1 k+1, from b:1, p:2 k+1, from b:3, p:3 k+1 as k+2": "",
	} {
		Equal(t, b, gist(ask(t, undated{newWorld(a + b)}, verdict.Query{})), "misapplied p:3 on b [k]"+want)
	}
}
