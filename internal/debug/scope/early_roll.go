package scope

import (
	"context"
	"time"

	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// earlyHeadStart is how long an early roll call is waited for before the usual one begins too.
const earlyHeadStart = 150 * time.Millisecond

// earlyRoll is a roll call that runs while its head is judged. It follows that head, as the usual one
// would, and so proves as much: as long as the answer rests on no later head, and on no wait.
type earlyRoll struct {
	began  time.Time
	waited time.Duration // by the question, until then
	done   chan struct{}

	proved bool
	head   source.Head // from after it
}

// ForeseeRoll begins the call that RuleOut is likely to make for the view's last head, if that costs little. It ends with the context.
func (v *View) ForeseeRoll(ctx context.Context) {
	prover, can := v.src.(source.RunProver)
	if !can || v.roll.final || !source.IsForQuestion(ctx) {
		return
	}
	e := &earlyRoll{began: time.Now(), waited: source.Waited(ctx), done: make(chan struct{})}
	v.early = e
	prove := prover.ProveRuns(ctx, v.room)
	go func() {
		defer close(e.done)
		e.head, e.proved = prove()
	}()
}

// callUnlessProved makes a roll call, unless an early one has ruled out all runs but those that were read, or does so first.
func (v *View) callUnlessProved(ctx context.Context, read *timeline.Room, call func(context.Context) error) (proved bool, silent error) {
	e := v.early
	if v.early = nil; e == nil || source.Waited(ctx) != e.waited {
		return false, call(ctx)
	}
	defer source.Await(ctx, source.AwaitedRoll)()
	hasProved := func() bool {
		select {
		case <-e.done:
			return e.proved && !HasNewRun(read, e.head)
		default:
			return false
		}
	}
	select {
	case <-e.done:
	case <-time.After(earlyHeadStart - time.Since(e.began)):
	}
	calling, stop := context.WithCancel(ctx)
	defer stop()
	if !hasProved() {
		go func() {
			if <-e.done; hasProved() {
				stop()
			}
		}()
		silent = call(calling)
	}
	if !hasProved() {
		return false, silent
	}
	v.roll.silent, v.roll.reach, v.roll.final, v.hearing = nil, source.Now, true, hearing{over: true}
	return true, nil
}
