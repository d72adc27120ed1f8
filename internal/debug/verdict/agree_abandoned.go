package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/format/source"
)

// A resync hides nothing: the life that it replaced counts for `agree` like one in use, however long ago that was.

// requireAbandonedEqual refuses to agree over such a life, unless it was compared and found equal.
func (d *decision) requireAbandonedEqual() error {
	for _, e := range d.extent.ends {
		if e.inUse || !e.life.Replaced || e.pos < e.life.End || e.pos == e.life.Base {
			continue
		}
		if before, err := d.beforeRange(e.place()); err != nil {
			return err
		} else if before {
			continue
		}
		for _, require := range []func(*end) error{d.requireLateLifeMatched, d.requireNoOldHole, d.requireLikeItsSuccessor} {
			if err := require(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *decision) requireLateLifeMatched(e *end) error {
	if !e.life.Root().Attached {
		return nil
	}
	if err := d.learnCuts(d.extent.ends); err != nil {
		return err
	}
	if slices.ContainsFunc(d.extent.ends, func(other *end) bool { return other.life.Log != e.life.Log && e.matches(other) }) {
		return nil
	}
	return d.blameRetention(&refusal{reason: source.Earlier, detail: fmt.Sprintf(
		"the log of replica %q began in a running room, and matched no other before its restore at position %d", e.life.Begins.Replica, e.pos+1)})
}

// requireNoOldHole doubts that a parent only came late, if the life went without it for longer than its grace.
func (d *decision) requireNoOldHole(e *end) error {
	for _, incident := range d.incidents {
		for _, s := range incident.Splits {
			if s.Kind != judge.Skip || d.bySplit[s] != nil || d.extent.At(s.Shown()) != e.life || !d.holds(e, incident, s.Side) {
				continue
			}
			shown, err := d.retained(s.Shown())
			if shown == nil {
				return err
			}
			last, err := d.extent.Entry(e.place())
			if err != nil {
				return err
			} else if timeOf(last).Sub(timeOf(shown)) >= holeGrace {
				return undecided("replica %q went on without event %s, and got it only after its restore at position %d", e.life.Begins.Replica, s.ID, e.pos+1)
			}
		}
	}
	return nil
}

// requireLikeItsSuccessor takes another replica's snapshot to speak for that one, so that its drift from the life is no matter of one replica.
func (d *decision) requireLikeItsSuccessor(e *end) error {
	next := e.life.Next()
	if next == nil || next.Source == nil || next.Source.Log == next.Log {
		return nil
	}
	for _, incident := range d.closed {
		for _, s := range incident.Splits {
			dropped := s.Kind == judge.Drift && !s.Aside && s.Shown() == next.Begins && d.bySplit[s] == nil
			if dropped && d.holds(e, incident, 1-s.Side) && !d.anotherLoadMakes(s) {
				return undecided("replica %q loaded a snapshot of %q at position %d that differs from its own state at those events, and no split accounts for that", next.Begins.Replica, next.From.Replica, next.Base)
			}
		}
	}
	return nil
}

// anotherLoadMakes reports whether a drift is a migration that another replica's restore makes too.
func (d *decision) anotherLoadMakes(drift *judge.Split) bool {
	makesIt := func(s *judge.Split) bool {
		return s.Kind == judge.Drift && s.Change == drift.Change && s.Shown().Replica != drift.Shown().Replica && d.extent.isRestore(s.Shown())
	}
	return slices.ContainsFunc(d.closed, func(i *judge.Incident) bool { return slices.ContainsFunc(i.Splits, makesIt) })
}
