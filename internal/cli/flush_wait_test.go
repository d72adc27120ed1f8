package cli

import (
	"context"
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// everJoined is a room that gets another replica during each wait for a flush.
type everJoined struct {
	*counters
	waits int
}

func (s *everJoined) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.counters.Head(ctx, room)
	head.Logs = head.Logs[:min(len(head.Logs), 2+s.waits)]
	return head, err
}

func (s *everJoined) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	s.waits++
	return s.Head(ctx, room)
}

func TestReplicasThatJoinAfterAQuestionDoNotProlongIt(t *testing.T) {
	room := "a: x1-3 live"
	for i := range 20 {
		room += fmt.Sprintf(" \n b%02d: x1-3 live", i)
	}
	src := &everJoined{counters: newCounters(room)}
	Equal(t, "the outcome", Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}})).Outcome, report.Agree)
	Equal(t, "the waits", src.waits, 2)
}
