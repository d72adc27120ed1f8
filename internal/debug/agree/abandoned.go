package agree

import (
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// A resync hides nothing: the life that it replaced counts for `agree` like one in use, however long ago that was.

// requireAbandonedEqual refuses to agree over such a life, unless it was compared and found equal.
func (a *Agreement) requireAbandonedEqual() error {
	for _, e := range a.Extent.Ends {
		if e.InUse || !e.Life.Replaced || e.Pos < e.Life.End || e.Pos == e.Life.Base {
			continue
		}
		if before, err := a.BeforeRange(e.Place()); err != nil {
			return err
		} else if before {
			continue
		}
		for _, require := range []func(*facts.End) error{a.requireLateLifeMatched, a.requireLikeItsSuccessor} {
			if err := require(e); err != nil {
				return err
			}
		}
	}
	return a.requireNoOldHole()
}

func (a *Agreement) requireLateLifeMatched(e *facts.End) error {
	if !e.Life.Root().Attached {
		return nil
	}
	if err := a.LearnCuts(a.Extent.Ends); err != nil {
		return err
	}
	if slices.ContainsFunc(a.Extent.Ends, func(other *facts.End) bool { return other.Life.Log != e.Life.Log && e.Matches(other) }) {
		return nil
	}
	return a.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(
		"the log of replica %q began in a running room, and matched no other before its restore at position %d", e.Life.Begins.Replica, e.Pos+1)})
}

// requireNoOldHole doubts that a parent only came late, if a lineage went without it for longer than its grace and was then replaced.
// That may lie past the range, which has the hole all the same.
func (a *Agreement) requireNoOldHole() error {
	for _, incident := range a.Incidents {
		for _, s := range incident.Splits {
			if s.Kind != judge.Skip || a.BySplit[s] != nil {
				continue
			}
			if life, err := a.ReplacedWithAnOldHole(s, incident); err != nil {
				return err
			} else if life != nil {
				return ruling.Undecided("replica %q went on without event %s, and got it only after its restore at position %d", life.Begins.Replica, s.ID, life.End+1)
			}
		}
	}
	return nil
}

// requireLikeItsSuccessor takes another replica's snapshot to speak for that one, so that its drift from the life is no matter of one replica.
func (a *Agreement) requireLikeItsSuccessor(e *facts.End) error {
	next := e.Life.Next()
	if next == nil || next.Source == nil || next.Source.Log == next.Log {
		return nil
	}
	for _, incident := range a.Closed {
		for _, s := range incident.Splits {
			dropped := s.Kind == judge.Drift && !s.Aside && s.Shown() == next.Begins && a.BySplit[s] == nil
			if dropped && a.Holds(e, incident, 1-s.Side) && !a.anotherLoadMakes(s) {
				return ruling.Undecided("replica %q loaded a snapshot of %q at position %d that differs from its own state at those events, and no split accounts for that", next.Begins.Replica, next.From.Replica, next.Base)
			}
		}
	}
	return nil
}

// anotherLoadMakes reports whether a drift is a migration that another replica's restore makes too.
func (a *Agreement) anotherLoadMakes(drift *judge.Split) bool {
	makesIt := func(s *judge.Split) bool {
		return s.Kind == judge.Drift && s.Change == drift.Change && s.Shown().Replica != drift.Shown().Replica && a.Extent.IsRestore(s.Shown())
	}
	return slices.ContainsFunc(a.Closed, func(i *judge.Incident) bool { return slices.ContainsFunc(i.Splits, makesIt) })
}
