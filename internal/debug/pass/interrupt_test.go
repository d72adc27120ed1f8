package pass_test

import (
	"context"
	"errors"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/lab/script"
)

// All the records have been read by then, so no reader of a log meets the interruption.
func TestFinishJudgesNoFurtherPairOnceItIsInterrupted(t *testing.T) {
	var s *session
	afterAnIncident := func() error {
		if len(s.Closed) > 0 {
			return context.Canceled
		}
		return nil
	}
	room := script.NewRoom("a: p:1 x+1 as x+2\nb: p:1 x+1\nc: p:1 x+1\nd: p:1 x+1")
	s = newSession(room, script.Calculator, pass.Options{Pace: pass.DefaultPace, Patience: pass.DefaultPace, Interrupted: afterAnIncident})
	expect.Equal(t, "binding", s.bind(t.Context()), "ok")
	expect.Check(s.run())
	_, err := s.Finish()
	expect.Equal(t, "interrupted", errors.Is(err, context.Canceled), true)
	expect.Equal(t, "the pairs judged", len(s.Closed), 1)
}
