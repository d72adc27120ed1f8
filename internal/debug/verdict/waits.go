package verdict

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// judgeOnceLevel is judge, which it repeats if events on their way settle its refusal.
func (in *inquiry) judgeOnceLevel() (ruling.Claim, error) {
	for {
		claim, outcome := in.judge()
		r, refused := errors.AsType[*ruling.Doubt](outcome)
		if !refused {
			return claim, outcome
		} else if came, err := in.awaitEvents(r.Awaits); !came {
			return claim, cmp.Or(err, outcome)
		}
	}
}

// awaitEvents measures the range anew once they have come, and reports whether they did within a hole's grace.
func (in *inquiry) awaitEvents(a ruling.AwaitedEvents) (bool, error) {
	if len(a.Replicas) == 0 {
		return false, nil
	}
	defer source.Await(in.ctx, "the events before a check that shows a drift")()
	for began := time.Now(); time.Since(in.asked) < scope.Grace; {
		head, err := in.view.FreshHead(in.ctx, in.extent.Replicas)
		if err == nil {
			err = in.measure(head)
		}
		if err != nil {
			return false, err
		}
		for _, l := range in.extent.Logs {
			if !slices.Contains(a.Replicas, l.Replica) {
				continue
			} else if has, err := in.extent.CutAt(l.Replica, l.End); err != nil || has.Contains(a.Events) {
				return err == nil, err
			}
		}
		if err := wait.For(in.ctx, scope.NextPoll(began)); err != nil {
			return false, err
		}
	}
	return false, nil
}

// mayBeJoining reports whether an outcome refuses a running room for what may have yet to begin: a member's log, or a first event in common.
func (in *inquiry) mayBeJoining(outcome error) bool {
	r, refused := errors.AsType[*ruling.Doubt](outcome)
	if !refused || in.extent == nil || len(in.States) > 0 {
		return false
	}
	room := in.extent.Room
	running := slices.ContainsFunc(room.Logs, func(l *timeline.Log) bool { return l.Tail == source.Live })
	hasLog := func(m source.Missing) bool {
		_, err := room.Log(m.Replica)
		return err == nil
	}
	switch {
	case !running:
		return false
	case r.Reason == source.Disjoint:
		return in.Until.IsZero() // later events can't enter a range that has ended
	case r.Reason == source.Gap:
		return !slices.ContainsFunc(r.Missing, hasLog)
	}
	return false
}
