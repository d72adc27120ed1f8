package verdict_test

import (
	"context"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// withRoll is a source whose roll calls all end alike.
type withRoll struct {
	source.Source
	outcome error
}

func (s withRoll) CallRoll(context.Context, string) error { return s.outcome }

func TestNoWholeReplicasAreOfferedThatASilenceRefuses(t *testing.T) {
	w := newWorld("a: p:1 x+1, p:2 x+1, p:3 x+1\nb: p:1 x+1, p:2 x+1, p:3 x+1\nc: p:1 x+1, p:2 x+1 lost in capture, p:3 x+1")
	for outcome, offered := range map[error]bool{nil: true, source.ErrUnheard: false} {
		src := withRoll{w, outcome}
		Equal(t, "they get an answer", ask(t, src, verdict.Query{Replicas: []string{"a", "b"}}).Outcome == report.Agree, offered)
		Equal(t, "they are offered", len(ask(t, src, verdict.Query{}).Others) > 0, offered)
	}
}

// standingStill is a source whose logs have running writers, but for one.
type standingStill struct {
	withRoll
	dead string
}

func (s standingStill) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.withRoll.Head(ctx, room)
	for i, l := range head.Logs {
		if head.Logs[i].Tail = source.Silent; l.Replica != s.dead {
			head.Logs[i].Tail, head.Logs[i].Running, head.Logs[i].Given = source.Live, true, time.Now() // by a check
		}
	}
	return head, err
}

func (s standingStill) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func TestNoReplicasAreOfferedOfWhichOneStandsStillBesideASilence(t *testing.T) {
	for last, offered := range map[string]bool{", p:3 x+1": true, "": false} {
		src := standingStill{withRoll{newWorld("a: p:1 x+1, p:2 x+1" + last + "\nb: p:1 x+1, p:2 x+1, p:3 x+1\nc: p:1 x+1"), source.ErrUnheard}, "c"}
		Equal(t, "they get an answer", ask(t, src, verdict.Query{Replicas: []string{"a", "b"}}).Outcome == report.Agree, offered)
		Equal(t, "they are offered", len(ask(t, src, verdict.Query{}).Others) > 0, offered)
	}
}
