package verdict

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

const (
	// For slowRollsFor after a roll call has taken over slowRoll, only mostSlowRolls visits wait for one at a time.
	slowRoll, slowRollsFor = 3 * time.Second, 2 * holeGrace
	mostSlowRolls          = 8
)

// rollGate keeps the rooms that wait for a stalled recorder from taking up all of a sweeper's workers.
type rollGate struct {
	underWay atomic.Int64
	lastSlow atomic.Pointer[time.Time]
}

// call fails as if a recorder were cut off where it may not wait.
func (g *rollGate) call(ctx context.Context, caller source.RollCaller, room string) error {
	defer g.underWay.Add(-1)
	if calls, slow := g.underWay.Add(1), g.lastSlow.Load(); calls > mostSlowRolls && slow != nil && time.Since(*slow) < slowRollsFor {
		return source.ErrCutOff
	}
	began := time.Now()
	err := caller.CallRoll(ctx, room)
	if errors.Is(err, source.ErrCutOff) && time.Since(began) > slowRoll {
		g.lastSlow.Store(new(time.Now()))
	}
	return err
}

// holdUnproved returns apart the findings that a run which no node knows may explain, while a
// recorder is cut off. If such a run may just have come, they are left to the next visit.
func (r *sweptRoom) holdUnproved(f *findings, current []*finding) (kept, held []*finding, _ error) {
	caller, can := r.src.(source.RollCaller)
	if !can {
		return current, nil, nil
	}
	var replicas []string
	called := r.listed.called
	r.listed.called = map[identity]bool{}
	for _, found := range current {
		if id := found.listedAs(); called[id] || r.listed.named[id] != nil { // it has outlasted a roll call
			r.listed.called[id], kept = true, append(kept, found)
			continue
		}
		doubted, err := r.logsInDoubt(f, found)
		if err != nil {
			return nil, nil, err
		} else if replicas = append(replicas, doubted...); len(doubted) > 0 {
			held = append(held, found)
		} else {
			kept = append(kept, found)
		}
	}
	if len(held) == 0 {
		return current, nil, nil
	}
	began := time.Now()
	err := r.roll.call(r.ctx, caller, r.Room)
	if r.listed.waited = time.Since(began); err != nil && !errors.Is(err, source.ErrUnheard) {
		return nil, nil, err
	} else if errors.Is(err, source.ErrCutOff) {
		r.listed.holeDue = cmp.Or(r.listed.holeDue, time.Now().Add(holeGrace))
		return kept, held, nil
	}
	head, err := r.src.Head(r.ctx, r.Room)
	if err != nil || !slices.ContainsFunc(replicas, func(replica string) bool { return r.hasChanged(replica, head) }) {
		return current, nil, err
	}
	for _, found := range held {
		r.listed.called[found.listedAs()] = true
	}
	r.listed.holeDue = time.Now()
	return kept, nil, nil
}

func (f *finding) listedAs() identity { return identify(cmp.Or(f.cause, f).Split) }

// logsInDoubt lists the replicas of which such a run may have brought about a finding's state, or applied
// its skipped event.
func (r *sweptRoom) logsInDoubt(f *findings, found *finding) (replicas []string, _ error) {
	switch found.Kind {
	case judge.Misapplied, judge.Duplicate, judge.Content, judge.Order: // their own records show them
		return nil, nil
	}
	for side, at := range found.At {
		if log, err := r.extent.Log(at.Replica); err == nil && restsOnUnproved(log, found.Since[side], at.Pos) {
			replicas = append(replicas, at.Replica)
		}
	}
	for _, s := range found.sightings {
		lacks, err := f.lacks(s.Split)
		if err != nil {
			return nil, err
		}
		for _, lack := range lacks {
			end := s.incident.Sides[lack.side]
			if log, err := r.extent.Log(end.Replica); err == nil && slices.Contains(log.Unproved, end.Pos+1) {
				replicas = append(replicas, end.Replica)
			}
		}
	}
	log, _, err := r.openLogOf(f, found)
	if log != nil && log.Unwritten() {
		replicas = append(replicas, log.Replica)
	}
	return replicas, err
}

// restsOnUnproved reports whether the state that a record found came across an unproved position, with
// no restore since. For a drift that state was left by the record at since, which is otherwise zero.
func restsOnUnproved(log *timeline.Log, since, at history.Pos) bool {
	return slices.ContainsFunc(log.Unproved, func(pos history.Pos) bool {
		return since < pos && pos <= at && !slices.ContainsFunc(log.Restores, func(restore history.Pos) bool { return pos <= restore && restore < at })
	})
}
