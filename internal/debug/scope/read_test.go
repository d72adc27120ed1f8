package scope_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// scripted is a room of one log, a, that notes the roll calls which it gets.
type scripted struct {
	source.Source
	log          source.Log
	muster, full error // the calls' outcomes
	newRuns      int   // how many calls bring one
	calls        []string
}

func newScripted() *scripted {
	return &scripted{log: source.Log{Replica: "a", Expired: 10, End: 100, Tail: source.Closed}}
}

func (s *scripted) Head(context.Context, string) (source.Head, error) {
	return source.Head{Logs: []source.Log{s.log}}, nil
}

func (s *scripted) Muster(context.Context, string, source.Reach) error {
	return s.called("muster", s.muster)
}

func (s *scripted) CallRoll(context.Context, string) error { return s.called("full", s.full) }

func (s *scripted) called(kind string, outcome error) error {
	s.calls = append(s.calls, kind)
	if s.newRuns > 0 {
		s.newRuns--
		s.log.Epoch++
	}
	return outcome
}

// read notes each try among the calls.
func (s *scripted) read(t *testing.T, q scope.Request, work func(*scope.View, source.Head) error) (transcript string, _ error) {
	err := scope.Read(t.Context(), s, q, func(v *scope.View) error {
		s.calls = append(s.calls, "try")
		return work(v, Must(v.Head(t.Context())))
	})
	return strings.Join(s.calls, " "), err
}

func lacks(to history.Pos, reason source.Reason) error {
	return &source.MissingError{Missing: []source.Missing{{Range: source.Range{Replica: "a", From: 1, To: to}, Reason: reason}}}
}

func times(n int, calls string) string { return strings.TrimSpace(strings.Repeat(calls+" ", n)) }

func TestOnlyAReadThatWasOvertakenBeginsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		outcome error
		tries   int
	}{
		"an answer":              {nil, 1},
		"a fault":                {errors.New("the disk is full"), 1},
		"a gap":                  {lacks(20, source.Gap), 1},
		"expiry before its head": {lacks(10, source.Expired), 1},
		"expiry since its head":  {lacks(11, source.Expired), 8},
		"a late tail":            {fmt.Errorf("%w: %w", timeline.ErrRearranged, lacks(20, source.Unavailable)), 8},
		"a change that it saw":   {scope.ErrOutdated, 8},
		"an unknown name":        {timeline.ErrNoReplica, 1},
	} {
		var mayRetry bool
		transcript, err := newScripted().read(t, scope.Request{}, func(v *scope.View, _ source.Head) error {
			mayRetry = v.MayRetry()
			return c.outcome
		})
		Equal(t, name, transcript, times(c.tries, "try"))
		Equal(t, name+": the last outcome is returned", errors.Is(err, c.outcome), true)
		Equal(t, name+": the last try could be followed", mayRetry, c.tries == 1)
	}
}

func TestATryKnowsThatRetentionOutranAnEarlierOne(t *testing.T) {
	s, outrun := newScripted(), ""
	_, err := s.read(t, scope.Request{}, func(v *scope.View, _ source.Head) error {
		outrun, s.log.Expired = outrun+fmt.Sprint(v.Outrun, " "), 20
		return lacks(20, source.Expired)
	})
	Equal(t, "outrun", outrun, "false true ")
	Equal(t, "the outcome", err.Error(), lacks(20, source.Expired).Error())
}

func TestATryThatHasPrintedIsTheLast(t *testing.T) {
	for _, outcome := range []error{timeline.ErrRearranged, timeline.ErrNoReplica, lacks(20, source.Expired)} {
		transcript, _ := newScripted().read(t, scope.Request{MayBeUnheard: scope.UnknownReplica}, func(v *scope.View, _ source.Head) error {
			v.Commit()
			return outcome
		})
		Equal(t, outcome.Error(), transcript, "try")
	}
}

func TestWhatIsOnItsWayIsAwaitedForTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var began []time.Duration
		Must(newScripted().read(t, scope.Request{}, func(v *scope.View, _ source.Head) error {
			began = append(began, time.Since(v.Asked))
			if v.MayWait() {
				return scope.ErrPremature
			}
			return nil
		}))
		Equal(t, "the tries", fmt.Sprint(began), "[0s 200ms 600ms 1.4s 3s 6.2s 10s]")
	})
}

func TestAnUnknownNameHasTheRollCalledOnce(t *testing.T) {
	for _, c := range []struct {
		roll                error
		newRuns             int
		transcript, outcome string
	}{
		{nil, 0, "try muster try", "no such replica"},
		{nil, 1, "try muster try", "<nil>"},
		{source.ErrUnheard, 0, "try muster full try", "no such replica, but " + source.ErrUnheard.Error()},
		{source.ErrUnheard, 1, "try muster full try", "<nil>"},
		{source.ErrUnavailable, 0, "try muster full", source.ErrUnavailable.Error()},
	} {
		s := newScripted()
		s.muster, s.full, s.newRuns = c.roll, c.roll, c.newRuns
		transcript, err := s.read(t, scope.Request{MayBeUnheard: scope.UnknownReplica}, func(_ *scope.View, head source.Head) error {
			if head.Logs[0].Epoch == 0 {
				return timeline.ErrNoReplica
			}
			return nil
		})
		Equal(t, fmt.Sprint(c), transcript+": "+fmt.Sprint(err), c.transcript+": "+c.outcome)
	}
}

func TestTheSilentAreAwaitedOnlyIfTheyWouldRefuse(t *testing.T) {
	for _, c := range []struct {
		reach        source.Reach
		muster, full error
		newRuns      int
		transcript   string
		silence      source.Silence
	}{
		{source.Now, nil, nil, 0, "try muster", source.AllHeard},
		{source.Now, source.ErrUnheard, nil, 0, "try muster full", source.AllHeard},
		{source.Now, source.ErrUnheard, source.ErrUnheard, 0, "try muster full", source.SomeSilent},
		{source.Now, errors.ErrUnsupported, nil, 0, "try muster full", source.AllHeard},
		{source.Lately, source.ErrUnheard, nil, 1, "try muster", source.SomeSilent},
		{source.Now, nil, nil, 1, "try muster try", source.AllHeard},
		{source.LastRun, nil, nil, 1, "try muster try muster", source.AllHeard},
		{source.LastRun, nil, source.ErrUnheard, 100, times(6, "try muster") + " full try", source.SomeSilent},
	} {
		s := newScripted()
		s.muster, s.full, s.newRuns = c.muster, c.full, c.newRuns
		var silent error
		transcript := Must(s.read(t, scope.Request{}, func(v *scope.View, head source.Head) (err error) {
			silent, err = v.RuleOut(t.Context(), timeline.At(t.Context(), s, "", head), c.reach, source.SomeSilent, nil)
			return err
		}))
		Equal(t, fmt.Sprint(c), transcript, c.transcript)
		Equal(t, fmt.Sprint(c), source.SilenceOf(silent), c.silence)
	}
}

func TestARollCallSpeaksForNoWiderReach(t *testing.T) {
	s := newScripted()
	transcript := Must(s.read(t, scope.Request{}, func(v *scope.View, head source.Head) error {
		for _, reach := range []source.Reach{source.LastRun, source.Now, source.LastRun} {
			if _, err := v.RuleOut(t.Context(), timeline.At(t.Context(), s, "", head), reach, source.SomeSilent, nil); err != nil {
				return err
			}
		}
		return nil
	}))
	Equal(t, "the calls", transcript, "try muster muster")
}
