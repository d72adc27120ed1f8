package scope

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

const (
	// mostTries bounds the tries of one read in a room that changes under each.
	mostTries = 8
	// Poll is the longest that a reader lets pass before it looks again for what is on its way.
	Poll = 200 * time.Millisecond
	// glimpse is how soon it looks at the head meanwhile, which costs far less than a try.
	glimpse = 20 * time.Millisecond
)

// NextPoll is the pause before another look, in a wait that began at some time. Most of what
// is on its way comes within a few round trips, so the wait doubles with each look until they are Poll apart.
func NextPoll(began time.Time) time.Duration {
	return min(max(time.Since(began), Poll/16), Poll)
}

// ErrPremature is how work says that records which are on their way may change its outcome. It must ask View.MayWait first.
var ErrPremature = errors.New("records may be on their way")

// ErrOutdated is how work says that it has seen the room change. It must ask View.MayRetry first.
var ErrOutdated = errors.New("the room has changed")

// Request names the room that Read reads, and how one reader differs from another.
type Request struct {
	Room string
	// MayBeUnheard picks the failures that a run which has yet to reach a node would end, as UnknownReplica does.
	// The first such has the roll called. With none, no failure does.
	MayBeUnheard func(error) bool
}

// UnknownReplica reports whether a read failed on a replica's name.
func UnknownReplica(err error) bool { return errors.Is(err, timeline.ErrNoReplica) }

// Read runs work on a room that may change meanwhile, and returns its last outcome. Work begins again:
//
//   - at once, if its records have moved, expired or gone unsaved since its head, up to mostTries in all;
//   - after a pause, if it returns ErrPremature, until Grace has passed, counting what its question has waited before;
//   - after a roll call, if Request.MayBeUnheard picks its failure, or View.RuleOut has brought a run.
//
// So it must get its heads from the view, and show nothing to the user before View.Commit.
func Read(ctx context.Context, src source.Source, q Request, work func(*View) error) error {
	v, pause := NewView(src, q.Room), Poll
	v.graceEnds = v.graceEnds.Add(-source.Waited(ctx))
	for {
		v.begin()
		switch outcome := work(v); {
		case outcome == nil || v.committed:
			return outcome
		case errors.Is(outcome, errNewRun):
		case errors.Is(outcome, ErrPremature) && v.MayWait():
			if pause == Poll { // the further tries are part of this wait
				source.NotePutOff(ctx)
				defer source.Await(ctx, "a replica that may be loading the room")()
			}
			if err := v.pause(ctx, pause); err != nil {
				return err
			}
			pause = min(2*pause, Grace)
		case v.overtaken(outcome) && v.MayRetry():
			v.noteOvertaken(outcome)
		case q.MayBeUnheard == nil || !q.MayBeUnheard(outcome):
			return outcome
		case !v.roll.final || v.roll.reach < source.Now:
			if err := v.callWholeRoll(ctx); err != nil {
				return err
			}
		case v.roll.silent != nil:
			return &UnheardError{Failure: outcome, Silent: v.roll.silent}
		default:
			return outcome
		}
	}
}

// pause gives what is on its way some time, and ends as soon as a replica has come.
// No earlier roll call speaks for what it brings.
func (v *View) pause(ctx context.Context, longest time.Duration) error {
	v.roll = rollCalls{}
	pausing, stop := context.WithTimeout(ctx, min(longest, time.Until(v.graceEnds)))
	defer stop()
	for wait.For(pausing, glimpse) == nil {
		head, err := v.src.Head(pausing, v.room)
		if err == nil && hasArrival(v.latest, head) { // the next try meets any failure
			break
		}
	}
	return ctx.Err()
}

// hasArrival reports whether a replica has opened a run or loaded a snapshot between two heads.
func hasArrival(earlier, later source.Head) bool {
	return !slices.EqualFunc(earlier.Logs, later.Logs, func(x, y source.Log) bool {
		return x.Replica == y.Replica && x.Epoch == y.Epoch && slices.Equal(x.Restores, y.Restores)
	})
}

// UnheardError is a failure that a silent recorder's records may end.
type UnheardError struct{ Failure, Silent error }

func (e *UnheardError) Error() string   { return fmt.Sprintf("%v, but %v", e.Failure, e.Silent) }
func (e *UnheardError) Unwrap() []error { return []error{e.Failure, e.Silent} }
