package visit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

const (
	// For slowRollsFor after a roll call has taken over slowRoll, only mostSlowRolls visits wait for one at a time.
	slowRoll, slowRollsFor = 3 * time.Second, 2 * scope.Grace
	mostSlowRolls          = 8
)

// rollThrottle keeps the rooms that wait for a stalled recorder from taking up all of a sweeper's workers.
type rollThrottle struct {
	underWay atomic.Int64
	lastSlow atomic.Pointer[time.Time]
}

// call fails as if a recorder were cut off where it may not wait.
func (g *rollThrottle) call(ctx context.Context, caller source.RollCaller, room string) error {
	defer g.underWay.Add(-1)
	if calls, slow := g.underWay.Add(1), g.lastSlow.Load(); calls > mostSlowRolls && slow != nil && time.Since(*slow) < slowRollsFor {
		return source.ErrUnheard
	}
	began := time.Now()
	err := caller.CallRoll(ctx, room)
	if errors.Is(err, source.ErrUnheard) && time.Since(began) > slowRoll {
		g.lastSlow.Store(new(time.Now()))
	}
	return err
}

// driver is a room's verdict.Driver. Its waits for recorders don't count as a listing's work.
type driver struct{ *room }

func (driver) Now() time.Time { return time.Now() }

func (d driver) FreshHead(replicas []string) (source.Head, error) {
	defer d.waitedSince(time.Now())
	return d.src.FreshHead(d.ctx, d.name, replicas)
}

func (d driver) CallRoll(caller source.RollCaller, reach source.Reach, refusing source.Silence) error {
	defer d.waitedSince(time.Now())
	silent := source.Muster(d.ctx, caller, d.name, reach)
	if source.SilenceOf(silent) >= refusing {
		return d.roll.call(d.ctx, caller, d.name)
	}
	return silent
}

func (d driver) waitedSince(began time.Time) { d.listed.waited += time.Since(began) }
