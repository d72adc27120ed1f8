package verdict_test

import (
	"context"
	"testing"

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
